package bucket

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"
)

func TestValidCredentialsOutlastAFailedRefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sourceErr error
		refreshCount := 0
		cache := newCredentialsCache(func(context.Context) (aws.Credentials, error) {
			refreshCount++
			expiry := time.Now().Add(time.Hour)
			issued := aws.Credentials{AccessKeyID: "key", SecretAccessKey: "secret", CanExpire: true, Expires: expiry}
			return issued, sourceErr
		})
		_, err := cache.Retrieve(t.Context())
		require.NoError(t, err)

		sourceErr = errors.New("the source is unreachable")
		time.Sleep(time.Hour - time.Minute)
		for range 100 {
			credentials, err := cache.Retrieve(t.Context())
			require.NoError(t, err)
			require.Equal(t, "key", credentials.AccessKeyID)
		}
		require.Equal(t, 2, refreshCount)

		time.Sleep(time.Minute + time.Second)
		_, err = cache.Retrieve(t.Context())
		require.ErrorIs(t, err, sourceErr)
	})
}
