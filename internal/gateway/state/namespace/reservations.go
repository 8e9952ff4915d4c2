package namespace

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// The root's shard has the share reservations of all NFS hosts, by inode, so that no rename moves them. They end with
// their lease. The gateways decide the conflicts.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Reservation ReservationList SetReservationsCommand

const (
	tableReservation = 0x7d // epoch: SetReservationsCommand
	// maxReservationCount bounds those of the cluster, since each gateway reads them all.
	maxReservationCount = 16384
)

// Reservation denies the access in Deny, a set of OPEN4_SHARE_DENY bits, to the other owners of opens of Inode.
type Reservation struct {
	Epoch model.LeaseEpoch
	Inode model.InodeID
	Owner uint64
	Deny  uint32
	// IsPending means that its open can still be denied. Invariant: an inode has at most one such reservation.
	IsPending bool
}

// ReservationList is the response of ListReservations.
type ReservationList struct{ Reservations []Reservation }

// SetReservationsCommand has all reservations of a lease. Of ID, only Epoch and Sequence count.
type SetReservationsCommand struct {
	Host         string
	ID           model.RequestID
	Reservations []Reservation
}

var (
	// SetReservations replaces those of a lease, unless a command with a greater sequence number has. It fails with
	// status.WouldBlock if an inode would have two pending ones.
	SetReservations = statemachine.NewCommand[SetReservationsCommand, wire.Empty](1347, "namespace.set_reservations")
	// ListReservations returns those of all leases.
	ListReservations = statemachine.NewQuery[wire.Empty, ReservationList](1348, "namespace.list_reservations")
)

func registerReservations(registry *statemachine.Registry) {
	SetReservations.Handle(registry, setReservations)
	ListReservations.Handle(registry, func(view *statemachine.View, _ *wire.Empty) (*ReservationList, error) {
		return &ReservationList{listReservations(view)}, nil
	})
}

func makeReservationKey(epoch model.LeaseEpoch) []byte {
	return kv.MakeKey(tableReservation, uint64(epoch))
}

func loadReservations(reader kv.Reader, epoch model.LeaseEpoch) *SetReservationsCommand {
	return cmp.Or(kv.GetRecord[SetReservationsCommand](reader, makeReservationKey(epoch)), &SetReservationsCommand{})
}

func setReservations(txn *statemachine.Txn, command *SetReservationsCommand) (*wire.Empty, error) {
	err := checkRequestLease(txn, &command.ID, command.Host)
	previous := loadReservations(txn, command.ID.Epoch)
	addedCount := len(command.Reservations) - len(previous.Reservations)
	switch {
	case err != nil || command.ID.Sequence < previous.ID.Sequence:
		return nil, err
	case addedCount > 0 && len(listReservations(txn))+addedCount > maxReservationCount:
		return nil, status.Errorf(status.NoSpace, "the limit is %d share reservations", maxReservationCount)
	case hasSecondPendingReservation(txn, command):
		return nil, status.Errorf(status.WouldBlock, "another share reservation of the file is pending")
	}
	kv.SetRecord(txn, makeReservationKey(command.ID.Epoch), command)
	return nil, nil
}

func hasSecondPendingReservation(reader kv.Reader, command *SetReservationsCommand) bool {
	if !slices.ContainsFunc(command.Reservations, func(own Reservation) bool { return own.IsPending }) {
		return false
	}
	isReplaced := func(stored Reservation) bool { return stored.Epoch == command.ID.Epoch }
	isPending := map[model.InodeID]bool{}
	for _, reservation := range append(slices.DeleteFunc(listReservations(reader), isReplaced), command.Reservations...) {
		if reservation.IsPending && isPending[reservation.Inode] {
			return true
		}
		isPending[reservation.Inode] = isPending[reservation.Inode] || reservation.IsPending
	}
	return false
}

func listReservations(reader kv.Reader) (reservations []Reservation) {
	kv.ScanPrefix(reader, []byte{tableReservation}, func(_, value []byte) bool {
		reservations = append(reservations, kv.DecodeRecord[SetReservationsCommand](value).Reservations...)
		return true
	})
	return reservations
}
