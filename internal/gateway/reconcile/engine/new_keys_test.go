package engine_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

var privateMetadata = map[string]string{"file-permissions": "0100600"}

// startNewKeyImport runs beside the worker of the key, and under the leader that has received the event.
func (w *world) startNewKeyImport(event engine.KeyHints) {
	shard := keytable.GetShard(event.Key, shardCount)
	leader := w.leaders[shard]
	w.startActor("event "+event.Key, false, func() {
		keys, err := leader.engine.SelectNewKeys(background, shard, []engine.KeyHints{event})
		if err == nil {
			err = leader.engine.ImportNewKeys(background, shard, keys)
		}
		switch {
		case w.leaders[shard] != leader: // The event is not acknowledged.
			w.requeueHints(event.Key, event.Hints)
		case err != nil || len(keys.Indexes) == 0:
			w.getTask(event.Key).hints.Merge(event.Hints)
		}
	})
}

// checkPermissions checks file, which a lookup has returned. Its version is private if it follows a private one
// across nothing but PUTs.
func (o *oracle) checkPermissions(file *model.Snapshot) {
	if len(file.Extents) == 0 || file.Extents[0].Object == nil || o.hasChmod {
		return
	}
	source := file.Extents[0].Object
	history := o.world.bucket.histories[source.Key]
	for _, version := range history[slices.Index(history, o.world.bucket.findVersion(source.Key, source.Version)):] {
		if version.IsDeleteMarker || !o.foreignVersions[version] {
			return
		}
		if version.Metadata.User["file-permissions"] != "" && file.Stat.Attributes.Mode&0o077 != 0 {
			o.world.reportViolation("version %s of key %q has mode %o, although version %s is private",
				source.Version, source.Key, file.Stat.Attributes.Mode, version.Version.Version)
		}
	}
}

func TestRandomSchedulesWithImportsFromEventsKeepPromises(t *testing.T) {
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		s := generateScenario(random, "PUT PUT DELETE list wait elect lock commit reclaim link rename")
		s.trustsEvents, s.raceWindow = true, defaultRaceWindow
		return s
	})
}

func TestRandomSchedulesWithImportsFromEventsKeepFilesPrivate(t *testing.T) {
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		verbs := strings.Fields("PRIVATE PRIVATE PUT PUT PUT DELETE stat stat stat list wait elect rename")
		s := scenario{setup: parseProgram("PUT d/z; list ."), usersFirst: random.IntN(2) == 0}
		s.trustsEvents = true
		for range 3 + random.IntN(9) {
			verb, path := verbs[random.IntN(len(verbs))], []string{"a", "d/a", "d/a", "e/a"}[random.IntN(4)]
			switch verb {
			case "list":
				path = "d"
			case "rename":
				path = "d e"
			}
			s.program = append(s.program, operation(verb+" "+path))
		}
		s.program = append(s.program, parseProgram("stat a; stat d/a; stat e/a")...)
		return s
	})
}

// The directory of the new key is listed in the first setup, and becomes so in the second.
func TestAllSchedulesWithImportsFromEventsKeepPromises(t *testing.T) {
	t.Parallel()
	var scheduleCount atomic.Int64
	for _, setup := range []string{"list .; PUT d/z", "PUT d/z; list ."} {
		for next := range strings.SplitSeq("PUT d/a,DELETE d/a,MULTIPART d/a,save d/a,remove d/a,rename d e", ",") {
			for _, usersFirst := range []bool{false, true} {
				s := scenario{setup: parseProgram(setup), usersFirst: usersFirst}
				s.program, s.trustsEvents = parseProgram("PRIVATE d/a; "+next+"; list d; stat d/a"), true
				require.NoError(t, exploreSchedules(s, nil, &scheduleCount))
			}
		}
	}
	t.Logf("%d schedules", scheduleCount.Load())
}

