package sync

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRenameDoesNotRestoreDeletedObject(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	for _, key := range []string{"case/sub/erased", "case/sub/kept", "single"} {
		f.ImportObject(key, key)
	}
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.DeleteObject("case/sub/erased")
	f.DeleteObject("single")
	require.NoError(t, f.Hosts[0].Rename("case", "moved"))
	require.ErrorIs(t, f.Hosts[0].Rename("single", "renamed"), syscall.ENOENT)
	f.SetStoreFaults(control.Faults{})
	f.WaitForTree(e2e.Tree{"moved/sub/kept": "case/sub/kept"})
}

// deferChecksOfMoves stalls the feed and the scan, and keeps a move from reading the keys below keyPrefix.
func deferChecksOfMoves(f *e2e.Fixture, keyPrefix string) {
	f.WaitForMeasuredFeed() // Until then, lookups send the listings that the store holds.
	f.SetStoreFaults(control.Faults{
		// The held listings stop the scan.
		Rules: []control.Rule{{Action: control.Hold, Operations: []string{"ListObjectVersions"}, KeyPrefix: f.Bucket.Prefix},
			{
				Action: control.Throttle, Operations: []string{"HeadObject", "CopyObject"}, KeyPrefix: f.Bucket.Prefix + keyPrefix,
			}},
		Feed: control.FeedFaults{Stalled: true},
	})
}

func TestRenameOfLargeDirectoryDoesNotRestoreDeletedObject(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("case/sub/erased", "erased")
	f.ImportObject("case/sub/kept", "kept")
	f.ImportObject("case/sub/batch/manifest", "manifest")
	f.ImportObject("case/sub/withdrawn", "withdrawn")
	expected := e2e.Tree{
		"renamed.conflict": "withdrawn", "moved/sub/erased.conflict": "erased", "moved/sub/kept": "kept",
		"moved/sub/batch.1/manifest": "manifest",
	}
	for index := range 1001 { // more than one page
		f.PutObject(fmt.Sprint("case/other", index), "")
		expected[fmt.Sprint("moved/other", index)] = ""
	}
	f.RunTool("sync", f.Directory)
	deferChecksOfMoves(f, "case/sub/")
	f.DeleteObject("case/sub/erased")
	f.DeleteObject("case/sub/withdrawn")
	require.NoError(t, f.Hosts[0].Rename("case/sub/batch", "case/sub/batch.1"))
	f.DeleteObject("case/sub/batch/manifest") // The file has left this key.
	require.NoError(t, f.Hosts[0].Rename("case", "interim"))
	f.DeleteObject("case/sub/kept") // The file has left this key.
	require.NoError(t, f.Hosts[0].Rename("interim", "moved"))
	require.NoError(t, f.Hosts[0].Rename("moved/sub/withdrawn", "renamed"))
	f.Hosts[0].RunScript("cd moved/sub; ln erased erased-link; ln erased-link second-link; ln kept kept-link")
	maps.Copy(expected, e2e.Tree{
		"moved/sub/erased-link.conflict": "erased", "moved/sub/second-link.conflict": "erased", "moved/sub/kept-link": "kept",
	})
	f.SetStoreFaults(control.Faults{})
	f.RunTool("sync", f.Directory)
	f.WaitForTree(expected)
}

func TestRenameWhoseCheckTimesOutDoesNotRestoreDeletedObject(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	for _, key := range []string{"case/sub/erased", "case/sub/kept", "case-erased", "case-kept"} {
		f.ImportObject(key, key)
	}
	f.RunTool("sync", f.Directory)
	f.WaitForMeasuredFeed() // Until then, lookups send the requests that the store holds.
	f.SetStoreFaults(control.Faults{
		// The held listings stop the scan.
		Rules: []control.Rule{{Action: control.Hold, Operations: []string{"ListObjectVersions"}, KeyPrefix: f.Bucket.Prefix},
			{Action: control.Hold, Operations: []string{"HeadObject", "ListObjectsV2"}, KeyPrefix: f.Bucket.Prefix + "case"}},
		Feed: control.FeedFaults{Stalled: true},
	})
	f.DeleteObject("case/sub/erased")
	f.DeleteObject("case-erased")
	for _, suffix := range []string{"", "-erased", "-kept"} {
		require.NoError(t, f.Hosts[0].Rename("case"+suffix, "moved"+suffix))
	}
	f.DeleteObject("case/sub/kept") // The file has left this key.
	f.DeleteObject("case-kept")
	f.SetStoreFaults(control.Faults{})
	f.WaitForTree(e2e.Tree{
		"moved/sub/erased.conflict": "case/sub/erased", "moved/sub/kept": "case/sub/kept",
		"moved-erased.conflict": "case-erased", "moved-kept": "case-kept",
	})
}

const listOrdinaryNames = "ls done | grep -v conflict"

