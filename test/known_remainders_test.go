package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestKnownBugLinkInAMovingTreeRestoresDeletedObject(t *testing.T) {
	f := startMinimalCluster(t)
	f.importObject("case/sub/erased", "erased")
	for index := range 1001 { // more than one page, so the rename defers its check
		f.putObject(fmt.Sprint("case/other", index), "")
	}
	f.runTool("sync", f.directory)
	f.deferChecksOfMoves("case/sub/")
	f.deleteObject("case/sub/erased")
	f.hosts[0].runScript("mv case moved; ln moved/sub/erased moved/sub/linked")
	f.setStoreFaults(control.Faults{})
	f.runTool("sync", f.directory)

	var violation error
	if body, err := f.bucket.GetObject(t.Context(), "moved/sub/linked", ""); err == nil {
		violation = fmt.Errorf("the deleted content %q is the ordinary object moved/sub/linked, expected a conflict copy", body)
	}
	devclustertest.ExpectViolation(t, "objects/10", violation)
}

func TestKnownBugRollbackOfADirectoryCopiesThePutThatItMovedAway(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("current/doc", "first")
	require.NoError(t, f.hosts[0].Rename("current", "previous"))
	f.runTool("sync", f.directory)
	f.importObject("current/doc", "second")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("mv current rejected; mv previous current")
	devclustertest.ExpectViolation(t, "retest-sync/03", f.syncAndCompare(tree{"current/doc": "first", "rejected/doc": "second"}))
	f.waitForTree(tree{"current/doc": "first", "current/doc.conflict": "second", "rejected/doc": "second"})
}

// importByEvent calls write, and holds the scan until path exists, so that no listing supplies its size. It then runs sync.
func (f *fixture) importByEvent(proxy *storeProxy, path string, write func()) {
	f.waitForMeasuredFeed() // Until then, lookups send listings.
	holdContext, releaseScan := context.WithCancel(f.t.Context())
	defer releaseScan()
	previous := *proxy.handler.Load()
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("prefix") == f.bucket.Prefix {
			<-holdContext.Done()
		}
		previous(writer, request)
	})
	write()
	f.waitUntil(func() error {
		_, err := f.hosts[0].Stat(path)
		return err
	})
	releaseScan()
	f.runTool("sync", f.directory)
}

func TestKnownBugHeadResponseWithoutLengthEmptiesAnUnversionedObject(t *testing.T) {
	f, proxy := startClusterWithoutHeadHeaders(t, map[string][]string{"doc": {"Content-Length", "X-Amz-Version-Id"}})
	f.importByEvent(proxy, "doc", func() { f.runWithoutVersioning(func() { f.putObject("doc", "document") }) })
	devclustertest.ExpectViolation(t, "objects/11", compareContent("document", []byte(f.hosts[0].runScript("cat doc"))))
}

func TestKnownBugHeadResponseWithoutLengthHidesTheBodyOfAMarker(t *testing.T) {
	f, proxy := startClusterWithoutHeadHeaders(t, map[string][]string{"directory/": {"Content-Length"}})
	f.importByEvent(proxy, "directory", func() { f.putObject("directory/", "body") })
	devclustertest.ExpectViolation(t, "objects/11", compareContent("body", []byte(f.hosts[0].runScript("find directory -type f -exec cat {} +"))))
}

func TestKnownBugTemporaryFileThatLosesItsRenameGetsNoTags(t *testing.T) {
	f := startMinimalCluster(t)
	f.importProtectedObject("doc")
	f.hosts[0].writeFile("doc.tmp", "edited")
	f.importObject("doc", "plain")
	require.NoError(t, f.hosts[0].Rename("doc.tmp", "doc"))
	f.waitForTree(tree{"doc": "plain", "doc.conflict": "edited"})

	var violation error
	if tagCount := aws.ToInt32(f.headObject(f.hosts[0].runScript("ls doc.conflict-*")).TagCount); tagCount != 1 {
		violation = fmt.Errorf("the conflict copy has %d tags, expected 1", tagCount)
	}
	devclustertest.ExpectViolation(t, "objects/03", violation)
}

func TestKnownBugPlainTextPageWithARequestIDIsImported(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.importObject("journal", "first")
	f.runTool("sync", f.directory)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if !isRequestTo(request, http.MethodHead, "journal") && !isRequestTo(request, http.MethodGet, "journal") {
			proxy.store.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Content-Type", "text/plain")
		servePageFromAnotherBucket(writer, request)
	})
	var violation error
	for start := time.Now(); violation == nil && time.Since(start) < conditionTimeout; time.Sleep(pollInterval) {
		if content, err := f.hosts[0].tryScript("cat <> journal"); err == nil { // A writer starts from the bucket's current version.
			violation = compareContent("first", []byte(content))
		}
	}
	devclustertest.ExpectViolation(t, "upgrade/02", violation)
}

func TestKnownBugRotationThatWaitsOneMinuteDropsLaterLines(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease})
	const logCount = 30
	f.hosts[0].runScript(fmt.Sprintf("for index in $(seq %d); do echo archived > log$index; done", logCount))
	var logs []*fileagent.File
	for index := 1; index <= logCount; index++ {
		logs = append(logs, f.hosts[1].openFile(fmt.Sprint("log", index), appendFlags))
	}
	f.hosts[0].runScript(fmt.Sprintf("for index in $(seq %d); do mv log$index rotated$index; cat rotated$index > archive$index; done", logCount))
	for _, log := range logs {
		require.NoError(t, errors.Join(log.WriteAll([]byte("late\n")), log.Close()))
	}
	time.Sleep(time.Minute)

	var violation error
	for index := 1; violation == nil && index <= logCount; index++ { // Each slow call on a loaded machine extends the minute.
		kept := f.hosts[0].runScript(fmt.Sprintf("rm rotated%d; find -name 'rotated%[1]d.conflict*' -exec cat {} +", index))
		if violation = compareContent("late", []byte(kept)); violation == nil {
			time.Sleep(5 * time.Second)
		}
	}
	devclustertest.ExpectViolation(t, "outages/09", violation)
}
