package client

import "slices"

// gap is a change that has timed out or was refused, and has not been repeated. The length of a resize is 0.
type gap struct{ offset, length uint64 }

// addGap requires h.operation.
func (h *Handle) addGap(missed gap) {
	if missed.offset != AppendOffset && !slices.Contains(h.gaps, missed) { // Appends are independent of each other.
		h.gaps = append(h.gaps, missed)
	}
}

// fillGaps precedes a change that can repeat a gap, or its start. It requires h.operation.
func (h *Handle) fillGaps(change gap) {
	var remaining []gap
	for _, missed := range h.gaps {
		if missed.offset != change.offset || (missed.length == 0) != (change.length == 0) {
			remaining = append(remaining, missed)
		} else if missed.length > change.length {
			remaining = append(remaining, gap{missed.offset + change.length, missed.length - change.length})
		}
	}
	h.gaps = remaining
}
