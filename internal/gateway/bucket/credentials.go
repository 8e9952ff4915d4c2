package bucket

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

const (
	// credentialRefreshWindow is how long before their expiry credentials are replaced.
	credentialRefreshWindow = 2 * time.Minute
	// credentialRetryDelay follows a refresh that has failed while the previous credentials are valid.
	credentialRetryDelay = 10 * time.Second
)

// newCredentialsCache returns a provider that calls retrieve for each refresh. If that fails, the previous
// credentials apply until they expire, so that a short outage of their source stops no request.
func newCredentialsCache(retrieve aws.CredentialsProviderFunc) *aws.CredentialsCache {
	var previous atomic.Pointer[aws.Credentials]
	refresh := func(ctx context.Context) (aws.Credentials, error) {
		credentials, err := retrieve(ctx)
		if err == nil {
			previous.Store(&credentials)
			return credentials, nil
		}
		kept := previous.Load()
		if kept == nil || !kept.CanExpire || kept.Expired() {
			return aws.Credentials{}, err
		}
		slog.Warn("cannot refresh the credentials; using the previous ones", "expiry", kept.Expires, "error", err)
		postponed, delay := *kept, min(credentialRetryDelay, time.Until(kept.Expires))
		postponed.Expires = time.Now().Add(delay + credentialRefreshWindow) // The cache subtracts the window.
		return postponed, nil
	}
	return aws.NewCredentialsCache(aws.CredentialsProviderFunc(refresh), func(options *aws.CredentialsCacheOptions) {
		options.ExpiryWindow = credentialRefreshWindow
	})
}
