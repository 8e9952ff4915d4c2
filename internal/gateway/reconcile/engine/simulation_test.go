package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
)

var (
	firstSeed      = flag.Uint64("first-seed", 0, "first seed of TestRandomSchedulesKeepPromises")
	seedCount      = flag.Uint64("seed-count", 5000, "number of seeds of TestRandomSchedulesKeepPromises")
	programLength  = flag.Int("program-length", 2, "user operations in each program of TestAllSchedulesKeepPromises")
	deviationLimit = flag.Int("deviation-limit", 1,
		"faults and preemptions in each schedule of TestAllSchedulesKeepPromises")
)

// regressionSeeds have failed in deeper searches. Each random simulation runs them after its range of seeds.
var regressionSeeds = []uint64{
	11084, 36191, 57598, 204697, 396695, 410607, 413106, 488478, 513622, 807271, 820442, 857163, 959503, 1110385,
	1130088, 1210698, 1243240, 1254246, 1335350, 1377927, 1656054, 1658906, 2006183, 3218498,
}

// regressionScheduleCount is the number of runs of each of those programs, half of them with trustsEvents. A change of
// the engine's requests changes what a seed's schedule does.
const regressionScheduleCount = 40

var defaultRaceWindow = engine.RaceWindow{Fixed: 2 * time.Second, PerMiB: time.Second}

// scenario is the input of one simulation, other than its schedule.
type scenario struct {
	setup, program []operation
	usersFirst     bool
	// lateWritePercent is the share of bucket writes that a random schedule makes late, beside its other faults.
	lateWritePercent int
	// secretPrefix, if not empty, has the objects of the setup that no new cluster may expose.
	secretPrefix string
	// expectsMarks means that program changes no permissions on the file side.
	expectsMarks bool
	// expectsDefaultOwner means that program creates no key.
	expectsDefaultOwner bool
	// checkResult, if not nil, examines the mount after its convergence.
	checkResult func(w *world, tree map[string]string)
	settings
}

// checkScenario returns an error with a trace if s violates a promise. Each chooser of newChooser
// must make the same decisions.
func checkScenario(s scenario, newChooser func() chooser) error {
	for _, isTracing := range []bool{false, true} {
		w := newWorld(s.settings)
		w.bucket.uploadKeys = listUploadKeys(s.program)
		w.runSetup(s.setup...)
		w.chooser, w.usersFirst, w.isTracing = newChooser(), s.usersFirst, isTracing
		if w.failureEndTime = w.now + failureDuration; s.secretPrefix != "" {
			w.permissions.protectPrefix(s.secretPrefix)
		}
		w.runUntilIdle(s.program...)
		w.checkConvergence()
		if s.hasPermissions && w.violation == nil {
			w.permissions.checkDirectories(s.expectsMarks)
		}
		if s.checkResult != nil && w.violation == nil {
			s.checkResult(w, w.readMount())
		}
		if s.expectsDefaultOwner && w.violation == nil {
			w.permissions.checkOwners()
		}
		if w.violation == nil && !isTracing {
			break
		} else if isTracing {
			return fmt.Errorf("%s\nsetup %q, program %q: %w", strings.Join(w.trace[:min(len(w.trace), 600)], "\n"), s.setup,
				s.program, w.violation)
		}
	}
	return nil
}

type randomChooser struct {
	*rand.Rand
	preemptionPercent, faultPercent, remainingFaultCount, lateWritePercent int
}

func (c *randomChooser) chooseAction(count int) int {
	// Most preemptions would apply a late write before the gateway has stopped waiting for it.
	if c.IntN(100) >= c.preemptionPercent || c.lateWritePercent > 0 && c.IntN(8) > 0 {
		return 0
	}
	return c.IntN(count)
}

func (c *randomChooser) chooseFault(count int, isFrequent bool) int {
	if count == writeFaultCount && c.lateWritePercent > 0 && c.IntN(100) < c.lateWritePercent {
		return lateWriteFault
	}
	if c.remainingFaultCount == 0 || c.IntN(100) >= c.faultPercent || isFrequent && c.IntN(10) > 0 {
		return 0
	}
	c.remainingFaultCount--
	return 1 + c.IntN(count-1)
}

