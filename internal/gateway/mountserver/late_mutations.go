package mountserver

import (
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// repetitionTimeout covers the round trip in which a host repeats a late mutation, and the renewal of its lease.
const repetitionTimeout = 5 * time.Second

// lateMutationTable holds the mutations that have passed every queue and then got protocol.OutcomeLate. A deadline is
// less than one lease away, so in a longer queue each repetition would be late again. It therefore inherits the
// admission of the late attempt. The zero value is empty.
type lateMutationTable struct {
	// timers maps each mutationKey to the *time.Timer that removes it.
	timers sync.Map
}

type mutationKey struct {
	epoch    model.LeaseEpoch
	slot     uint16
	sequence uint64
}

func makeMutationKey(id *model.RequestID) mutationKey {
	return mutationKey{id.Epoch, id.Slot, id.Sequence}
}

// keepAdmission admits the next request with id.
func (t *lateMutationTable) keepAdmission(id *model.RequestID) {
	key := makeMutationKey(id)
	t.timers.Store(key, time.AfterFunc(repetitionTimeout, func() { t.timers.Delete(key) }))
}

// takeAdmission reports whether request repeats a late mutation. It does so once for each keepAdmission.
func (t *lateMutationTable) takeAdmission(request any) bool {
	id := getRequestID(request)
	if id == nil {
		return false
	}
	timer, isKept := t.timers.LoadAndDelete(makeMutationKey(id))
	if isKept {
		timer.(*time.Timer).Stop()
	}
	return isKept
}

// getRequestID returns nil unless request is a mutation.
func getRequestID(request any) *model.RequestID {
	switch request := request.(type) {
	case *protocol.CreateRequest:
		return &request.ID
	case *protocol.LinkRequest:
		return &request.ID
	case *protocol.SaveRequest:
		return &request.ID
	case *protocol.SetAttributesRequest:
		return &request.ID
	case *protocol.RemoveRequest:
		return &request.ID
	case *protocol.RenameRequest:
		return &request.ID
	case *protocol.LockRequest:
		return &request.ID
	case *protocol.MutationWithPage:
		return getRequestID(request.GetMutation())
	}
	return nil
}
