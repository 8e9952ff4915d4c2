package fusedev

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

// Linux 6.1 and 6.12 keep the position only if the descriptor has O_DIRECT.
func TestProbeFindsAPositionThatRepeatsOnlyWithDirectFlag(t *testing.T) {
	position := classifyRingPosition(func(flags int) (int64, error) {
		if flags&unix.O_DIRECT != 0 {
			return 0, nil
		}
		return probeBytes, nil
	})
	assert.True(t, position.MayRepeat(unix.O_WRONLY|unix.O_DIRECT))
	assert.False(t, position.MayRepeat(unix.O_WRONLY))

	position = classifyRingPosition(func(int) (int64, error) { return probeBytes, nil })
	assert.False(t, position.MayRepeat(unix.O_WRONLY|unix.O_DIRECT))
}