func generateScenario(random *rand.Rand, extraVerbs string) scenario {
	pickOne := func(options []string) string { return options[random.IntN(len(options))] }
	paths := strings.Fields(pickOne([]string{
		"a", "a b", "a d/a e/a", "d e d/a e/a", "d e d/s e/s d/s/a e/s/a d/a", "d d/a d/a/b d/a%s3object e d/%s3object",
	}))
	verbs := strings.Fields(pickOne([]string{
		"", "rename rename", "REPEAT MULTIPART COPY", "rename rename REPEAT MULTIPART COPY",
	}) +
		" save save remove PUT PUT DELETE chmod " + pickOne([]string{"", "mkdir list import stat"}) + " " + extraVerbs)
	pickPath := func(isKey bool) string {
		path := pickOne(paths)
		if isKey {
			if path = strings.TrimSuffix(path, "%s3object"); random.IntN(8) == 0 {
				path += "/"
			}
		}
		return path
	}
	s := scenario{usersFirst: random.IntN(4) > 0, settings: settings{trustsEvents: random.IntN(5) == 0}}
	for range random.IntN(5) {
		s.setup = append(s.setup, operation(pickOne([]string{"PUT ", "PUT ", "PUT d/"})+pickPath(true)))
	}
	s.setup = slices.Insert(s.setup, random.IntN(len(s.setup)+1),
		operation(pickOne([]string{"stat .", "list .", "import ."})))
	for range 2 + random.IntN(9) {
		next := operation(pickOne(verbs))
		isKey := next.isObjectSide()
		if next == "rename" || next == "COPY" || next == "link" {
			next += operation(" " + pickPath(isKey))
		}
		s.program = append(s.program, next+operation(" "+pickPath(isKey)))
	}
	return s
}

func TestRandomSchedulesKeepPromises(t *testing.T) {
	checkRandomSchedules(t, func(random *rand.Rand) scenario { return generateScenario(random, "") })
}

func TestRandomSchedulesWithLocksAndReclamationKeepPromises(t *testing.T) {
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		s := generateScenario(random, "lock lock commit reclaim reclaim rename")
		s.raceWindow = defaultRaceWindow
		return s
	})
}

func TestRandomSchedulesWithClockStepsKeepTheRaceRule(t *testing.T) {
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		s := generateScenario(random, "wait elect STEP COPY rename")
		s.usersFirst, s.raceWindow = false, defaultRaceWindow
		return s
	})
}

func TestRandomSchedulesWithLateWritesKeepPromises(t *testing.T) {
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		s := generateScenario(random, "")
		s.usersFirst, s.lateWritePercent = false, 40
		return s
	})
}

func TestRandomSchedulesWithEditsOfObjectsKeepPromises(t *testing.T) {
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		s := generateScenario(random, "EDIT EDIT EDIT wait")
		s.raceWindow, s.lateWritePercent = defaultRaceWindow, 20*random.IntN(2)
		return s
	})
}

func TestRandomSchedulesWithHardLinksKeepPromises(t *testing.T) {
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		s := generateScenario(random, "link link link rename")
		s.raceWindow = defaultRaceWindow
		return s
	})
}

func TestRandomSchedulesWithMultipartExportsKeepPromises(t *testing.T) {
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		s := generateScenario(random, "wait")
		s.raceWindow, s.exportsInParts = defaultRaceWindow, true
		return s
	})
}

func checkRandomSchedules(t *testing.T, generate func(*rand.Rand) scenario) {
	checkSeeds(t, generate)
	t.Run("forgetsVersions", func(t *testing.T) {
		checkSeeds(t, func(random *rand.Rand) scenario {
			s := generate(random)
			s.forgetsVersions = true
			return s
		})
	})
}

func checkSeeds(t *testing.T, generate func(*rand.Rand) scenario) {
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount && ctx.Err() == nil; seed++ {
		group.Go(func() error { return checkSeed(seed, 0, generate) })
	}
	for _, seed := range regressionSeeds {
		for schedule := range uint64(regressionScheduleCount) {
			group.Go(func() error {
				return checkSeed(seed, schedule/2, func(random *rand.Rand) scenario {
					s := generate(random)
					s.trustsEvents = schedule%2 == 1
					return s
				})
			})
		}
	}
	require.NoError(t, group.Wait())
}

