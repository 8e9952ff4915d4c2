package load

import (
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
)

const (
	// Window is the least time that a Rates covers. It covers less than twice that.
	Window = 5 * time.Second
	// maxKeyCount bounds each table of each stripe.
	maxKeyCount = 1024
	stripeCount = 32
)

// Call describes one call of a mount.
type Call struct {
	Host      string
	Directory model.InodeID
	// LockedName is the file in Directory on which the call requests a lock, or empty.
	LockedName string
}

// Rates holds calls per second.
type Rates struct {
	Hosts       map[string]float64
	Directories map[model.InodeID]float64
	Locks       map[model.Location]float64
}

// Meter counts calls. Its zero value is ready, and it is safe for concurrent use.
type Meter struct{ stripes [stripeCount]stripe }

type stripe struct {
	mutex sync.Mutex
	// windows holds the current and the previous window, by the parity of their index.
	windows [2]window
}

type window struct {
	index       int64
	hosts       frequentKeys[string]
	directories frequentKeys[model.InodeID]
	locks       frequentKeys[model.Location]
}

// frequentKeys is a Misra-Gries summary: a count is low by at most the total divided by maxKeyCount.
type frequentKeys[Key comparable] map[Key]uint32

func (f frequentKeys[Key]) incrementKey(key Key) {
	if f[key]++; len(f) <= maxKeyCount {
		return
	}
	for key, count := range f {
		if count == 1 {
			delete(f, key)
		} else {
			f[key] = count - 1
		}
	}
}

func (f frequentKeys[Key]) addRates(rates map[Key]float64, duration time.Duration) {
	for key, count := range f {
		rates[key] += float64(count) / duration.Seconds()
	}
}

// RecordCall counts call at now, a reading of a monotonic clock.
func (m *Meter) RecordCall(call Call, now time.Duration) {
	stripe, index := &m.stripes[call.Directory.Home()%stripeCount], int64(now/Window)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	current := &stripe.windows[index%2]
	if current.hosts == nil || current.index < index {
		*current = window{index, frequentKeys[string]{}, frequentKeys[model.InodeID]{}, frequentKeys[model.Location]{}}
	}
	current.hosts.incrementKey(call.Host)
	current.directories.incrementKey(call.Directory)
	if call.LockedName != "" {
		current.locks.incrementKey(model.Location{Directory: call.Directory, Name: call.LockedName})
	}
}

// GetRates returns the rates from the start of the previous window until now.
func (m *Meter) GetRates(now time.Duration) Rates {
	rates := Rates{m.getHostRates(now), map[model.InodeID]float64{}, map[model.Location]float64{}}
	m.visitWindows(now, func(window *window, duration time.Duration) {
		window.directories.addRates(rates.Directories, duration)
		window.locks.addRates(rates.Locks, duration)
	})
	return rates
}

func (m *Meter) getHostRates(now time.Duration) map[string]float64 {
	rates := map[string]float64{}
	m.visitWindows(now, func(window *window, duration time.Duration) { window.hosts.addRates(rates, duration) })
	return rates
}

// visitWindows calls visit with each recent window, and the time that they cover together.
func (m *Meter) visitWindows(now time.Duration, visit func(*window, time.Duration)) {
	for index := range m.stripes {
		stripe := &m.stripes[index]
		stripe.mutex.Lock()
		for _, window := range stripe.windows {
			if window.index >= int64(now/Window)-1 {
				visit(&window, Window+now%Window)
			}
		}
		stripe.mutex.Unlock()
	}
}
