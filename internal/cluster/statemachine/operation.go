// Package statemachine owns the programming model of sharded state machines: typed commands and
// queries, and durable messages between shards. It does no I/O. Package shard runs the machines on
// Raft groups, and Simulator runs them in memory.
package statemachine

import (
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// ShardID identifies a Raft group. Data shards are 1 to the shard count.
type ShardID uint32

// SystemShard holds cluster membership and placement.
const SystemShard ShardID = 0

// HashShard returns the data shard of name. The mapping is part of the stored format.
func HashShard(name string, shardCount int) ShardID {
	return ShardID(xxhash.Sum64String(name)%uint64(shardCount)) + 1
}

// OperationID identifies a command or query. Command ids are stored in logs and never reused.
type OperationID uint16

// Caller runs an operation at the leader of a shard.
//
// It waits and retries while the operation returns status.Pending, until ctx ends. It also retries
// after a leader change or a lost reply, so a command can be applied more than once, even after
// Call has returned: every command must be idempotent or carry a request id.
type Caller interface {
	Call(ctx context.Context, shard ShardID, id OperationID, request wire.Message) (wire.Message, error)
	ShardCount() int
}

// Validator is optionally implemented by the request of a command. A leader proposes the command only
// if Validate returns nil.
type Validator interface {
	Validate(shardCount int) error
}

// Operation is the part that commands and queries share.
type Operation[Request, Response any] struct {
	ID   OperationID
	Name string
}

// Call runs the operation on shard, with the guarantees of Caller.
func (o Operation[Request, Response]) Call(
	ctx context.Context, caller Caller, shard ShardID, request *Request,
) (*Response, error) {
	response, err := caller.Call(ctx, shard, o.ID, wire.AsMessage(request))
	if err != nil {
		return nil, err
	}
	return any(response).(*Response), nil
}

// Command declares a replicated mutation.
type Command[Request, Response any] struct{ Operation[Request, Response] }

// Query declares a linearizable read.
type Query[Request, Response any] struct{ Operation[Request, Response] }

// NewCommand declares a command. *Request and *Response are wire.Message types.
func NewCommand[Request, Response any](id OperationID, name string) Command[Request, Response] {
	return Command[Request, Response]{Operation[Request, Response]{id, name}}
}

// NewQuery declares a query. *Request and *Response are wire.Message types.
func NewQuery[Request, Response any](id OperationID, name string) Query[Request, Response] {
	return Query[Request, Response]{Operation[Request, Response]{id, name}}
}

// Handler is the untyped implementation of an operation. Exactly one of Apply and Read is set.
type Handler struct {
	Name        string
	NewRequest  func() wire.Message
	NewResponse func() wire.Message
	Apply       func(*Txn, wire.Message) (wire.Message, error)
	Read        func(*View, wire.Message) (wire.Message, error)
	// IsMessage marks an operation that only a state machine may send.
	IsMessage bool
}

// CheckCommand returns an error if a caller may not propose request.
func (h *Handler) CheckCommand(request wire.Message, shardCount int) error {
	if h.IsMessage {
		return status.Errorf(status.InvalidArgument, "operation %s is a message between shards", h.Name)
	}
	if validator, canValidate := request.(Validator); canValidate {
		return validator.Validate(shardCount)
	}
	return nil
}

// Registry maps operation ids to handlers. It is filled at start and immutable afterwards.
type Registry struct {
	handlers map[OperationID]*Handler
	drainers map[DirtySet]func(*Txn, []uint64)
	// pinRules is indexed by table. It has nil for one that is not paged.
	pinRules [256]PinRule
}

// NewRegistry returns a registry that holds the mailbox operations.
func NewRegistry() *Registry {
	registry := &Registry{handlers: map[OperationID]*Handler{}, drainers: map[DirtySet]func(*Txn, []uint64){}}
	registerMailbox(registry)
	return registry
}

// GetHandler returns the handler of id, or status.Unsupported.
func (r *Registry) GetHandler(id OperationID) (*Handler, error) {
	handler := r.handlers[id]
	if handler == nil {
		return nil, status.Errorf(status.Unsupported, "unknown operation id %d", id)
	}
	return handler, nil
}

// DecodeRequest returns the handler of id and the request that payload encodes.
func (r *Registry) DecodeRequest(id OperationID, payload []byte) (*Handler, wire.Message, error) {
	handler, err := r.GetHandler(id)
	if err != nil {
		return nil, nil, err
	}
	request := handler.NewRequest()
	if _, err := request.UnmarshalMsg(payload); err != nil {
		return nil, nil, status.Errorf(status.InvalidArgument, "decode the request of %s: %v", handler.Name, err)
	}
	return handler, request, nil
}

func (o Operation[Request, Response]) addHandler(registry *Registry) *Handler {
	if existing := registry.handlers[o.ID]; existing != nil {
		panic(fmt.Sprintf("operations %s and %s share id %d", existing.Name, o.Name, o.ID))
	}
	handler := &Handler{
		Name:        o.Name,
		NewRequest:  func() wire.Message { return wire.AsMessage(new(Request)) },
		NewResponse: func() wire.Message { return wire.AsMessage(new(Response)) },
	}
	registry.handlers[o.ID] = handler
	return handler
}

// Handle registers apply, which must be deterministic. An error rolls no write back, so apply
// validates before it writes. A nil response stands for the zero Response.
func (c Command[Request, Response]) Handle(registry *Registry, apply func(*Txn, *Request) (*Response, error)) {
	c.addHandler(registry).Apply = eraseTypes(apply)
}

// Handle registers read. A nil response stands for the zero Response.
func (q Query[Request, Response]) Handle(registry *Registry, read func(*View, *Request) (*Response, error)) {
	q.addHandler(registry).Read = eraseTypes(read)
}

func eraseTypes[State, Request, Response any](
	run func(State, *Request) (*Response, error),
) func(State, wire.Message) (wire.Message, error) {
	return func(state State, request wire.Message) (wire.Message, error) {
		response, err := run(state, any(request).(*Request))
		if err != nil {
			return nil, err
		}
		if response == nil {
			response = new(Response)
		}
		return wire.AsMessage(response), nil
	}
}