func TestRequestCountsOfImportsFromEvents(t *testing.T) {
	for program, expected := range map[string]map[string]int{
		"PUT a; PUT b; list .":               {},
		"PUT a; stat a; stat a":              {"HEAD": 1, "HISTORY": 1},
		"PUT a; DELETE a":                    {"HEAD": 1, "HISTORY": 1},
		"PUT a; PUT a; stat a":               {"HEAD": 2, "HISTORY": 2},
		"elect .; PUT a; wait .; PUT b":      {},
		"PUT a; MULTIPART a; wait .; list .": {"HEAD": 4, "HISTORY": 1}, // The later event names an unread version.
	} {
		w := newWorld(settings{trustsEvents: true})
		w.runSetup("list .")
		clear(w.bucket.requestCounts)
		w.runUntilIdle(parseProgram(program)...)
		require.NoError(t, w.violation)
		require.Equal(t, expected, w.bucket.requestCounts, program)
	}
}

func TestVerificationCorrectsTheSizeAndETagOfAnEvent(t *testing.T) {
	w := newWorld(settings{trustsEvents: true})
	w.runSetup("list .")
	w.runObjectOperation("PUT", "a", "a")
	w.events[0].Hints.Trusted.ETag, w.events[0].Hints.Trusted.Size = "other", 0
	w.runUntilIdle("stat a")
	require.Equal(t, w.readBucket(), w.readMount())
	w.runUntilIdle("save a")
	w.checkConvergence()
	require.NoError(t, w.violation)
	require.Equal(t, "a=2", formatObjects(w.readBucket()))
}

// The event of the write arrives last, and no lookup or scan corrects its effect.
func TestLateEventOfANoncurrentVersionCreatesNoEntry(t *testing.T) {
	longTime := strings.Repeat("; wait .; reclaim .", 30)
	for _, test := range []struct{ name, setup, write, later string }{
		{"imported delete", "list .; PUT d/z", "PUT", "DELETE d/a"},
		{"delete before the first listing", "PUT d/z; list .", "PUT", "DELETE d/a; list d"},
		{"delete that an earlier leader has skipped", "PUT d/z; list .", "PUT", "DELETE d/a; elect .; list d"},
		{"reclaimed tombstone", "list .; PUT d/z", "PUT", "DELETE d/a" + longTime},
		{"upload below an old delete", "list .; PUT d/z; DELETE d/a" + longTime, "MULTIPART", "wait ."},
	} {
		checkLateEvent := func(t *testing.T, lacksDeleteBound bool) {
			w := newWorld(settings{trustsEvents: true, lacksDeleteBound: lacksDeleteBound})
			w.runSetup(parseProgram(test.setup)...)
			w.runObjectOperation(test.write, "d/a", "d/a")
			lateEvents := w.events
			w.events = nil
			w.runUntilIdle(parseProgram(test.later)...)
			w.events = lateEvents
			w.runUntilIdle()
			require.NoError(t, w.violation)
			require.NotContains(t, w.readMount(), "d/a")
		}
		t.Run(test.name, func(t *testing.T) { checkLateEvent(t, false) })
		t.Run(test.name+" in cluster version 4", func(t *testing.T) { checkLateEvent(t, true) })
	}
}

func TestEventThatWaitsThroughAnElectionOrAnOutageNeedsNoRequest(t *testing.T) {
	for _, outage := range []string{"wait .; elect .", "elect ." + strings.Repeat("; wait .", 60)} {
		w := newWorld(settings{trustsEvents: true})
		w.runSetup("list .")
		w.runObjectOperation("PUT", "a", "a")
		lateEvents := w.events
		w.events = nil
		w.runUntilIdle(parseProgram(outage)...)
		clear(w.bucket.requestCounts)
		w.events = lateEvents
		w.runUntilIdle()
		require.NoError(t, w.violation)
		require.Empty(t, w.bucket.requestCounts)
		require.Contains(t, w.readMount(), "a")
	}
}
