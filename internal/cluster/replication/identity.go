package replication

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	maxIncarnations = 64
	maxWitnesses    = 4
)

func newRandomID() uint64 { return rand.Uint64()>>1 | 1 }

// startIncarnation makes this run of the process durable before any other node hears of it.
func (h *Host) startIncarnation() error {
	log := h.storage.log
	if stored := getRegister[identity](log, registerIdentity); stored != nil {
		h.identity = *stored
	} else {
		h.identity.Disk, h.isDiskTrusted = newRandomID(), true
	}
	history := append(h.identity.Incarnations, incarnation{newRandomID(), log.GetOpenSequence()})
	h.identity.Incarnations = history[max(0, len(history)-maxIncarnations):]
	log.SetRegister(registerIdentity, wire.Encode(&h.identity))
	batch := log.Seal()
	if err := batch.Write(); err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	h.writer.durableSequence = batch.GetSequence()
	if h.founding = getRegister[founding](log, registerFounding); h.founding != nil {
		close(h.founded)
	} else {
		// This disk has no replica, so it has no promises to keep.
		h.startTime -= supportDuration
	}
	return nil
}

func (i *identity) getIncarnation() uint64 { return i.Incarnations[len(i.Incarnations)-1].ID }

// isContradictedBy reports whether the disk lacks writes that seen has witnessed.
func (i *identity) isContradictedBy(seen witness) bool {
	if seen.Disk != i.Disk || seen.Sequence < i.Incarnations[0].FirstSequence {
		return false
	}
	index := slices.IndexFunc(i.Incarnations, func(run incarnation) bool { return run.ID == seen.Incarnation })
	return index < 0 || index+1 < len(i.Incarnations) && seen.Sequence >= i.Incarnations[index+1].FirstSequence
}

// retireDisk takes a new disk id. The replicas of the old id never vote or answer again, and each
// leader replaces them as it does after a wipe.
func (h *Host) retireDisk(reporter NodeID) {
	slog.Warn("the data directory lacks acknowledged writes; its replicas will be rebuilt",
		"node", h.config.NodeID, "reported_by", reporter)
	diskResetCount.Inc()
	h.identity.Disk = newRandomID()
	h.storage.log.SetRegister(registerIdentity, wire.Encode(&h.identity))
	for group, replica := range h.getReplicas() {
		h.unloadReplica(replica)
		h.retireReplica(group, replica.getRecord())
	}
	for _, peer := range h.peers {
		peer.disconnect()
	}
}

// recordWitness remembers the durable log sequence that the peer reports.
func (p *peer) recordWitness(sequence uint64) {
	seen := witness{p.disk, p.incarnation, sequence}
	if len(p.witnesses) > 0 && p.witnesses[len(p.witnesses)-1] == seen {
		return
	}
	others := slices.DeleteFunc(p.witnesses, func(old witness) bool { return old.Disk == seen.Disk })
	p.witnesses = append(others[max(0, len(others)+1-maxWitnesses):], seen)
	p.witnessesChanged = true
}

func (p *peer) saveWitnesses() {
	if p.witnessesChanged && !p.host.writer.isBacklogged {
		p.witnessesChanged = false
		p.host.storage.log.SetRegister(registerWitnesses|p.node, wire.Encode(&witnessList{p.witnesses}))
	}
}