func TestImportThatCommitsDuringRenameDoesNotRestoreDeletedObject(t *testing.T) {
	f := renameDuringImport(t, false, func(*e2e.Fixture) {})
	require.Equal(t, "kept", f.Hosts[0].RunScript(listOrdinaryNames))
}

func TestFailedCheckAfterRenameIsRepeated(t *testing.T) {
	f := renameDuringImport(t, true, func(*e2e.Fixture) {})
	f.WaitForOutput(f.Hosts[0], listOrdinaryNames, "kept")
}

func TestCheckAfterRenameSurvivesTheCrashOfItsGateway(t *testing.T) {
	f := renameDuringImport(t, true, (*e2e.Fixture).RestartFirstGateway)
	f.WaitForOutput(f.Hosts[0], listOrdinaryNames, "kept")
}

// renameDuringImport renames "job" to "done". The proxy delays the HEAD response for the import of "late" until the
// rename has read the entries of its directory. With failsCheck, the listings of that key then fail until afterRename
// returns.
func renameDuringImport(t *testing.T, failsCheck bool, afterRename func(*e2e.Fixture)) *e2e.Fixture {
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("job/kept", "kept")
	f.ImportObject("job/erased", "erased")
	f.RunTool("sync", f.Directory)
	f.WaitForMeasuredFeed()
	response, isAnswered, isChecked := httptest.NewRecorder(), make(chan struct{}), make(chan struct{})
	var answerOnce sync.Once
	var isFailing, isRenaming atomic.Bool
	finishCheck := sync.OnceFunc(func() { close(isChecked) })
	defer finishCheck()
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		// An earlier HEAD of this key belongs to its own event.
		if isRenaming.Load() && e2e.IsRequestTo(request, http.MethodHead, "job/erased") {
			finishCheck()
			time.Sleep(500 * time.Millisecond) // A slower import misses the rename, which is also correct.
			isFailing.Store(failsCheck)
		}
		if isFailing.Load() && request.URL.Query().Get("prefix") == f.Bucket.Prefix+"job/late" {
			e2e.WriteStoreError(writer, http.StatusInternalServerError, "InternalError")
			return
		}
		if !e2e.IsRequestTo(request, http.MethodHead, "job/late") || request.URL.Query().Has("versionId") {
			proxy.Store.ServeHTTP(writer, request)
			return
		}
		select {
		case <-isChecked:
			proxy.Store.ServeHTTP(writer, request)
		default:
			answerOnce.Do(func() {
				proxy.Store.ServeHTTP(response, request)
				close(isAnswered)
			})
			<-isChecked
			maps.Copy(writer.Header(), response.Header())
			writer.WriteHeader(response.Code)
		}
	})
	f.PutObject("job/late", "late")
	select {
	case <-isAnswered:
	case <-time.After(time.Minute):
		t.Fatal("the import of job/late has sent no HEAD")
	}
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.DeleteObject("job/late")
	f.DeleteObject("job/erased")
	isRenaming.Store(true)
	require.NoError(t, f.Hosts[0].Rename("job", "done"))
	finishCheck()
	afterRename(f)
	proxy.ResetHandler()
	f.SetStoreFaults(control.Faults{})
	f.RunTool("sync", f.Directory)
	return f
}

func TestRenameDoesNotRestoreDeletedObjectWhoseKeyWasWrittenAgain(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	keys := []string{"case/doc", "single"}
	for _, key := range keys {
		f.ImportObject(key, "deleted")
	}
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	for _, key := range keys {
		f.DeleteObject(key)
		f.PutObject(key, "replacement")
	}
	f.Hosts[0].RunScript("mv case moved; mv single renamed")
	f.SetStoreFaults(control.Faults{})
	f.RunTool("sync", f.Directory)
	// After a timeout of the check, the deleted bytes are a conflict copy.
	require.Equal(t, "replacement\nreplacement", f.Hosts[0].RunScript(
		"find . -type f ! -name '*.conflict-*' -exec sh -c 'cat $0; echo' {} \\;"))
}

func TestRenameDuringExportDoesNotRestoreDeletedObject(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("case/doc", "first")
	f.RunTool("sync", f.Directory)
	stalled := control.FeedFaults{Stalled: true}
	rule := control.Rule{Action: control.Hold, Operations: []string{"PutObject"}, KeyPrefix: f.Bucket.Prefix + "case/doc"}
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{rule}, Feed: stalled})
	f.Hosts[0].RunScript("printf second > case/doc")
	f.WaitForHeldRequests(true)
	f.DeleteObject("case/doc")
	require.NoError(t, f.Hosts[0].Rename("case/doc", "renamed"))
	f.SetStoreFaults(control.Faults{})
	f.WaitForOutput(f.Hosts[0], "cat *.conflict-*; ls -d renamed 2>/dev/null || true", "second")
}
