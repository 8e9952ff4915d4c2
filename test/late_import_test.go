package test

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

const listOrdinaryNames = "ls done | grep -v conflict"

func TestImportThatCommitsDuringRenameDoesNotRestoreDeletedObject(t *testing.T) {
	f := renameDuringImport(t, false, func(*fixture) {})
	require.Equal(t, "kept", f.hosts[0].runScript(listOrdinaryNames))
}

func TestFailedCheckAfterRenameIsRepeated(t *testing.T) {
	f := renameDuringImport(t, true, func(*fixture) {})
	f.waitForOutput(f.hosts[0], listOrdinaryNames, "kept")
}

func TestCheckAfterRenameSurvivesTheCrashOfItsGateway(t *testing.T) {
	f := renameDuringImport(t, true, (*fixture).restartFirstGateway)
	f.waitForOutput(f.hosts[0], listOrdinaryNames, "kept")
}

// renameDuringImport renames "job" to "done". The proxy delays the HEAD response for the import of "late" until the rename
// has read the entries of its directory. With failsCheck, the listings of that key then fail until afterRename returns.
func renameDuringImport(t *testing.T, failsCheck bool, afterRename func(*fixture)) *fixture {
	f, proxy := startProxiedCluster(t)
	f.importObject("job/kept", "kept")
	f.importObject("job/erased", "erased")
	f.runTool("sync", f.directory)
	f.waitForMeasuredFeed()
	response, isAnswered, isChecked := httptest.NewRecorder(), make(chan struct{}), make(chan struct{})
	var answerOnce sync.Once
	var isFailing atomic.Bool
	finishCheck := sync.OnceFunc(func() { close(isChecked) })
	defer finishCheck()
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if isRequestTo(request, http.MethodHead, "job/erased") {
			finishCheck()
			time.Sleep(500 * time.Millisecond) // A slower import misses the rename, which is also correct.
			isFailing.Store(failsCheck)
		}
		if isFailing.Load() && request.URL.Query().Get("prefix") == f.bucket.Prefix+"job/late" {
			writeStoreError(writer, http.StatusInternalServerError, "InternalError")
			return
		}
		if !isRequestTo(request, http.MethodHead, "job/late") || request.URL.Query().Has("versionId") {
			proxy.store.ServeHTTP(writer, request)
			return
		}
		select {
		case <-isChecked:
			proxy.store.ServeHTTP(writer, request)
		default:
			answerOnce.Do(func() {
				proxy.store.ServeHTTP(response, request)
				close(isAnswered)
			})
			<-isChecked
			maps.Copy(writer.Header(), response.Header())
			writer.WriteHeader(response.Code)
		}
	})
	f.putObject("job/late", "late")
	<-isAnswered
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.deleteObject("job/late")
	f.deleteObject("job/erased")
	require.NoError(t, f.hosts[0].Rename("job", "done"))
	finishCheck()
	afterRename(f)
	proxy.resetHandler()
	f.setStoreFaults(control.Faults{})
	f.runTool("sync", f.directory)
	return f
}
