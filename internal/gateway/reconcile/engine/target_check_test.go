package engine_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

func (m mount) checkTarget(target engine.Target) *namespace.TargetCheck {
	if !m.checksNames {
		return nil
	}
	check, _ := m.engine.CheckTarget(background, target) // After an error, an earlier change counts as a race.
	return check
}

// renameEntry has the checks of package mountserver if checksNames is set.
func (m mount) renameEntry(request protocol.RenameRequest) (*protocol.FileReply, error) {
	command := namespace.RenameCommand{Request: request}
	if !m.checksNames {
		return runMutation(m, namespace.Rename, command)
	}
	command.TargetCheck = m.checkTarget(engine.Target{Location: request.Target, Source: &request.Source, MayReplace: true})
	check, err := m.engine.ImportDeletesOfSource(background, request.Source)
	if check != nil && err == nil {
		command.RenameTime = engine.GetFutureWriteTime(m.bucket.GetTime())
	}
	if err != nil { // AwaitRenameTime
		m.advanceClock()
		command.UncheckedTime = m.bucket.GetTime().Truncate(time.Second).UnixNano()
	}
	reply, err := runMutation(m, namespace.Rename, command)
	if err == nil && check != nil {
		_ = m.engine.DropLateImports(background, check)
	}
	return reply, err
}

// formatOrdinaryFiles is formatObjects for the files of tree that are no conflict copies.
func formatOrdinaryFiles(tree map[string]string) string {
	files := map[string]string{}
	for path, token := range tree {
		if !strings.HasSuffix(path, "/") && !strings.Contains(path, ".conflict-") {
			files[path] = token
		}
	}
	return formatObjects(files)
}

// Each call begins after the previous one has returned, and events arrive at any time. The results have the files with
// ordinary names. The setup writes d/a=1.
func TestSequentialCallsGiveTheResultOfTheirOrderUnderLateEvents(t *testing.T) {
	const scheduleCount = 150
	for program, results := range map[string][]string{
		"PUT d/a; DELETE d/a; rename d e":                      {""},
		"DELETE d/a; PUT d/a; rename d e":                      {"e/a=2", "d/a=2"},
		"DELETE d/a; PUT d/a; rename d/a b":                    {"b=2", "d/a=2"},
		"PUT d/s/n; DELETE d/s/n; rename d e":                  {"e/a=1"},
		"PUT d/n; DELETE d/n; rename d e; rename e f":          {"f/a=1"},
		"save d/a; DELETE d/a; rename d e":                     {""},
		"save d/a; DELETE d/a; rename d/a b":                   {""},
		"rename d e; PUT d/a; DELETE d/a":                      {"e/a=1"},
		"rename d e; PUT e/a; DELETE e/a":                      {""},
		"rename d e; save e/a; PUT e/a; DELETE e/a":            {""},
		"PUT e/a; DELETE e/a; rename d e; save e/a":            {"e/a=3"},
		"PUT e/a; DELETE e/a; rename d e":                      {"e/a=1"},
		"PUT e/a; DELETE e/a; rename d e; PUT e/a; DELETE e/a": {""},
		"PUT e/b; DELETE e/b; rename d e; PUT e/a; DELETE e/a": {""},
		"PUT d/a; rename d e; DELETE d/a":                      {"e/a=1", "e/a=2", ""},
		"save n; PUT n; DELETE n":                              {"d/a=1"},
		"save n; save n; PUT n; DELETE n":                      {"d/a=1"},
		// An export can hide the delete from the check of the second open.
		"save n; PUT n; DELETE n; save n":     {"d/a=1 n=4", "d/a=1"},
		"rename d/a n; PUT n; DELETE n":       {""},
		"save t; PUT n; rename t n; DELETE n": {"d/a=1"},
		"PUT n; DELETE n; save n":             {"d/a=1 n=3"},
		"PUT n; DELETE n; save t; rename t n": {"d/a=1 n=3"},
		"DELETE d/a; save t; rename t d/a":    {"d/a=2"},
		"PUT n; save n":                       {"d/a=1 n=2", "d/a=1 n=3"},
	} {
		s := scenario{setup: parseProgram("import .; mkdir d; mkdir d/s; PUT d/a"), program: parseProgram(program)}
		s.checksNames, s.hasSequentialUsers, s.usersFirst = true, true, true
		s.checkResult = func(w *world, tree map[string]string) {
			if actual := formatOrdinaryFiles(tree); !slices.Contains(results, actual) {
				w.reportViolation("the mount has %q, expected one of %q", actual, results)
			}
		}
		t.Run(program, func(t *testing.T) {
			for seed := range uint64(scheduleCount) {
				s.trustsEvents = seed%2 == 1
				require.NoError(t, checkScenario(s, func() chooser {
					return &randomChooser{Rand: rand.New(rand.NewPCG(seed, 0)), preemptionPercent: int(seed / 2)}
				}), "seed %d", seed)
			}
		})
	}
}

