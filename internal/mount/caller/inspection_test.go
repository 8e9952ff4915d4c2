package caller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInspectionTimesOutOnlyInAStepThatBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inspectWithDelays := func(delays ...time.Duration) bool {
			return inspectInSteps(func(finishStep func()) bool {
				for _, delay := range delays {
					time.Sleep(delay)
					finishStep()
				}
				return false
			})
		}
		const shortDelay, longDelay = inspectionTimeout * 3 / 4, 2 * inspectionTimeout
		require.False(t, inspectWithDelays(shortDelay, shortDelay, shortDelay))
		require.True(t, inspectWithDelays(shortDelay, longDelay))
		time.Sleep(longDelay) // The abandoned inspection must end within the test.
	})
}
