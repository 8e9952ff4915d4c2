// Package replication is a placeholder for internal/replication, deleted when that package exists.
package replication

import (
	"context"
	"errors"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"

	"duplexfs.dev/duplexfs/internal/kv"
	"duplexfs.dev/duplexfs/internal/machine"
)

type Config struct {
	NodeID       uint64
	Directory    string
	FS           vfs.FS
	CacheBytes   int64
	Dial         func(context.Context, uint64) (net.Conn, error)
	StateMachine any
}
type Position struct {
	Group       machine.ShardID
	Term, Index uint64
}
type GroupStatus struct {
	Group             machine.ShardID
	Term              uint64
	IsLeader, Healthy bool
	Target, Voters    []uint64
}
type Host struct{ Methods }
type Methods interface {
	Close()
	ServePeer(uint64, net.Conn)
	Propose(context.Context, machine.ShardID, uint64, []byte) (any, error)
	Submit(machine.ShardID, uint64, []byte)
	Read(context.Context, machine.ShardID, uint64, func(kv.Reader)) error
	ReadLocal(machine.ShardID, func(kv.Reader)) error
	Bootstrap(context.Context, map[machine.ShardID][]uint64) error
	SetReplicas(context.Context, machine.ShardID, []uint64) error
	TransferLeader(machine.ShardID, uint64) error
	GetLeader(machine.ShardID) uint64
	GetStatus() []GroupStatus
}

func Open(Config) (*Host, error) { return nil, errors.ErrUnsupported }
