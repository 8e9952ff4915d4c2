package differential

import (
	"slices"
	"strings"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// A mapping keeps its handle open like a descriptor, but its end sends no FLUSH, and a cached page no request.

func TestMappingsThatOutliveTheirDescriptorsDifferOnlyAsDocumented(t *testing.T) {
	calls := strings.Fields("map map map close close mapped-load mapped-load mapped-load mapped-store mapped-store")
	runRandomPrograms(t, devcluster.Config{}, max(*seedCount/mappingSeedRatio, 1), func(seed uint64) program {
		return generateProgramWith(seed, false, calls, []string{"reopen"})
	})
}

// mappingSeedRatio is variantSeedRatio for the programs with lasting mappings.
const mappingSeedRatio = 5

// accessMapping is a load or a store without the fstat that precedes those through a descriptor.
func (m *model) accessMapping(h *handle, o operation) prediction {
	// When does a mapping show the bytes that another handle has appended, or has not saved?
	m.rejectIf(h.isLagging || h.findVisibleWriter() != nil || h.hasAppendingSibling() || h.isAppending)
	// A first use under a lock on another file is no request if it is beyond the end, or if the page is cached.
	m.rejectIf(m.findNewGrant(h) != nil)
	o.Call = strings.TrimPrefix(o.Call, "mapped-")
	result := m.applyCall(o)
	result.local, result.mount = strings.TrimRight(result.local, "_"), strings.TrimRight(result.mount, "_")
	return result
}

// hasDescriptor reports whether the caller has h other than by a mapping.
func (m *model) hasDescriptor(h *handle) bool {
	for id, other := range m.caller.descriptors {
		if other == h && !slices.Contains(m.mappings, id) {
			return true
		}
	}
	return false
}

// removeMapping publishes and unlocks only if the handle has no other reference.
func (m *model) removeMapping(id int) {
	h := m.caller.descriptors[id]
	delete(m.caller.descriptors, id)
	if !m.hasProcess(func(other *process) bool { return other.hasHandle(h) }) {
		m.rejectIf(h.isDirty() && h.isStale() && m.findNewGrant(h) != nil) // Is the end of a mapping a use?
		m.releaseHandle(h)
	}
}