func TestRandomSchedulesWithChecksOfNamesKeepPromises(t *testing.T) {
	checkSeeds(t, func(random *rand.Rand) scenario {
		s := generateScenario(random, "rename link DELETE")
		s.checksNames = true
		return s
	})
}

func TestRandomSchedulesWithChecksOfNamesAndLateWritesKeepPromises(t *testing.T) {
	checkSeeds(t, func(random *rand.Rand) scenario {
		s := generateScenario(random, "save PUT DELETE DELETE")
		s.checksNames, s.lateWritePercent = true, 40
		return s
	})
}

func TestConflictCopyLosesToAPutAndDeleteBeforeItsExport(t *testing.T) {
	w := newWorld(settings{})
	w.runSetup("list .", "PUT a")
	deletedKey := ""
	w.usersFirst, w.chooser = true, &stepObserver{observe: func() {
		for path := range w.readMount() {
			if deletedKey == "" && strings.Contains(path, ".conflict-") {
				deletedKey = path
				w.runObjectOperation("PUT", path, path)
				w.runObjectOperation("DELETE", path, path)
			}
		}
	}}
	w.runUntilIdle("save a", "PUT a")
	requireConvergedObjects(t, w, "a=3 a.conflict=2")
	require.NotContains(t, w.readBucket(), deletedKey)
}

// The model's pages have 3 versions, and its clock stays within one second until a wait.
func TestRenameToALargePrefixLosesOnlyToLaterPutsAndDeletes(t *testing.T) {
	const setup = "import .; PUT d/z; PUT e/a; DELETE e/a; PUT e/b; DELETE e/b"
	for program, expected := range map[string]string{
		"wait .; rename d e; PUT e/z; DELETE e/z": "e/z.conflict=1",
		"PUT e/z; wait .; DELETE e/z; rename d e": "e/z=1",
	} {
		w := newWorld(settings{checksNames: true, hasSequentialUsers: true})
		w.runSetup(parseProgram(setup)...)
		w.usersFirst = true
		w.runUntilIdle(parseProgram(program)...)
		requireConvergedObjects(t, w, expected)
	}
}

func TestFileWhoseFirstExportHasFailedLosesToAPutAndDelete(t *testing.T) {
	w := newWorld(settings{checksNames: true})
	w.runSetup("list .")
	hasDeleted := false
	w.chooser = &observingChooser{&lateWriteHolder{bucket: w.bucket}, func() {
		if !hasDeleted && w.oracle.getRecord("a").Intent != nil {
			hasDeleted = true
			w.runObjectOperation("PUT", "a", "a")
			w.runObjectOperation("DELETE", "a", "a")
		}
	}}
	w.runUntilIdle("save a")
	require.NotEmpty(t, w.oracle.getRecord("a").Abandoned)
	requireConvergedObjects(t, w, "a.conflict=1")
}
