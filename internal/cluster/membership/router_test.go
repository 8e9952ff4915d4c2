package membership

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

var identifyLeader = rpc.NewMethod[wire.Empty, Member](1, "test.identify_leader")

// mockCluster is three servers that know the topology and the leader.
type mockCluster struct {
	router      *Router
	leader      atomic.Uint64
	stopServers map[NodeID]func()
	muxes       []*rpc.Mux
}

func startMockCluster(t *testing.T) *mockCluster {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	issueCredentials := func(role pki.Role, id NodeID) *pki.Credentials {
		directory := t.TempDir()
		require.NoError(t, authority.IssueDirectory(pki.Identity{Role: role, Name: "test", NodeID: id}, directory))
		credentials, err := pki.LoadCredentials(directory)
		require.NoError(t, err)
		return credentials
	}
	c, topology := &mockCluster{stopServers: map[NodeID]func(){}}, newLayout("", "", "")
	topology.Version = 2
	for index := range topology.Members {
		member := &topology.Members[index]
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		member.Address = listener.Addr().String()
		server := &rpc.Server{TLS: issueCredentials(pki.RoleNode, member.ID).ServerConfig(), Mux: rpc.NewMux()}
		c.muxes = append(c.muxes, server.Mux)
		rpc.Handle(server.Mux, FetchTopology, pki.RoleAdmin,
			func(context.Context, *rpc.Conn, *TopologyRequest) (*Topology, error) { return topology, nil })
		rpc.Handle(server.Mux, identifyLeader, pki.RoleAdmin, func(context.Context, *rpc.Conn, *wire.Empty) (*Member, error) {
			if leader := c.leader.Load(); leader != member.ID {
				return nil, &status.Error{Code: status.NotLeader, Detail: leader}
			}
			return member, nil
		})
		ctx, cancel := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		serving.Go(func() { server.Serve(ctx, listener) })
		c.stopServers[member.ID] = func() { cancel(); serving.Wait() }
		t.Cleanup(c.stopServers[member.ID])
	}
	c.router = NewRouter([]string{topology.Members[0].Address}, issueCredentials(pki.RoleAdmin, 0), nil)
	t.Cleanup(c.router.Close)
	require.NoError(t, c.router.Connect(t.Context()))
	return c
}

func TestRouterFollowsHintsAndSkipsStoppedNodes(t *testing.T) {
	c := startMockCluster(t)
	for _, leader := range []NodeID{3, 1, 2} {
		c.leader.Store(leader)
		member, err := CallShard(t.Context(), c.router, 1, identifyLeader, &wire.Empty{})
		require.NoError(t, err)
		require.Equal(t, leader, member.ID)
		require.Equal(t, leader, c.router.GetLeader(1))
		c.stopServers[leader]()
	}
}

func TestCallWithoutALeaderEndsWithItsContext(t *testing.T) {
	c := startMockCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := CallShard(ctx, c.router, 1, identifyLeader, &wire.Empty{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Equal(t, status.Unavailable, status.GetCode(err))
	_, err = CallShard(t.Context(), c.router, 2, identifyLeader, &wire.Empty{})
	require.Equal(t, status.InvalidArgument, status.GetCode(err))
}

func TestRouterAdoptsOnlyNewerTopologiesAndChecksNodeIDs(t *testing.T) {
	router := startMockCluster(t).router
	reassigned := router.Topology().Clone()
	reassigned.GetMember(2).Address = reassigned.GetMember(1).Address
	router.OfferTopology(reassigned)
	require.NotSame(t, reassigned, router.Topology())

	reassigned.Version++
	router.OfferTopology(reassigned)
	_, err := router.GetConn(t.Context(), 2)
	require.ErrorContains(t, err, "is node 1, expected node 2")
}
