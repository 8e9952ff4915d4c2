package engine_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/marker-during-renames.md. It searches the schedules, which each change of the engine moves.
func TestKnownBugDirectoryDiffersFromItsMarkerAfterRacingRenames(t *testing.T) {
	const maxScheduleCount = 5000
	var err error
	for schedule := uint64(0); err == nil && schedule < maxScheduleCount; schedule++ {
		err = checkSeed(1656054, schedule, func(random *rand.Rand) scenario {
			return generateMarkerScenario(random, "touch d; close d; open d; close e; MARK d/; MARK d/; MARK e/; PUT d/; "+
				"rename d e; rename e d")
		})
	}
	require.ErrorContains(t, err, "and its marker has", "the known bug did not show")
}
