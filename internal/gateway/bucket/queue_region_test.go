package bucket

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueueRequestsAreSignedInTheRegionOfTheQueue(t *testing.T) {
	for host, expected := range map[string]string{
		"sqs.eu-west-1.amazonaws.com":                "eu-west-1",
		"sqs-fips.us-east-2.amazonaws.com":           "us-east-2",
		"sqs.cn-north-1.amazonaws.com.cn":            "cn-north-1",
		"vpce-1a2b.sqs.eu-west-1.vpce.amazonaws.com": "eu-west-1",
		"sqs.internal.example":                       "bucket-region",
	} {
		require.Equal(t, expected, getQueueRegion(host, "bucket-region"), host)
	}
}
