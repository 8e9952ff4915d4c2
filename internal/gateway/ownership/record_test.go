package ownership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClaimWaitsForEveryClusterThatCanStillAct(t *testing.T) {
	r := &record{}
	for _, step := range []struct {
		added               claim
		expectedWaitSeconds int64
		expectedClaimCount  int
	}{
		{claim{Cluster: "first", Prefix: "a/", LeaseSeconds: 60}, 0, 1},
		{claim{Cluster: "disjoint", Prefix: "ab/", LeaseSeconds: 10}, 0, 2},
		{claim{Cluster: "nested", Prefix: "a/x/", LeaseSeconds: 10}, 65, 2},
		{claim{Cluster: "vacated", Prefix: "a/y/", LeaseSeconds: 10}, 65, 3}, // "first" can still write there.
		{claim{Cluster: "chained", Prefix: "a/x/", LeaseSeconds: 10}, 65, 3},
		{claim{Cluster: "replacement", Prefix: "ab/", LeaseSeconds: 10}, 30, 3},
		{claim{Cluster: "root", Prefix: "", LeaseSeconds: 10}, 65, 1},
	} {
		require.NoError(t, r.addClaim(step.added))
		require.Equal(t, step.expectedWaitSeconds, r.findClaim(step.added.Cluster).WaitSeconds, step.added.Cluster)
		require.Len(t, r.Claims, step.expectedClaimCount, step.added.Cluster)
	}
	displaced := []string{"first", "disjoint", "nested", "vacated", "chained", "replacement"}
	require.ElementsMatch(t, displaced, r.FormerClusters)
}

func TestRecordIsBounded(t *testing.T) {
	r := &record{}
	for index := range maxClaimCount {
		r.Claims = append(r.Claims, claim{Cluster: fmt.Sprint(index), Prefix: fmt.Sprint(index, "/")})
	}
	require.ErrorContains(t, r.clone().addClaim(claim{Cluster: "excess", Prefix: "excess/"}), "limit")
	require.NoError(t, r.addClaim(claim{Cluster: "root"}))
	require.Len(t, r.FormerClusters, maxFormerCount)
}
