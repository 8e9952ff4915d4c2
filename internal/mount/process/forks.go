package process

import (
	"bytes"
	"strconv"
	"time"
)

// ListForks returns the descendants of the process t that can have inherited a mapping made after startTime, a time since boot.
// It can wait for an execve. It visits at most maxInspectedCount threads of each process.
func (t Thread) ListForks(startTime time.Duration) (forks []Thread) {
	for _, thread := range t.listDirectory("task", maxInspectedCount) {
		for text := range bytes.FieldsSeq(t.readFile("task/" + thread + "/children")) {
			id, _ := strconv.ParseUint(string(text), 10, 32)
			if child := Thread(id); child.isForkWithoutExec() && child.readStartTime()+clockTick >= startTime {
				forks = append(append(forks, child), child.ListForks(startTime)...)
			}
		}
	}
	return forks
}
