package client

import (
	"cmp"
	"slices"
)

// readRun is a compact copy of processReads.values, sorted by key.
type readRun []readRecord

type readRecord struct{ key, value uint64 }

func compareReadKeys(a, b readRecord) int { return cmp.Compare(a.key, b.key) }

// evictValues moves p.values to a new run. Beyond maxReadRunCount, the keys of the oldest run move to p.filter.
func (p *processReads) evictValues() {
	if len(p.runs) == maxReadRunCount {
		if p.filter == nil {
			p.filter = new([readFilterBytes]byte)
		}
		for _, evicted := range p.runs[0] {
			p.filter[evicted.key/8%readFilterBytes] |= 1 << (evicted.key % 8)
		}
		p.runs = slices.Delete(p.runs, 0, 1)
	}
	run := make(readRun, 0, len(p.values))
	for key, value := range p.values {
		run = append(run, readRecord{key, value})
	}
	slices.SortFunc(run, compareReadKeys)
	p.runs = append(p.runs, run)
	clear(p.values)
}

// getExactValue returns the newest value of key, without consulting p.filter.
func (p *processReads) getExactValue(key uint64) (value uint64, exists bool) {
	if value, exists = p.values[key]; exists {
		return value, true
	}
	for _, run := range slices.Backward(p.runs) {
		if index, isFound := slices.BinarySearchFunc(run, readRecord{key: key}, compareReadKeys); isFound {
			return run[index].value, true
		}
	}
	return 0, false
}
