// Package shardtest starts clusters of in-process nodes for tests, with real TLS, sockets and disks.
package shardtest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

const (
	waitTimeout  = 90 * time.Second
	pollInterval = 20 * time.Millisecond
)

// Options describes a cluster.
type Options struct {
	// NodeCount defaults to 3, ShardCount to 4 and ReplicaCount to the product's default.
	NodeCount, ShardCount, ReplicaCount int
	// Register adds state machines to the registry of each node.
	Register func(*statemachine.Registry)
	// Configure can change the configuration of each node.
	Configure func(*shard.Config)
	// Setup runs at each start of a node, before Node.Run. The function that it returns may be nil;
	// otherwise it runs beside the node until ctx ends.
	Setup func(*shard.Node) (run func(ctx context.Context))
}

// Cluster is a set of nodes with ids from 1. It stops when its test ends.
type Cluster struct {
	Authority *pki.Authority

	t         testing.TB
	options   Options
	directory string
	peers     []string

	mutex     sync.Mutex
	addresses []string
	running   map[membership.NodeID]*runningNode
}

type runningNode struct {
	node   *shard.Node
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	err    error
}

// Start returns a cluster in which every node is ready.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	c := &Cluster{
		Authority: authority, t: t, options: options, directory: t.TempDir(), running: map[membership.NodeID]*runningNode{},
	}
	for range cmp.Or(options.NodeCount, 3) {
		id := c.allocateNode()
		c.peers = append(c.peers, fmt.Sprintf("%d=%s", id, c.addresses[id-1]))
	}
	t.Cleanup(c.StopAll)
	for index := range c.peers {
		c.StartNode(membership.NodeID(index + 1))
	}
	c.WaitUntilReady()
	return c
}

// GetNodeName returns the certificate name of node id, as rpc.Partition uses it.
func GetNodeName(id membership.NodeID) string { return fmt.Sprintf("node-%d", id) }

// allocateNode reserves a port with a socket that is bound but does not listen, so that the port
// stays free for the node across restarts.
func (c *Cluster) allocateNode() membership.NodeID {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { unix.Close(descriptor) })
	require.NoError(c.t, unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	require.NoError(c.t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	address, err := unix.Getsockname(descriptor)
	require.NoError(c.t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addresses = append(c.addresses, fmt.Sprintf("127.0.0.1:%d", address.(*unix.SockaddrInet4).Port))
	id := membership.NodeID(len(c.addresses))
	require.NoError(c.t,
		c.Authority.IssueDirectory(pki.Identity{Role: pki.RoleNode, Name: GetNodeName(id), NodeID: id}, c.getPath(id, "tls")))
	return id
}

func (c *Cluster) getPath(id membership.NodeID, name string) string {
	return filepath.Join(c.directory, GetNodeName(id), name)
}

// Addresses returns the address of each node, running or not, in order of id.
func (c *Cluster) Addresses() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.addresses)
}

// AddNode starts a node with the next id, which joins the cluster.
func (c *Cluster) AddNode() *shard.Node { return c.StartNode(c.allocateNode()) }

// StartNode starts the stopped node id on its data directory, without waiting for it to be ready.
func (c *Cluster) StartNode(id membership.NodeID) *shard.Node {
	c.t.Helper()
	config := shard.Config{
		DataDirectory: c.getPath(id, "data"),
		TLSDirectory:  c.getPath(id, "tls"),
		Listen:        c.Addresses()[id-1],
		Peers:         c.peers,
		ShardCount:    cmp.Or(c.options.ShardCount, 4),
		ReplicaCount:  cmp.Or(c.options.ReplicaCount, shard.DefaultReplicaCount),
		RepairDelay:   time.Minute,
		CacheBytes:    16 << 20,
		Registry:      statemachine.NewRegistry(),
	}
	if c.options.Register != nil {
		c.options.Register(config.Registry)
	}
	if c.options.Configure != nil {
		c.options.Configure(&config)
	}
	node, err := shard.NewNode(c.t.Context(), config)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	running := &runningNode{node: node, cancel: cancel}
	if c.options.Setup != nil {
		if run := c.options.Setup(node); run != nil {
			running.tasks.Go(func() { run(ctx) })
		}
	}
	running.tasks.Go(func() { running.err = node.Run(ctx) })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.running[id] = running
	return node
}

