package reconcile

import (
	"context"
	"testing"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/health"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

func TestStaleFeedOmitsOnlyTheRechecksThatTheContractDoesNotNeed(t *testing.T) {
	s := &Service{
		health:         &health.Monitor{Feed: &health.FeedLag{}}, // A feed without a canary is stale.
		checkTimes:     otter.Must(&otter.Options[model.Location, time.Duration]{MaximumSize: 10}),
		recheckLimiter: rate.NewLimiter(0, 1),
	}
	location := model.Location{Directory: model.RootDirectory, Name: "file"}
	needsCheckAfter := func(age time.Duration) bool {
		s.checkTimes.Set(location, clock.Now()-age)
		return s.NeedsCheck(location)
	}
	require.True(t, s.NeedsCheck(location))
	require.False(t, needsCheckAfter(0))
	require.True(t, needsCheckAfter(checkLifetime+time.Second))
	require.False(t, needsCheckAfter(checkLifetime+time.Second), "the rate is used up")
	require.True(t, needsCheckAfter(maxCheckLifetime+time.Second))
}

func TestCheckWhoseImportFailsContinuesAndIsRepeated(t *testing.T) {
	for _, importErr := range []error{nil, errTermEnded} {
		s, listing := &Service{}, model.Location{Directory: model.RootDirectory}
		importKeys := s.repeatCheckOnFailure(listing, func(context.Context, []engine.KeyHints) error { return importErr })
		require.NoError(t, importKeys(t.Context(), announceVersion("a", "v1")))
		require.Equal(t, importErr != nil, s.usedNames.HasName(listing))
	}
}
