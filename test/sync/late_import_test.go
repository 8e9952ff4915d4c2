package sync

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
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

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
	var isFailing atomic.Bool
	finishCheck := sync.OnceFunc(func() { close(isChecked) })
	defer finishCheck()
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if e2e.IsRequestTo(request, http.MethodHead, "job/erased") {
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
	<-isAnswered
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.DeleteObject("job/late")
	f.DeleteObject("job/erased")
	require.NoError(t, f.Hosts[0].Rename("job", "done"))
	finishCheck()
	afterRename(f)
	proxy.ResetHandler()
	f.SetStoreFaults(control.Faults{})
	f.RunTool("sync", f.Directory)
	return f
}
