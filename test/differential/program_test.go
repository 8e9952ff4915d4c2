package differential

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var paths = []string{"a", "b", "d/c"}

// program starts with the unrelated processes t0 and t1. With two hosts, each has its own.
type program struct {
	hostCount int
	cellBytes int
	// isIdentical means that no result may differ from that of the local file system.
	isIdentical bool
	// isUnrestricted admits calls with several permitted results. Only checkInvariants can judge those.
	isUnrestricted bool
	// sharesOpens means that each result must equal that of the local file system, without a prediction.
	sharesOpens bool
	operations  []operation
}

// step is an operation and the model's predictions of its result.
type step struct {
	operation
	host int
	prediction
	// openDescriptors lists those of all processes before the operation.
	openDescriptors []int
}

// predictSteps runs p on the model, closes every descriptor and reads every file. It returns nil
// unless each call is valid and has exactly one permitted result.
func (p program) predictSteps() (steps []step) {
	state := newModel(p.hostCount)
	isRejected := func() bool { return state.isInvalid || state.isUnspecified && !p.isUnrestricted }
	addSteps := func(operations ...operation) {
		for _, next := range operations {
			if state.isInvalid = state.isInvalid || !state.isValid(next); isRejected() {
				return
			}
			host := state.threads[next.Thread].host
			var openDescriptors []int
			for _, owner := range state.threads {
				openDescriptors = slices.AppendSeq(openDescriptors, maps.Keys(owner.descriptors))
			}
			predicted := state.applyOperation(next)
			next.Blocks = predicted.local == "" && (next.Blocks || p.hostCount > 1)
			steps = append(steps, step{next, host, predicted, openDescriptors})
			state.rejectIf(p.isIdentical && predicted.mount != predicted.local)
		}
	}
	addSteps(p.operations...)
	for _, thread := range slices.Backward(slices.Sorted(maps.Keys(state.threads))) {
		for _, descriptor := range slices.Sorted(maps.Keys(state.threads[thread].descriptors)) {
			addSteps(operation{Call: "close", Thread: thread, Descriptor: descriptor})
		}
	}
	for thread := range p.hostCount {
		for _, path := range slices.Sorted(maps.Keys(state.files)) {
			addSteps(wrapInOpen(operation{Call: "read", Thread: thread, Path: path})...)
		}
		addSteps(operation{Call: "list", Thread: thread}, operation{Call: "list-copies", Thread: thread})
	}
	if isRejected() {
		return nil
	}
	return steps
}

