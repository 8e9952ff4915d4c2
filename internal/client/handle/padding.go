package handle

import "duplexfs.dev/duplexfs/internal/api/model"

// The write-back of a mapped page also writes the bytes that no store has changed. Those that equal the base are
// padding, which the handle can withdraw without changing its content.

// maxPaddingCount bounds the ranges that MarkPadding records.
const maxPaddingCount = 1024

// ListUnchangedRanges returns the parts of [start, end) in which d has the bytes of its base, or padding.
func (d *draft) ListUnchangedRanges(start, end uint64) (unchanged model.Ranges[bool]) {
	end = min(end, d.retained)
	include := func(first, last uint64, isIncluded bool) {
		if first, last = max(first, start), min(last, end); first < last {
			unchanged.SetRange(model.Range[bool]{Start: first, End: last, Value: isIncluded}, nil)
		}
	}
	include(start, end, true)
	for _, write := range d.writes.ListOverlaps(start, end) {
		include(write.Start, write.End, false)
	}
	for _, padded := range d.padding.ListOverlaps(start, end) {
		include(padded.Start, padded.End, true)
	}
	return unchanged
}

// MarkPadding follows writes that have left unchanged, a result of ListUnchangedRanges, as it was.
func (d *draft) MarkPadding(unchanged model.Ranges[bool]) {
	if len(d.padding)+len(unchanged) <= maxPaddingCount {
		for _, padded := range unchanged {
			d.padding.SetRange(padded, nil)
		}
	}
}

// WithdrawPadding lets the save of h merge with another one that changes the padded bytes.
func (h *Handle) WithdrawPadding() {
	if h.state != Dirty {
		return
	}
	for _, padded := range h.padding {
		h.writes.SetRange(model.Range[source]{Start: padded.Start, End: padded.End}, nil)
	}
	h.padding = nil
}
