package engine_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestCheckOfOwnKeyNeedsOneRequestAndHealsALostEvent(t *testing.T) {
	for _, test := range []struct {
		name, setup, expectedRequest string
		needsPrefix                  bool
		// lostVerb and lostKey are an operation whose event is lost.
		lostVerb, lostKey string
	}{
		{"overwritten file", "PUT a", "HEAD", false, "PUT", "a"},
		{"deleted file", "PUT a", "HEAD", false, "DELETE", "a"},
		{"name that a program has vacated", "PUT a; remove a", "HEAD", false, "PUT", "a"},
		{"absent file", "PUT b", "LIST", true, "PUT", "a"},
		{"absent directory", "PUT b", "LIST", true, "PUT", "a/b"},
		{"marker", "PUT a/b", "HEAD", false, "PRIVATE", "a/"},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := newWorld(settings{})
			w.runSetup(parseProgram("list .; " + test.setup)...)
			runCheck := func() {
				w.startActor("check", false, func() {
					location := model.Location{Directory: model.RootDirectory, Name: "a"}
					err := w.newEngine(caller{world: w}).CheckOwnKey(background, location, test.needsPrefix)
					require.NoError(t, err)
				})
				w.runUntilIdle()
			}
			clear(w.bucket.requestCounts)
			runCheck()
			require.Equal(t, map[string]int{test.expectedRequest: 1}, w.bucket.requestCounts)

			w.runObjectOperation(test.lostVerb, test.lostKey, test.lostKey)
			w.events = nil
			runCheck()
			require.NoError(t, w.violation)
			require.Equal(t, convertToTree(w.readBucket()), w.readMount())
			if current := w.bucket.findVersion(test.lostKey, ""); current != nil {
				require.Equal(t, current.Version.Version, w.oracle.getRecord(test.lostKey).Base.ID)
			}
		})
	}
}

// A gateway that stays busy checks a used name only with CheckOwnKey.
func TestKnownBugCheckOfOwnKeyMissesALostPrefixBesideAFile(t *testing.T) {
	w := newWorld(settings{})
	w.runSetup("list .", "PUT a")
	w.runObjectOperation("PUT", "a/b", "a/b")
	w.events = nil
	w.startActor("check", false, func() {
		location := model.Location{Directory: model.RootDirectory, Name: "a"}
		require.NoError(t, w.newEngine(caller{world: w}).CheckOwnKey(background, location, false))
	})
	w.runUntilIdle()
	var violation error
	if !w.oracle.getRecord("a/b").Base.Exists() {
		violation = errors.New("the key a/b is not imported")
	}
	devclustertest.ExpectViolation(t, "lost prefix beside a file", violation)
}

func TestCheckDuringAnUnansweredDeleteHealsALaterPut(t *testing.T) {
	w := newWorld(settings{})
	w.runSetup("list .", "PUT a")
	hasChecked := false
	w.chooser = &observingChooser{&lostReplyChooser{overtake: func() {}}, func() {
		if hasChecked || w.bucket.findVersion("a", "") != nil {
			return
		}
		hasChecked = true
		w.runObjectOperation("PUT", "a", "a")
		w.events = w.events[:len(w.events)-1]
		w.startActor("check", false, func() {
			location := model.Location{Directory: model.RootDirectory, Name: "a"}
			require.NoError(t, w.newEngine(caller{world: w}).CheckOwnKey(background, location, false))
		})
	}}
	w.runUntilIdle("remove a")
	require.Equal(t, "a=2", formatObjects(w.readMount()))
}

// observingChooser is a stepObserver with the faults of another chooser.
type observingChooser struct {
	chooser
	observe func()
}

func (c *observingChooser) chooseAction(int) int {
	c.observe()
	return 0
}
