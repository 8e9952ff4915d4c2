// Package state assembles the gateway's state machines. Imports go one way: bucketsync uses namespace,
// which uses locks, and the first two use keytable.
package state

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// Register adds the operations of every package below this one to registry.
func Register(registry *statemachine.Registry) {
	namespace.Register(registry)
	bucketsync.Register(registry)
}
