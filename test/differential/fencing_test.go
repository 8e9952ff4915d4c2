package differential

import (
	"maps"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// anyResult is the expected result of a call for which the rules permit several.
const anyResult = "*"

// All programs run up to a state with unsaved writes, and then share one expiry of their host's lease.
func TestFencedProgramsLoseExactlyTheirUnsavedWrites(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: []string{"--lease=20s"}})
	f.Hosts[0].MustWriteFile("lock", "")
	require.NoError(t, f.Hosts[0].OpenFile("lock", os.O_RDONLY).Lock(e2e.ExclusiveFlock))
	var prefixes, programs sync.WaitGroup
	fenced := make(chan struct{})
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/variantSeedRatio, 1); seed++ {
		generated := generateProgram(2*seed+1, false)
		steps := listFencedSteps(generated)
		if steps == nil {
			continue
		}
		directory, err := os.MkdirTemp(f.Hosts[0].Directory, "")
		require.NoError(t, err)
		executor := startRunner(t)
		prefixes.Add(1)
		finishPrefix := sync.OnceFunc(prefixes.Done)
		executor.awaitFence = func() {
			finishPrefix()
			<-fenced
		}
		programs.Go(func() {
			defer finishPrefix()
			results := executor.runSteps(steps, nil, generated.cellBytes, []string{directory}, appendTimeout)
			for index, result := range results {
				if expected := steps[index].mount; expected != anyResult && result != expected {
					assert.Fail(t, "wrong result", "seed %d:\n%sexpected %q", seed, formatResults(steps, results[:index+1]),
						expected)
					return
				}
			}
		})
	}
	prefixes.Wait()
	defer programs.Wait()
	defer close(fenced)
	f.ExpireLease(func() {})
}

// listFencedSteps returns the prefix of p with the most handles that have unsaved writes, the fence, and the calls that
// show its effects. It returns nil if no prefix has such a handle.
func listFencedSteps(p program) []step {
	p.hostCount = 1
	var best []step
	for bestCount := 0; len(p.operations) > 0; p.operations = p.operations[:len(p.operations)-1] {
		steps, state := p.predictSteps(), newModel(1)
		if steps == nil {
			continue
		}
		for _, next := range p.operations {
			state.applyOperation(next)
		}
		dirtyCount := 0
		for _, f := range state.files {
			dirtyCount += len(slices.DeleteFunc(slices.Clone(f.handles), func(h *handle) bool { return h.written == 0 }))
		}
		if dirtyCount > bestCount {
			best, bestCount = slices.Concat(steps[:len(p.operations)], state.listStepsAfterFence()), dirtyCount
		}
	}
	return best
}

func (m *model) listStepsAfterFence() (steps []step) {
	addStep := func(expected string, next operation) {
		steps = append(steps, step{operation: next, prediction: prediction{mount: expected}})
	}
	visitDescriptors := func(visit func(thread, descriptor int, h *handle)) {
		isVisited := map[*process]bool{}
		for _, thread := range slices.Sorted(maps.Keys(m.threads)) {
			owner := m.threads[thread]
			for _, descriptor := range slices.Sorted(maps.Keys(owner.descriptors)) {
				if !isVisited[owner] {
					visit(thread, descriptor, owner.descriptors[descriptor])
				}
			}
			isVisited[owner] = true
		}
	}
	addStep("", operation{Call: "fence"})
	visitDescriptors(func(thread, descriptor int, h *handle) {
		hasLostWrites := func(other *handle) bool { return other.written != 0 }
		if h.isWritable() {
			addStep("EIO", operation{Call: "write", Thread: thread, Descriptor: descriptor, Data: "!"})
		}
		if h.isWritable() || h.hasSibling(hasLostWrites) {
			addStep("EIO", operation{Call: "fsync", Thread: thread, Descriptor: descriptor})
		}
	})
	visitDescriptors(func(thread, descriptor int, _ *handle) {
		addStep(anyResult, operation{Call: "close", Thread: thread, Descriptor: descriptor})
	})
	for _, path := range slices.Sorted(maps.Keys(m.files)) {
		// Has a close made the creation or the bare resize durable? Have the appends been published?
		isUndecided := func(h *handle) bool { return h.isResized || h.isInRewrite || h.isAppending }
		if f := m.files[path]; len(f.revisions) > 1 && !slices.ContainsFunc(f.handles, func(h *handle) bool {
			return isUndecided(h) && h.written == 0
		}) {
			reading := wrapInOpen(operation{Call: "read", Path: path})
			addStep("", reading[0])
			addStep(f.getNewestContent(), reading[1])
			addStep("", reading[2])
		}
	}
	return steps
}
