package shard

import (
	"sync"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// TermRegistry holds the state that a service keeps for each term in which its node leads a shard.
// The zero value is empty.
type TermRegistry[State any] struct{ states sync.Map }

// AddTerm publishes the state of leader's term until remove is called.
func (r *TermRegistry[State]) AddTerm(leader *Leader, state *State) (remove func()) {
	r.states.Store(leader, state)
	return func() { r.states.Delete(leader) }
}

// GetTerm returns the state of a shard that node leads. Otherwise a router retries after its error,
// unless the shard does not exist.
func (r *TermRegistry[State]) GetTerm(node *Node, shard statemachine.ShardID) (*State, error) {
	leader, err := node.GetLeader(shard)
	if err != nil {
		return nil, err
	}
	if state, exists := r.states.Load(leader); exists {
		return state.(*State), nil
	}
	return nil, status.Errorf(status.Overloaded, "the leader of shard %d is starting", shard)
}

// ListTerms returns the published states of the shards that node leads, in shard order.
func (r *TermRegistry[State]) ListTerms(node *Node) (states []*State) {
	for _, leader := range node.ListLeaders() {
		if state, exists := r.states.Load(leader); exists {
			states = append(states, state.(*State))
		}
	}
	return states
}
