package rpc

import (
	"context"
	"errors"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// An upload is a request whose method has a byteBudget. It takes its bytes when its frame header arrives, and returns
// them when its handler ends. The reader of a connection never waits for them, so pings, cancellations and other calls
// pass. It discards an upload that does not fit. The call then waits for a reservation, and fails with errReserved, so
// that its repetition is accepted. ReserveUpload spares a caller that second transfer.
// See journal/decisions/upload-budget.md.

const (
	// An unused reservation ends after uploadStallTimeout. So does a connection that delivers less than
	// minUploadProgress bytes of an upload in that time, while others wait.
	uploadStallTimeout = 2 * time.Second
	uploadStallTicks   = 10
	minUploadProgress  = 16 << 10
)

var (
	reserveMethod = NewMethod[reservationRequest, wire.Empty](1777, "rpc.reserve_upload")

	errReserved      = status.Errorf(status.Overloaded, "the upload exceeded the memory budget, and now has a reservation")
	errUploadStalled = errors.New("its upload has stalled while others waited for memory")
)

// LimitUploadBytes lets the calls of the registered method id from all other processes hold at most limit request
// bytes. limit must exceed the largest request. One method of m can have a limit.
func (m *Mux) LimitUploadBytes(id MethodID, limit int) {
	limited, budget := m.handlers[id].Load(), newByteBudget(limit)
	limited.budget.Store(budget)
	Handle(m, reserveMethod, limited.roles,
		func(ctx context.Context, conn *Conn, request *reservationRequest) (*wire.Empty, error) {
			return nil, conn.reserveBytes(ctx, budget, request.ByteCount)
		})
}

// ReserveUpload waits until the peer has memory for request, which the caller must then send at once.
func ReserveUpload(ctx context.Context, conn *Conn, request wire.Message) error {
	if conn.IsLocal() {
		return nil
	}
	_, err := reserveMethod.Call(ctx, conn, &reservationRequest{ByteCount: request.Msgsize()})
	if status.Is(err, status.Unsupported) { // A peer of cluster version 4 has no budget.
		return nil
	}
	return err
}

// getBudget returns nil unless header is that of an upload that the peer may make.
func (c *Conn) getBudget(header frameHeader) *byteBudget {
	if header.kind != kindRequest {
		return nil
	}
	found := c.mux.findHandler(header.method)
	if found == nil || found.roles&c.identity.Role == 0 {
		return nil
	}
	return found.budget.Load()
}

func (c *Conn) reserveBytes(ctx context.Context, budget *byteBudget, byteCount int) error {
	if limit := min(budget.limit, c.limits.messageBytes); byteCount <= 0 || byteCount > limit {
		return status.Errorf(status.TooLarge, "an upload has %d bytes, expected 1 to %d", byteCount, limit)
	}
	grant, err := budget.acquire(ctx, c.account, byteCount)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reservations = append(c.reservations, grant)
	time.AfterFunc(uploadStallTimeout, func() {
		c.takeReservation(func(other *byteGrant) bool { return other == grant }).release()
	})
	return nil
}

// takeReservation removes the smallest reservation that isUsable accepts, or returns nil. It prefers the newest, so
// that a surplus one expires.
func (c *Conn) takeReservation(isUsable func(*byteGrant) bool) (taken *byteGrant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, grant := range c.reservations {
		if isUsable(grant) && (taken == nil || grant.byteCount <= taken.byteCount) {
			taken = grant
		}
	}
	c.reservations = slices.DeleteFunc(c.reservations, func(grant *byteGrant) bool { return grant == taken })
	return taken
}

// acceptPayload reports whether the payload that follows header may be read into memory.
func (r *connReader) acceptPayload(header frameHeader) bool {
	c := r.conn
	budget := c.getBudget(header)
	if budget == nil {
		return true
	}
	grant := c.takeReservation(func(grant *byteGrant) bool { return grant.byteCount >= header.length })
	if grant == nil {
		grant = budget.tryAcquire(header.length)
	}
	if grant != nil {
		c.arrivingUpload.Store(grant)
		c.watchUpload(grant, c.receivedBytes.Load()+minUploadProgress, 1)
	}
	return grant != nil
}

// watchUpload releases grant if its payload ceases to arrive. It counts ticks, so that a pause of this process is not
// blamed on the peer. expectedBytes is the value of c.receivedBytes that counts as progress.
func (c *Conn) watchUpload(grant *byteGrant, expectedBytes int64, tickCount int) {
	time.AfterFunc(uploadStallTimeout/uploadStallTicks, func() {
		switch receivedBytes := c.receivedBytes.Load(); {
		case c.arrivingUpload.Load() != grant:
		case receivedBytes >= expectedBytes:
			c.watchUpload(grant, receivedBytes+minUploadProgress, 1)
		case !c.IsClosed() && (tickCount < uploadStallTicks || !grant.budget.hasWaiters()):
			c.watchUpload(grant, expectedBytes, tickCount+1)
		case c.arrivingUpload.CompareAndSwap(grant, nil):
			c.closeWithCause(errUploadStalled)
			grant.release()
		}
	})
}

// refuseUpload serves a request whose payload was discarded.
func (c *Conn) refuseUpload(request *servedRequest) error {
	err := c.reserveBytes(request, c.getBudget(request.header), request.header.length)
	if err != nil {
		return err
	}
	return errReserved
}
