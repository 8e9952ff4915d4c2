package engine_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

func TestColdLookupNeedsOneListingAndOneHead(t *testing.T) {
	for name, setup := range map[string]string{
		"unknown directory":       "PUT d/a; PUT d/b; PUT e/a",
		"directory from an event": "stat x; PUT d/a; PUT d/b; PUT e/a",
	} {
		w := runProgram(t, setup, "stat d/a")
		require.Equal(t, map[string]int{"LIST": 1, "HEAD": 1}, w.bucket.requestCounts, name)
	}
}

// overtakenStore runs afterListing between its first listing and the reply.
type overtakenStore struct {
	*modelBucket
	afterListing func()
}

func (s *overtakenStore) ListVersions(ctx context.Context, query bucket.VersionsRequest) (*bucket.Page, error) {
	page, err := s.modelBucket.ListVersions(ctx, query)
	if s.afterListing != nil {
		s.afterListing()
		s.afterListing = nil
	}
	return page, err
}

// The listing of a lookup precedes the creation of its directory, and so the coverage of its events.
func TestColdLookupKeepsAWriteWhoseEventOvertakesIt(t *testing.T) {
	for _, write := range []operation{"PUT d/b", "PUT d/a", "DELETE d/a", "PUT d/s/b"} {
		w := newWorld(settings{})
		w.runSetup("PUT d/a", "PUT d/c")
		procedures := w.newEngine(caller{world: w})
		procedures.Store = &overtakenStore{w.bucket, func() {
			verb, key, _ := strings.Cut(string(write), " ")
			w.runObjectOperation(verb, key, key)
			require.NoError(t, w.importKeys(background, w.events))
			w.events = nil
		}}
		w.startActor("lookup", false, func() {
			location := model.Location{Directory: model.RootDirectory, Name: "d"}
			require.NoError(t, procedures.CheckName(background, location))
		})
		w.runUntilIdle()
		w.checkConvergence()
		require.NoError(t, w.violation, write)
	}
}

func TestRandomSchedulesInAnUnlistedBucketKeepPromises(t *testing.T) {
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		s := generateScenario(random, "stat stat PUT DELETE")
		s.setup = slices.DeleteFunc(s.setup, func(step operation) bool { return !step.isObjectSide() })
		return s
	})
}
