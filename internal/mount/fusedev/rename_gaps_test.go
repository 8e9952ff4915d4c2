package fusedev

import (
	"testing"
	"time"
)

func TestReleaseOfADelayedThreadEndsTheRenameGap(t *testing.T) {
	t.Parallel()
	const thread = 1
	for name, releaseThread := range map[string]func(*renameGate){
		"gate opens": func(gate *renameGate) { gate.changeCloseCount(-1) },
		"timeout":    func(gate *renameGate) { gate.delayLookup(thread) },
	} {
		t.Run(name, func(t *testing.T) {
			var gate renameGate
			gate.changeCloseCount(1)
			gate.recordRename(thread)
			gate.lastEndTime = time.Time{}
			releaseTime := time.Now()
			releaseThread(&gate)
			if idleTime, limit := gate.getIdleTime(), time.Since(releaseTime); idleTime > limit {
				t.Errorf("getIdleTime() = %v, expected at most %v", idleTime, limit)
			}
		})
	}
}
