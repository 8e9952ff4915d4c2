package namespace

import "time"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple RetentionAmount RetentionTotals

// RetentionAmount counts retained copies.
type RetentionAmount struct {
	Count uint64 `json:"count"`
	Bytes uint64 `json:"bytes"`
}

func (a *RetentionAmount) addAmount(other RetentionAmount) {
	a.Count += other.Count
	a.Bytes += other.Bytes
}

// RetentionTotals counts the retained copies that were exported. It does not learn of their deletion.
type RetentionTotals struct {
	// Total counts since the cluster began or was recovered.
	Total RetentionAmount `json:"total"`
	// Today and Yesterday are days of UTC. Day is the number of the former since 1970.
	Today     RetentionAmount `json:"today"`
	Yesterday RetentionAmount `json:"yesterday"`
	Day       int64           `json:"-"`
}

// AdvanceTo makes Today the day of unixNanos. A clock that has gone back continues the current day.
func (t *RetentionTotals) AdvanceTo(unixNanos int64) {
	day := unixNanos / int64(24*time.Hour)
	if day <= t.Day {
		return
	}
	if day > t.Day+1 {
		t.Today = RetentionAmount{}
	}
	t.Day, t.Today, t.Yesterday = day, RetentionAmount{}, t.Today
}

// AddTotals adds the counters of another shard.
func (t *RetentionTotals) AddTotals(other *RetentionTotals) {
	t.Total.addAmount(other.Total)
	t.Today.addAmount(other.Today)
	t.Yesterday.addAmount(other.Yesterday)
}

func (t *RetentionTotals) addCopy(unixNanos int64, size uint64) {
	t.AdvanceTo(unixNanos)
	amount := RetentionAmount{Count: 1, Bytes: size}
	t.AddTotals(&RetentionTotals{Total: amount, Today: amount})
}