// wrapInOpen gives access a descriptor of its own.
func wrapInOpen(access operation) []operation {
	access.Descriptor = access.NewID
	opening, closing := access, access
	opening.Call, closing.Call = "open", "close"
	return []operation{opening, access, closing}
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// generateProgram draws from a random subset of the calls and paths, so that rare combinations occur.
func generateProgram(seed uint64, isUnrestricted bool, excludedCalls ...string) program {
	return generateProgramWith(seed, isUnrestricted, nil, excludedCalls)
}

func generateProgramWith(seed uint64, isUnrestricted bool, addedCalls, excludedCalls []string) program {
	random := rand.New(rand.NewPCG(seed, 0))
	result := program{hostCount: pickOne(random, 1, 1, 2), cellBytes: pickOne(random, 1, 1, 1000, 4096, 50000)}
	result.isIdentical, result.isUnrestricted = seed%2 == 0, isUnrestricted
	calls := strings.Fields("open open open close close read read read write write write write read-file write-file")
	for _, group := range []string{
		"fork exit", "fork kill", "thread", "dup", "reopen", "load store", "ftruncate", "truncate", "fsync fsync",
		"fstat lseek stat",
		"flock flock flock", "setlk setlk setlk getlk", "ofd-setlk ofd-setlk", "rename list", "unlink",
	} {
		if random.IntN(2) == 0 {
			calls = append(calls, strings.Fields(group)...)
		}
	}
	calls = slices.DeleteFunc(calls, func(call string) bool { return slices.Contains(excludedCalls, call) })
	calls = append(calls, addedCalls...)
	usedPaths := paths[:1+random.IntN(len(paths))]
	for id := 2; id < 120; id++ {
		state := newModel(result.hostCount)
		for _, earlier := range result.operations {
			state.applyOperation(earlier)
		}
		extended := result
		extended.operations = slices.Concat(result.operations,
			drawOperations(random, state, pickOne(random, calls...), usedPaths, id))
		if extended.predictSteps() != nil {
			result = extended
		}
	}
	return result
}

// generateSharedProgram returns a program for one mount with shared opens. Only a kill may have another effect there
// than on the local file system, so each process exits instead.
func generateSharedProgram(seed uint64) program {
	result := generateProgram(seed, true)
	result.hostCount, result.sharesOpens = 1, true
	for index := range result.operations {
		if next := &result.operations[index]; next.Call == "kill" {
			next.Call = "exit"
		}
	}
	return result
}

// A call that the model rejects is judged only by the invariants, so each new rejection weakens the comparison.
func TestModelDecidesMostCalls(t *testing.T) {
	const maxRejectedPercent = 8
	var validCount, rejectedCount int
	for seed := range uint64(60) {
		generated, accepted := generateProgram(seed, true), program{}
		accepted.hostCount = generated.hostCount
		for _, next := range generated.operations {
			extended := accepted
			extended.operations, extended.isUnrestricted = append(slices.Clone(accepted.operations), next), true
			if extended.predictSteps() == nil {
				continue
			}
			validCount++
			extended.isUnrestricted = false
			if extended.predictSteps() == nil {
				rejectedCount++
			} else {
				accepted = extended
			}
		}
	}
	require.LessOrEqual(t, 100*rejectedCount, maxRejectedPercent*validCount,
		"the model rejects %d of %d valid calls", rejectedCount, validCount)
}

func drawOperations(random *rand.Rand, state *model, call string, usedPaths []string, id int) []operation {
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	drawn := operation{
		Call: call, Thread: pickOne(random, slices.Sorted(maps.Keys(state.threads))...), NewID: id,
		Path: pickOne(random, usedPaths...), Offset: random.IntN(6), Length: pickOne(random, 0, 0, 1, 2, 5),
	}
	if _, exists := state.threads[state.thread]; exists && random.IntN(2) == 0 {
		drawn.Thread = state.thread
	}
	descriptors := slices.Sorted(maps.Keys(state.threads[drawn.Thread].descriptors))
	if len(descriptors) > 0 {
		drawn.Descriptor = pickOne(random, descriptors...)
	}
	letter := string(letters[id%len(letters)])
	switch call {
	case "fork", "thread":
		if len(state.threads) >= 6 {
			return nil
		}
	case "open", "dup", "reopen", "map":
		if len(descriptors) >= 4 {
			return nil
		}
		if drawn.Flags = pickOne[openFlags](random, unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR,
			unix.O_RDWR); drawn.Flags != unix.O_RDONLY {
			drawn.Flags |= openFlags(pickOne(random, 0, 0, 0, unix.O_TRUNC) | pickOne(random, 0, 0, 0, 0,
				unix.O_APPEND) | pickOne(random, 0, 0, 0, 0, 0, 0, unix.O_SYNC))
		}
		drawn.Flags |= pickOne[openFlags](random, 0, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT,
			unix.O_CREAT|unix.O_EXCL)
	case "write", "store", "mapped-store":
		drawn.Data = strings.Repeat(letter, pickOne(random, 1, 1, 2, 3))
	case "flock", "setlk", "ofd-setlk", "getlk":
		drawn.Mode, drawn.Blocks = pickOne(random, unlocked, shared, exclusive), random.IntN(2) == 0
		if call == "flock" || random.IntN(3) == 0 {
			drawn.Offset, drawn.Length = 0, 0
		}
	case "rename":
		drawn.NewPath = pickOne(random, paths...)
	case "read-file":
		drawn.Call = "read"
		return wrapInOpen(drawn)
	case "write-file":
		drawn.Call, drawn.Flags, drawn.Offset, drawn.Data = "write", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC, 0,
			strings.Repeat(letter, 1+random.IntN(8))
		return wrapInOpen(drawn)
	}
	return []operation{drawn}
}

// shrinkProgram removes operations from failing for as long as isFailing holds.
func shrinkProgram(failing program, isFailing func(program) bool) program {
	for previousCount := 0; previousCount != len(failing.operations); {
		previousCount = len(failing.operations)
		for _, length := range []int{32, 8, 3, 2, 1} {
			for end := len(failing.operations); end >= length; end = min(end-max(1, length/2), len(failing.operations)) {
				candidate := failing
				candidate.operations = slices.Concat(failing.operations[:end-length], failing.operations[end:])
				if candidate.predictSteps() != nil && isFailing(candidate) {
					failing = candidate
				}
			}
		}
	}
	return failing
}
