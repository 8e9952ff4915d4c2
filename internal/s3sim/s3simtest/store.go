// Package s3simtest starts an in-process simulated store for tests.
package s3simtest

import (
	"cmp"
	"context"
	"net"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sqs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/shard/shardtest"
	"duplexfs.dev/duplexfs/internal/s3sim"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

// The settings of every test store.
const (
	Region = "us-east-1"
	Bucket = "test-bucket"
	Queue  = "test-queue"
)

// Options describes a store.
type Options struct {
	// NodeCount defaults to 1.
	NodeCount int
	BaseLayer simdata.Layer
}

// Store is a running store. It stops when its test ends.
type Store struct {
	// Clients is connected to node 1.
	Clients
	Root    control.Credentials
	Cluster *shardtest.Cluster

	listeners map[membership.NodeID]net.Listener
}

// Clients holds clients for one node. They do not retry.
type Clients struct {
	Endpoint, QueueURL string

	S3    *s3.Client
	SQS   *sqs.Client
	Admin *control.Client
}

// Start returns a store that is ready. Each start of a node gets a new port.
func Start(t testing.TB, options Options) *Store {
	t.Helper()
	store := &Store{Root: control.GenerateCredentials(), listeners: map[membership.NodeID]net.Listener{}}
	config := s3sim.Config{
		Region: Region, Bucket: Bucket, Queue: Queue, Profile: "local", BaseLayer: options.BaseLayer, Root: store.Root,
	}
	require.NoError(t, config.Validate())
	store.Cluster = shardtest.Start(t, shardtest.Options{
		NodeCount: cmp.Or(options.NodeCount, 1),
		Register:  s3sim.Register,
		Setup: func(node *shard.Node) func(context.Context) {
			server, err := s3sim.NewServer(node, config)
			require.NoError(t, err)
			listener, err := s3sim.Listen(t.Context(), "127.0.0.1:0")
			require.NoError(t, err)
			store.listeners[node.ID()] = listener
			return func(ctx context.Context) { assert.NoError(t, server.Serve(ctx, listener)) }
		},
	})
	store.Clients = store.NewClients(1, store.Root)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.NoError(collect, store.Admin.CheckReady(t.Context()))
	}, 90*time.Second, 20*time.Millisecond)
	return store
}

// NewClients returns clients that call node with keys.
func (s *Store) NewClients(node membership.NodeID, keys control.Credentials) Clients {
	endpoint := "http://" + s.listeners[node].Addr().String()
	config := aws.Config{
		Region:       Region,
		BaseEndpoint: &endpoint,
		Credentials:  credentials.NewStaticCredentialsProvider(keys.AccessKey, keys.SecretKey, ""),
		Retryer:      func() aws.Retryer { return aws.NopRetryer{} },
	}
	return Clients{
		Endpoint: endpoint,
		QueueURL: endpoint + "/000000000000/" + Queue,
		S3:       s3.NewFromConfig(config, func(options *s3.Options) { options.UsePathStyle = true }),
		SQS:      sqs.NewFromConfig(config),
		Admin:    &control.Client{Endpoint: endpoint, Region: Region, Root: keys},
	}
}
