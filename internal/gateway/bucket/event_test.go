package bucket

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEventsOfImpossibleKeysAreDiscarded(t *testing.T) {
	const prefix = "served/"
	longestKey := prefix + strings.Repeat("a", 1024-len(prefix))
	for encodedKey, expectedCount := range map[string]int{
		longestKey: 1, longestKey + "a": 0, prefix + "%FF%FE": 0, prefix + "%zz": 0,
	} {
		events, err := eventDecoder.appendEvents(nil, makeNotification("ObjectCreated:Put", "claims", encodedKey))
		require.Len(t, events, expectedCount, encodedKey)
		require.NoError(t, err)
	}
}

func TestMinIOEventsThatCreateNoVersionAreDiscarded(t *testing.T) {
	for action, expectedCount := range map[string]int{
		"Put": 1, "Copy": 1, "PutTagging": 0, "DeleteTagging": 0, "PutLegalHold": 0, "PutRetention": 0,
	} {
		events, err := eventDecoder.appendEvents(nil, makeNotification("s3:ObjectCreated:"+action, "claims", "served/a"))
		require.NoError(t, err)
		require.Len(t, events, expectedCount, action)
	}
}
