package rpc

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const methodIDLimit = 2048

var requestCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "duplexfs_rpc_requests_total",
	Help: "Requests received from other processes.",
}, []string{"method"})

// Mux holds the handlers of one process. Handlers may be added while it serves.
type Mux struct {
	handlers  [methodIDLimit]atomic.Pointer[handler]
	partition atomic.Pointer[Partition]
	refusal   atomic.Pointer[error]
	// confirmClock is the argument of SetClockCheck.
	confirmClock atomic.Pointer[func()]
	// checkCaller is the argument of SetCallerCheck.
	checkCaller atomic.Pointer[func(context.Context, pki.Identity) error]
}

type handler struct {
	name            string
	roles           pki.Role
	hostConcurrency atomic.Int32 // 0 is unlimited
	ignoresRefusal  atomic.Bool
	hasReserve      atomic.Bool
	isInline        atomic.Bool
	budget          atomic.Pointer[byteBudget] // nil without LimitUploadBytes
	requestCount    prometheus.Counter
	newRequest      func() wire.Message
	serve           func(context.Context, *Conn, wire.Message) (wire.Message, error)
}

// NewMux returns a Mux without handlers.
func NewMux() *Mux { return &Mux{} }

// Handle registers serve for peers that have one of roles. Calls run concurrently. The context ends
// when the caller cancels or the connection closes. A nil response stands for the zero Response.
func Handle[Request, Response any](mux *Mux, method Method[Request, Response], roles pki.Role,
	serve func(context.Context, *Conn, *Request) (*Response, error)) {
	mux.addHandler(method.ID, &handler{
		name:       method.Name,
		roles:      roles,
		newRequest: func() wire.Message { return wire.AsMessage(new(Request)) },
		serve: func(ctx context.Context, conn *Conn, request wire.Message) (wire.Message, error) {
			response, err := serve(ctx, conn, any(request).(*Request))
			if err != nil {
				return nil, err
			}
			if response == nil {
				response = new(Response)
			}
			return wire.AsMessage(response), nil
		},
	})
}

// SetCallerCheck makes check precede each call. It may wait, and its error is that of the call.
func (m *Mux) SetCallerCheck(check func(context.Context, pki.Identity) error) {
	m.checkCaller.Store(&check)
}

// LimitHostConcurrency lets each host run at most limit calls of the registered method id at a time.
// The others wait. It keeps one host's expensive calls from taking all CPU or memory.
func (m *Mux) LimitHostConcurrency(id MethodID, limit int32) {
	m.handlers[id].Load().hostConcurrency.Store(limit)
}

// ReserveCapacity lets calls of the registered methods ids exceed the limits of a peer by a quarter, so that
// its other calls cannot starve them. Their handlers must not block for long.
func (m *Mux) ReserveCapacity(ids ...MethodID) {
	for _, id := range ids {
		m.handlers[id].Load().hasReserve.Store(true)
	}
}

// ServeInline lets the goroutine that reads the connections of hosts run the registered methods ids, which usually
// answer within microseconds. They may still wait: ctx.Done and LeavePoller pass the reading to another goroutine.
func (m *Mux) ServeInline(ids ...MethodID) {
	for _, id := range ids {
		m.handlers[id].Load().isInline.Store(true)
	}
}

func (m *Mux) isInline(id MethodID) bool {
	found := m.findHandler(id)
	return found != nil && found.isInline.Load()
}

func (m *Mux) findHandler(id MethodID) *handler {
	if id >= methodIDLimit {
		return nil
	}
	return m.handlers[id].Load()
}

func (m *Mux) addReserve(id MethodID, limits peerLimits, role pki.Role) peerLimits {
	if found, err := m.getHandler(id, role); err == nil && found.hasReserve.Load() {
		limits.callCount += limits.callCount / 4
		limits.callBytes += limits.callBytes / 4
	}
	return limits
}

func (m *Mux) addHandler(id MethodID, added *handler) {
	added.requestCount = requestCounter.WithLabelValues(added.name)
	if !m.handlers[id].CompareAndSwap(nil, added) {
		panic(fmt.Sprintf("methods %s and %s share id %d", m.handlers[id].Load().name, added.name, id))
	}
}

// getHandler returns the handler of id if role may call it.
func (m *Mux) getHandler(id MethodID, role pki.Role) (*handler, error) {
	found := m.findHandler(id)
	if found == nil {
		return nil, status.Errorf(status.Unsupported, "unknown method id %d", id)
	}
	if found.roles&role == 0 {
		return nil, status.Errorf(status.PermissionDenied, "a certificate with role %s may not call %s", role, found.name)
	}
	return found, nil
}