func checkSeed(seed, schedule uint64, generate func(*rand.Rand) scenario) error {
	s := generate(rand.New(rand.NewPCG(seed, 0)))
	err := checkScenario(s, func() chooser {
		random := rand.New(rand.NewPCG(seed, 1+schedule))
		return &randomChooser{random, 5 + random.IntN(90), random.IntN(30), random.IntN(5), s.lateWritePercent}
	})
	if err != nil {
		return fmt.Errorf("%w (-first-seed %d, schedule %d)", err, seed, schedule)
	}
	return nil
}

// See journal/bugs/repeated-export-at-failover.md. A change of the engine's requests can move the bug to another seed.
func TestKnownBugRepeatedExportMakesASaveAConflictCopy(t *testing.T) {
	err := checkSeed(1723011, 0, func(random *rand.Rand) scenario {
		s := generateScenario(random, "")
		s.trustsEvents = false
		return s
	})
	require.ErrorContains(t, err, "was replaced, but the mount has", "the known bug did not show")
}

// deviation is a decision other than the default.
type deviation struct{ position, choice int }

// scriptedChooser makes the default decision except at its deviations, and records each number of options.
type scriptedChooser struct {
	deviations   []deviation
	optionCounts []int
}

func (c *scriptedChooser) chooseFault(count int, _ bool) int { return c.chooseAction(count) }

func (c *scriptedChooser) chooseAction(count int) (choice int) {
	if len(c.deviations) > 0 && c.deviations[0].position == len(c.optionCounts) {
		choice, c.deviations = c.deviations[0].choice, c.deviations[1:]
	}
	c.optionCounts = append(c.optionCounts, count)
	return choice
}

// exploreSchedules checks the schedule with deviations, and every extension of it up to deviationLimit.
func exploreSchedules(s scenario, deviations []deviation, scheduleCount *atomic.Int64) error {
	var script *scriptedChooser
	scheduleCount.Add(1)
	err := checkScenario(s, func() chooser {
		script = &scriptedChooser{deviations: deviations}
		return script
	})
	if len(deviations) == *deviationLimit {
		return err
	}
	for position, count := range script.optionCounts {
		if len(deviations) == 0 || position > deviations[len(deviations)-1].position {
			for choice := 1; choice < count && err == nil; choice++ {
				err = exploreSchedules(s, append(slices.Clip(deviations), deviation{position, choice}), scheduleCount)
			}
		}
	}
	return err
}

func TestAllSchedulesKeepPromises(t *testing.T) {
	checkAllSchedules(t, func(program []operation) scenario {
		return scenario{setup: parseProgram("list .; PUT d/a; PUT b"), program: program}
	})
}

func TestAllSchedulesUnderLockKeepPromises(t *testing.T) {
	checkAllSchedules(t, func(program []operation) scenario {
		return scenario{
			setup:    parseProgram("list .; PUT d/a; PUT b; lock d/a"),
			program:  slices.Concat(program, parseProgram("lock d/a; commit .")),
			settings: settings{raceWindow: defaultRaceWindow},
		}
	})
}

// The next reclamation deletes the tombstone of d/a and the forwarding record of the locked file.
func TestAllSchedulesDuringReclamationKeepPromises(t *testing.T) {
	checkAllSchedules(t, func(program []operation) scenario {
		return scenario{
			setup:   parseProgram("list .; PUT d/a; lock d/a; rename d/a b; reclaim .; reclaim ."),
			program: slices.Concat(program, parseProgram("reclaim .; commit .")),
		}
	})
}

func checkAllSchedules(t *testing.T, makeScenario func(program []operation) scenario) {
	operations := []operation{
		"save d/a", "remove d/a", "rename d/a b", "rename b d/a", "rename d e", "rename e d", "PUT d/a", "DELETE d/a",
		"REPEAT d/a", "MULTIPART d/a",
	}
	programs := [][]operation{nil}
	for range *programLength {
		var longer [][]operation
		for _, program := range programs {
			for _, next := range operations {
				longer = append(longer, append(slices.Clip(program), next))
			}
		}
		programs = longer
	}
	var scheduleCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, program := range programs {
		for _, usersFirst := range []bool{false, true} {
			for _, forgetsVersions := range []bool{false, true} {
				group.Go(func() error {
					s := makeScenario(program)
					s.usersFirst, s.forgetsVersions = usersFirst, forgetsVersions
					return exploreSchedules(s, nil, &scheduleCount)
				})
			}
		}
	}
	require.NoError(t, group.Wait())
	t.Logf("%d programs, %d schedules", len(programs), scheduleCount.Load())
}