// StopNode shuts node id down gracefully.
func (c *Cluster) StopNode(id membership.NodeID) {
	c.mutex.Lock()
	running := c.running[id]
	delete(c.running, id)
	c.mutex.Unlock()
	running.cancel()
	running.tasks.Wait()
	if !errors.Is(running.err, shard.ErrRemoved) {
		assert.NoError(c.t, running.err)
	}
	assert.NoError(c.t, running.node.Close())
}

// StopAll stops every running node.
func (c *Cluster) StopAll() {
	var group sync.WaitGroup
	for _, node := range c.Nodes() {
		group.Go(func() { c.StopNode(node.ID()) })
	}
	group.Wait()
}

// WipeNode deletes the data of the stopped node id.
func (c *Cluster) WipeNode(id membership.NodeID) {
	require.NoError(c.t, os.RemoveAll(c.getPath(id, "data")))
}

// IsolateNode drops all traffic between node id and the other nodes, until HealNode or a restart.
// Followed by StopNode, it looks like a crash to the others.
func (c *Cluster) IsolateNode(id membership.NodeID) {
	var names []string
	for index := range c.Addresses() {
		names = append(names, GetNodeName(membership.NodeID(index+1)))
	}
	c.Node(id).Mux().SetPartition(rpc.Partition{DropTo: names, DropFrom: names})
}

// HealNode ends IsolateNode.
func (c *Cluster) HealNode(id membership.NodeID) { c.Node(id).Mux().SetPartition(rpc.Partition{}) }

// Node returns the running node id.
func (c *Cluster) Node(id membership.NodeID) *shard.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.running[id].node
}

// Nodes returns the running nodes in order of id.
func (c *Cluster) Nodes() []*shard.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var nodes []*shard.Node
	for _, id := range slices.Sorted(maps.Keys(c.running)) {
		nodes = append(nodes, c.running[id].node)
	}
	return nodes
}

// NewRouter returns a connected router with a new certificate for identity. mux may be nil.
func (c *Cluster) NewRouter(identity pki.Identity, mux *rpc.Mux) *membership.Router {
	c.t.Helper()
	bundle, err := c.Authority.IssueBundle(identity, pki.DefaultValidity)
	require.NoError(c.t, err)
	credentials, err := pki.NewCredentials(bundle)
	require.NoError(c.t, err)
	router := membership.NewRouter(c.Addresses(), credentials, mux)
	c.t.Cleanup(router.Close)
	require.NoError(c.t, router.Connect(c.t.Context()))
	return router
}

// VouchForRunningNodes lets restarted nodes vote while a peer stays down.
func (c *Cluster) VouchForRunningNodes() {
	c.t.Helper()
	client := shard.Client{Router: c.NewRouter(pki.Identity{Role: pki.RoleAdmin, Name: "operator"}, nil)}
	for _, node := range c.Nodes() {
		require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
			require.NoError(collect, client.VouchForNode(c.t.Context(), node.ID()))
		}, waitTimeout, pollInterval)
	}
}

// WaitUntilReady waits until every running node reaches a leader of every shard.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	for _, node := range c.Nodes() {
		require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
			require.NoError(collect, node.CheckReady(c.t.Context()))
		}, waitTimeout, pollInterval, "node %d is not ready", node.ID())
	}
}

// WaitUntilHealthy waits until every running node sees a healthy cluster.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	c.WaitUntilReady()
	for _, node := range slices.Backward(c.Nodes()) { // a new node has the newest topology
		require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
			require.Empty(collect, shard.FetchOverview(c.t.Context(), node.Router()).Problems, "%+v", node.Router().Topology())
		}, waitTimeout, pollInterval, "node %d sees unhealthy shards", node.ID())
	}
}

// WaitForLeader returns the running node that leads id in the highest term, and its Leader.
func (c *Cluster) WaitForLeader(id statemachine.ShardID) (node *shard.Node, leader *shard.Leader) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		for _, candidate := range c.Nodes() {
			if found, err := candidate.GetLeader(id); err == nil && (leader == nil || found.Term > leader.Term) {
				node, leader = candidate, found
			}
		}
		return leader != nil
	}, waitTimeout, pollInterval, "shard %d has no leader", id)
	return node, leader
}
