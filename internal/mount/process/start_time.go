package process

import "time"

// MayPrecede reports whether the process t can have started before bootTime, a time since boot.
func (t Thread) MayPrecede(bootTime time.Duration) bool { return t.readStartTime() <= bootTime }
