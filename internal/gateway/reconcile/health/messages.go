package health

import "time"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple canaryReport canaryLag

// canaryReport names a canary whose event has arrived. The empty name only asks for the canaryLag.
type canaryReport struct{ Name string }

// canaryLag is the age of the newest canary whose event has arrived.
type canaryLag struct {
	Lag time.Duration
	// IsMeasured is false before the first canary.
	IsMeasured bool
}
