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
func (rt *Runtime) startIncarnation() error {
	log := rt.storage.log
	if stored := getRegister[identity](log, registerIdentity); stored != nil {
		rt.identity = *stored
	} else {
		rt.identity.Disk, rt.isDiskTrusted = newRandomID(), true
	}
	history := append(rt.identity.Incarnations, incarnation{newRandomID(), log.GetOpenSequence()})
	rt.identity.Incarnations = history[max(0, len(history)-maxIncarnations):]
	log.SetRegister(registerIdentity, wire.Encode(&rt.identity))
	batch := log.Seal()
	if err := batch.Write(); err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	rt.writer.durableSequence = batch.GetSequence()
	if rt.founding = getRegister[founding](log, registerFounding); rt.founding != nil {
		close(rt.founded)
	} else {
		// This disk has no replica, so it has no promises to keep.
		rt.startTime -= supportDuration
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
func (rt *Runtime) retireDisk(reporter NodeID) {
	slog.Warn("the data directory lacks acknowledged writes; its replicas will be rebuilt",
		"node", rt.config.NodeID, "reported_by", reporter)
	diskResetCount.Inc()
	rt.identity.Disk = newRandomID()
	rt.storage.log.SetRegister(registerIdentity, wire.Encode(&rt.identity))
	for group, replica := range rt.getReplicas() {
		rt.unloadReplica(replica)
		rt.retireReplica(group, replica.getRecord())
	}
	for _, peer := range rt.peers {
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
	if p.witnessesChanged && !p.runtime.writer.isBacklogged {
		p.witnessesChanged = false
		p.runtime.storage.log.SetRegister(registerWitnesses|p.node, wire.Encode(&witnessList{p.witnesses}))
	}
}
