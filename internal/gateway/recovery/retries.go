package recovery

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Server errors count as the refusal of a key once they have lasted for keyFailureTimeout, and the store has accepted
// other writes meanwhile.
const (
	keyFailureTimeout = 15 * time.Second
	keyRetryDelay     = time.Second
)

// skippedKeysKey is the context key of Options.SkippedKeys.
type skippedKeysKey struct{}

// retryKeyRequest repeats sendRequest while the store answers it with a server error. After keyFailureTimeout its error
// satisfies admin.IsKeyRefused, so that one key cannot keep all shards suspended. Throttling has no such limit,
// so an operator can skip key, which fails in the same way without a request.
func retryKeyRequest[Result any](
	ctx context.Context, s *Server, key string, sendRequest func() (Result, error),
) (none Result, _ error) {
	skippedKeys, _ := ctx.Value(skippedKeysKey{}).([]string)
	if slices.Contains(skippedKeys, key) {
		return none, status.Errorf(status.Unsupported, "--skip names key %q", key)
	}
	for deadline := time.Duration(0); ; {
		result, err := sendRequest()
		failure, isFromStore := errors.AsType[*bucket.Error](err)
		if !isFromStore || failure.HTTPStatus < http.StatusInternalServerError || !status.Is(err, status.Unavailable) ||
			s.probeWrites(ctx) != nil {
			return result, err
		}
		if now := clock.Now(); deadline == 0 {
			deadline = now + keyFailureTimeout
		} else if now > deadline {
			return result, status.Errorf(status.Unsupported, "the store has failed for %v on this key alone: %v",
				keyFailureTimeout, err)
		}
		if clock.Sleep(ctx, keyRetryDelay) != nil {
			return result, err
		}
	}
}

// headRecoveredKey is HeadCurrent with retryKeyRequest.
func (s *Server) headRecoveredKey(ctx context.Context, key string) (*bucket.Object, error) {
	return retryKeyRequest(ctx, s, key, func() (*bucket.Object, error) { return s.HeadCurrent(ctx, key) })
}
