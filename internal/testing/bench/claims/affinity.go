package claims

import (
	"math/rand/v2"
	"slices"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

// meanActionsPerClaim is how many actions a host makes in one claim with Config.HasHostAffinity.
const meanActionsPerClaim = 30

// hostAffinity moves the file actions of a schedule into the claim that their host works on.
type hostAffinity struct {
	keys     keyspace
	random   *rand.Rand
	drawRank func() int
	// claimRanks has, for each host, the rank of one document of its claim, or noRank.
	claimRanks []int
}

func newHostAffinity(config *Config, random *rand.Rand, drawRank func() int) *hostAffinity {
	return &hostAffinity{newKeyspace(config), random, drawRank, slices.Repeat([]int{noRank}, config.getHostCount())}
}

// selectRank returns a document of the host's claim that next may use. It returns next.rank if the claim has none, and
// for the actions of the bucket, races, renames and unlinks.
func (a *hostAffinity) selectRank(next action) int {
	isReplacing := next.kind == editAction || next.kind == replaceAction
	if !isReplacing && !slices.Contains([]actionKind{statAction, readAction, listAction, createAction}, next.kind) {
		return next.rank
	}
	claimRank := &a.claimRanks[next.hostIndex]
	if *claimRank == noRank || a.random.IntN(meanActionsPerClaim) == 0 {
		*claimRank = a.drawRank()
	}
	firstDocument := a.random.IntN(simdata.DocumentsPerClaim)
	for step := range simdata.DocumentsPerClaim {
		rank, exists := a.keys.findSiblingRank(*claimRank, (firstDocument+step)%simdata.DocumentsPerClaim)
		if exists && (!isReplacing || rank%classCount == next.rank%classCount) {
			return rank
		}
	}
	return next.rank
}
