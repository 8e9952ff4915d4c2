package locks

import (
	"encoding/binary"
	"iter"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

const waiterSize = 5*8 + 4 + 2

// waiter is a queued lock request.
type waiter struct {
	id   uint64
	lock model.Lock
}

// waiterQueue holds waiters in arrival order, at a fixed width, so that an operation on a contended
// lock decodes only those that it needs. It aliases stored bytes, and is never changed in place.
type waiterQueue []byte

// getSignal is specific to the waiter, so that a handover wakes one request and not the whole queue.
func (w waiter) getSignal() statemachine.Signal {
	return statemachine.Signal(uint64(w.lock.Epoch)*0x9e3779b97f4a7c15 + w.id)
}

func (q waiterQueue) getLength() int { return len(q) / waiterSize }

func (q waiterQueue) getWaiter(index int) waiter {
	data, order := q[index*waiterSize:][:waiterSize], binary.LittleEndian
	return waiter{order.Uint64(data), model.Lock{
		Epoch: model.LeaseEpoch(order.Uint64(data[8:])), Owner: order.Uint64(data[16:]), Start: order.Uint64(data[24:]),
		End: order.Uint64(data[32:]), PID: order.Uint32(data[40:]), Mode: model.LockMode(data[44]), Flock: data[45] != 0,
	}}
}

func (q waiterQueue) listWaiters() iter.Seq[waiter] {
	return func(yield func(waiter) bool) {
		for index := range q.getLength() {
			if !yield(q.getWaiter(index)) {
				return
			}
		}
	}
}

// findWaiter returns the index of a waiter, or -1.
func (q waiterQueue) findWaiter(epoch model.LeaseEpoch, id uint64) int {
	for offset := 0; offset < len(q); offset += waiterSize {
		if binary.LittleEndian.Uint64(q[offset:]) == id && q.getWaiter(offset/waiterSize).lock.Epoch == epoch {
			return offset / waiterSize
		}
	}
	return -1
}

func (q waiterQueue) addWaiter(w waiter) waiterQueue {
	data := slices.Grow(slices.Clip(q), waiterSize)
	for _, number := range []uint64{w.id, uint64(w.lock.Epoch), w.lock.Owner, w.lock.Start, w.lock.End} {
		data = binary.LittleEndian.AppendUint64(data, number)
	}
	data = append(binary.LittleEndian.AppendUint32(data, w.lock.PID), byte(w.lock.Mode), 0)
	if w.lock.Flock {
		data[len(data)-1] = 1
	}
	return data
}

func (q waiterQueue) removeWaiter(index int) waiterQueue {
	if index == 0 {
		return q[waiterSize:]
	}
	return slices.Concat(q[:index*waiterSize], q[(index+1)*waiterSize:])
}
