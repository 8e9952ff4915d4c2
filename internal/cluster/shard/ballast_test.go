package shard_test

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/shard/shardtest"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// With one processor, the waiter for the node's opening runs before the tasks that the node starts after it.
func TestNodeHasItsBallastBeforeItAnswers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	result := make(chan error, 1)
	shardtest.Start(t, shardtest.Options{
		NodeCount: 1, ShardCount: 1, Register: func(*statemachine.Registry) {},
		Setup: func(node *shard.Node) func(context.Context) {
			return func(context.Context) {
				node.AwaitOpening()
				_, err := os.Stat(filepath.Join(node.Config().DataDirectory, "ballast"))
				result <- err
			}
		},
	})
	require.NoError(t, <-result)
}
