package shard

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/version"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A command in the log is, big-endian: the cluster version (1 byte), the operation id (2), the shard
// count (2), the proposer's wall clock (8) and boot clock (8), and the encoded request.
const (
	commandHeaderBytes = 21
	commandTimeOffset  = 5
)

// DefectMessage is logged for each element of statemachine.Txn.Defects.
const DefectMessage = "a command was rejected because of a bug"

var defectCount = promauto.NewCounter(prometheus.CounterOpts{
	Name: "duplexfs_command_defects_total",
	Help: "Commands that panicked and were rolled back, and messages between shards that were skipped.",
})

func encodeCommand(id statemachine.OperationID, shardCount int, request wire.Message) []byte {
	command := append(make([]byte, 0, commandHeaderBytes+request.Msgsize()), byte(version.GetActive()))
	command = binary.BigEndian.AppendUint16(command, uint16(id))
	command = binary.BigEndian.AppendUint16(command, uint16(shardCount))
	command = binary.BigEndian.AppendUint64(command, uint64(time.Now().UnixNano()))
	command = binary.BigEndian.AppendUint64(command, 0) // for setCommandUptime
	return wire.Append(command, request)
}

func setCommandUptime(command []byte, uptime time.Duration) {
	binary.BigEndian.PutUint64(command[13:], uint64(uptime))
}

// stateMachine is the replication.StateMachine of a Node.
type stateMachine Node

type applyResult struct {
	txn      *statemachine.Txn
	response wire.Message
	err      error
}

func (m *stateMachine) Apply(state kv.Txn, position replication.Position, command []byte) any {
	result := m.runEncodedCommand(state, position, command)
	for _, defect := range result.txn.Defects {
		defectCount.Inc()
		slog.Error(DefectMessage, "shard", position.Group, "index", position.Index, "error", defect)
	}
	return result
}

func (m *stateMachine) runEncodedCommand(state kv.Txn, position replication.Position, command []byte) *applyResult {
	if command[0] > version.Cluster { // This node was rolled back while the upgrade was being finalized.
		panic(fmt.Sprintf("a command has cluster version %d, and this build has %d", command[0], version.Cluster))
	}
	id := statemachine.OperationID(binary.BigEndian.Uint16(command[1:]))
	result := &applyResult{txn: m.config.Registry.NewTxn(state, statemachine.LogPosition{
		Shard:          position.Group,
		ShardCount:     int(binary.BigEndian.Uint16(command[3:])),
		Term:           position.Term,
		Index:          position.Index,
		Time:           int64(binary.BigEndian.Uint64(command[commandTimeOffset:])),
		Uptime:         int64(binary.BigEndian.Uint64(command[13:])),
		ClusterVersion: int(command[0]),
	})}
	if failpoint.IsDisabled(failpoint.LogTime) {
		result.txn.Time = time.Now().UnixNano()
	}
	leader := m.leaders[position.Group].Load()
	if leader != nil {
		result.txn.SetUsage(leader.usage)
	}
	result.response, result.err = result.txn.Apply(id, command[commandHeaderBytes:])
	return result
}

func (m *stateMachine) Reveal(shard statemachine.ShardID, result any) {
	leader, txn := m.leaders[shard].Load(), result.(*applyResult).txn
	if leader == nil {
		return
	}
	if len(txn.ChangedScopes) > 0 {
		leader.readLeases.recordChanges(txn.ChangedScopes)
	}
	leader.publishEvents(txn.EarlyEvents, false)
}

func (m *stateMachine) Publish(position replication.Position, priority replication.Priority, result any) {
	if leader := m.leaders[position.Group].Load(); leader != nil {
		leader.publishEffects(result.(*applyResult).txn, priority == replication.PriorityUrgent)
	}
}

func (m *stateMachine) SetLeadership(shard statemachine.ShardID, term uint64, isLeader bool) {
	var leader *Leader
	if isLeader {
		leader = startLeader((*Node)(m), shard, term)
	}
	(*Node)(m).replaceLeader(shard, leader)
}

func (n *Node) replaceLeader(shard statemachine.ShardID, leader *Leader) {
	if previous := n.leaders[shard].Swap(leader); previous != nil {
		previous.cancel()
	}
}
