package governor

import "time"

// ExcludeTime keeps duration of CPU time from counting as load, because more processors would not shorten it.
// g may be nil.
func (g *Governor) ExcludeTime(duration time.Duration) {
	if g != nil {
		g.cpuTime += duration
	}
}
