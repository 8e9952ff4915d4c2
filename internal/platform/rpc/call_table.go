package rpc

import "iter"

// callTable maps the ids of a connection's calls to their states. A host rarely has more than a few, and finds its
// memory uncached at each call, so those stay inside the Conn. The zero value is empty.
type callTable[Call any] struct {
	callCount int
	ids       [2]uint32
	calls     [2]*Call
	// others has the calls whose element of calls was taken.
	others map[uint32]*Call
}

// findCall returns nil if id is unused.
func (t *callTable[Call]) findCall(id uint32) *Call {
	switch index := id % uint32(len(t.calls)); {
	case t.callCount == 0:
		return nil
	case t.calls[index] != nil && t.ids[index] == id:
		return t.calls[index]
	}
	return t.others[id]
}

// addCall requires that id is unused.
func (t *callTable[Call]) addCall(id uint32, call *Call) {
	t.callCount++
	if index := id % uint32(len(t.calls)); t.calls[index] == nil {
		t.ids[index], t.calls[index] = id, call
		return
	}
	if t.others == nil {
		t.others = map[uint32]*Call{}
	}
	t.others[id] = call
}

// removeCall returns the call with id, or nil.
func (t *callTable[Call]) removeCall(id uint32) *Call {
	call := t.findCall(id)
	if call == nil {
		return nil
	}
	t.callCount--
	if index := id % uint32(len(t.calls)); t.calls[index] == call {
		t.calls[index] = nil
	} else {
		delete(t.others, id)
	}
	return call
}

func (t *callTable[Call]) iterateCalls() iter.Seq2[uint32, *Call] {
	return func(yield func(uint32, *Call) bool) {
		for index, call := range t.calls {
			if call != nil && !yield(t.ids[index], call) {
				return
			}
		}
		for id, call := range t.others {
			if !yield(id, call) {
				return
			}
		}
	}
}
