package web

import "time"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple nodeSample point pointList

// nodeSample is one gateway's share of a point.
type nodeSample struct {
	// PageURL is empty if the gateway serves no page.
	PageURL string
	// Shards lists the shards that Values covers.
	Shards []uint32
	// Values is indexed by series. NaN means unknown.
	Values []float64
	// CallRates has the calls per second that took at most the seconds at the same index of CallBounds.
	CallBounds, CallRates []float64
	// TransferRates is CallRates for the calls that read or write content.
	TransferRates []float64
}

// point has the values of the whole cluster at one time.
type point struct {
	// Time is on clock.Now. In a pointList it is relative to the time of the reply.
	Time   time.Duration
	Values []float64
}

type pointList struct{ Points []point }
