package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Rounds are the logical clock of the whole cluster. The root's shard announces a round only once
// every shard has confirmed the one before. So a command of round r, on any shard, precedes every
// command of round r+roundDistance. Rounds advance only as far as imports request.

const (
	tableRounds   = 0x56 // Rounds
	roundDistance = 2
)

var (
	// StartRounds must precede the first mutation that a shard's leader proposes.
	StartRounds = statemachine.NewCommand[wire.Empty, wire.Empty](485, "namespace.start_rounds")
	// AdvanceRound goes to the root's shard, and announces the next round if IsRoundDue.
	AdvanceRound = statemachine.NewCommand[wire.Empty, wire.Empty](486, "namespace.advance_round")

	roundRequested = statemachine.NewMessage[RoundNumber](487, "namespace.round_requested")
	roundAnnounced = statemachine.NewMessage[RoundNumber](488, "namespace.round_announced")
	roundConfirmed = statemachine.NewMessage[wire.Empty](489, "namespace.round_confirmed")
)

func registerRounds(registry *statemachine.Registry) {
	StartRounds.Handle(registry, startRounds)
	AdvanceRound.Handle(registry, advanceRound)
	roundRequested.Handle(registry, func(txn *statemachine.Txn, round *RoundNumber) {
		updateRounds(txn, func(rounds *Rounds) { rounds.Target = max(rounds.Target, round.Number) })
	})
	roundAnnounced.Handle(registry, func(txn *statemachine.Txn, round *RoundNumber) {
		_, _ = startRounds(txn, nil)
		updateRounds(txn, func(rounds *Rounds) { rounds.Current = round.Number })
		roundConfirmed.SendLazily(txn, model.RootDirectory.Home(), &wire.Empty{})
	})
	roundConfirmed.Handle(registry, func(txn *statemachine.Txn, _ *wire.Empty) {
		updateRounds(txn, func(rounds *Rounds) { rounds.UnconfirmedCount-- })
	})
}

func getRounds(reader kv.Reader) *Rounds {
	if rounds := kv.GetRecord[Rounds](reader, []byte{tableRounds}); rounds != nil {
		return rounds
	}
	return &Rounds{}
}

func updateRounds(txn *statemachine.Txn, update func(*Rounds)) {
	rounds := getRounds(txn)
	update(rounds)
	kv.SetRecord(txn, []byte{tableRounds}, rounds)
}

// HasRounds reports whether StartRounds has applied on the shard.
func HasRounds(reader kv.Reader) bool { return getRounds(reader).Current > 0 }

// IsRoundDue reports whether AdvanceRound would have an effect.
func IsRoundDue(reader kv.Reader) bool {
	rounds := getRounds(reader)
	return rounds.Announced < rounds.Target && rounds.UnconfirmedCount == 0
}

func startRounds(txn *statemachine.Txn, _ *wire.Empty) (*wire.Empty, error) {
	if !HasRounds(txn) {
		updateRounds(txn, func(rounds *Rounds) { rounds.Current = 1 })
		requestRounds(txn)
	}
	return nil, nil
}

// requestRounds asks for the rounds after which every shard's commands provably follow this one.
func requestRounds(txn *statemachine.Txn) {
	if rounds := getRounds(txn); rounds.Current > 0 && rounds.Requested < rounds.Current+roundDistance {
		rounds.Requested = rounds.Current + roundDistance
		kv.SetRecord(txn, []byte{tableRounds}, rounds)
		roundRequested.SendLazily(txn, model.RootDirectory.Home(), &RoundNumber{rounds.Requested})
	}
}

func advanceRound(txn *statemachine.Txn, _ *wire.Empty) (*wire.Empty, error) {
	if IsRoundDue(txn) {
		updateRounds(txn, func(rounds *Rounds) {
			rounds.Announced, rounds.UnconfirmedCount = rounds.Announced+1, txn.ShardCount
			roundAnnounced.Broadcast(txn, &RoundNumber{rounds.Announced})
		})
	}
	return nil, nil
}
