package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/ownership"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// tryStartCluster returns the error of the start. A cluster that starts runs until the end of the test.
func tryStartCluster(t *testing.T, config devcluster.Config) error {
	config.Directory, config.Binary = t.TempDir(), devclustertest.BuildBinary(t)
	cluster, err := devcluster.Start(t.Context(), config)
	if err == nil {
		t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	}
	return err
}

func TestSecondClusterOnAnOverlappingPrefixIsRefused(t *testing.T) {
	store := e2e.UseUnownedPrefix(t)
	f := e2e.NewFixture(t, devclustertest.Start(t, e2e.MakeClusterConfig(store, "claims/")))
	for _, subprefix := range []string{"claims/", "claims/north/", ""} {
		err := tryStartCluster(t, e2e.MakeClusterConfig(store, subprefix))
		require.ErrorContains(t, err, ownership.RefusalText, "prefix %q", subprefix)
		require.ErrorContains(t, err, f.Cluster.Gateways[0].Address)
	}
	require.NoError(t, tryStartCluster(t, e2e.MakeClusterConfig(store, "claims-archive/")))

	f.Hosts[0].MustWriteFile("report", "saved")
	f.WaitForObject("report", "saved")
	require.Contains(t, f.RunTool("ownership", "show"), store.Prefix+"claims-archive/")
}

func TestOneOfSeveralClustersThatStartAtOnceServes(t *testing.T) {
	store := e2e.UseUnownedPrefix(t)
	var starts sync.WaitGroup
	subprefixes := []string{"", "a/", "a/", "a/b/"}
	errs := make([]error, len(subprefixes))
	for index, subprefix := range subprefixes {
		starts.Go(func() { errs[index] = tryStartCluster(t, e2e.MakeClusterConfig(store, subprefix)) })
	}
	starts.Wait()
	ownerCount := 0
	for _, err := range errs {
		if err == nil {
			ownerCount++
		} else {
			require.ErrorContains(t, err, ownership.RefusalText)
		}
	}
	require.Equal(t, 1, ownerCount)
}

func TestDeletedOrOverwrittenOwnershipRecordFreesNoPrefix(t *testing.T) {
	e2e.SkipOnExternalStore(t) // Other tests use the record of that bucket.
	store := e2e.UseUnownedPrefix(t)
	f := e2e.NewFixture(t, devclustertest.Start(t, e2e.MakeClusterConfig(store, "")))
	rootInfo := f.Cluster.Info
	rootInfo.Prefix = ""
	root := s3client.New(&rootInfo, "")
	f.Cluster.Gateways[0].Kill()
	_, err := root.PutObject(t.Context(), ownership.RecordKey, []byte("not a record"))
	require.NoError(t, err)
	require.ErrorContains(t, tryStartCluster(t, e2e.MakeClusterConfig(store, "")), ownership.RefusalText)
	_, err = root.DeleteObject(t.Context(), ownership.RecordKey)
	require.NoError(t, err)
	require.ErrorContains(t, tryStartCluster(t, e2e.MakeClusterConfig(store, "")), ownership.RefusalText)

	require.NoError(t, f.Cluster.RestartAll(t.Context()))
	f.WaitUntil(func() error {
		_, err := root.GetObject(t.Context(), ownership.RecordKey, "")
		return err
	})
	f.Hosts[0].MustWriteFile("report", "saved")
	f.WaitForObject("report", "saved")
}

func TestOlderOwnershipRecordUndoesNoTransfer(t *testing.T) {
	e2e.SkipOnExternalStore(t) // Other tests use the record of that bucket.
	store := e2e.UseUnownedPrefix(t)
	config := e2e.MakeClusterConfig(store, "")
	config.NFSExport = devcluster.LoopbackExport
	former := e2e.NewFixture(t, devclustertest.Start(t, config))
	former.Hosts[0].MustWriteFile("ledger", "saved")
	former.WaitForObject("ledger", "saved")
	admintest.StageDraft(t, former.Cluster.Info.NFSAddresses[0], former.Directory+"/ledger", "draft")
	rootInfo := former.Cluster.Info
	rootInfo.Prefix = ""
	root := s3client.New(&rootInfo, "")
	backup, err := root.GetObject(t.Context(), ownership.RecordKey, "")
	require.NoError(t, err)

	config = e2e.MakeClusterConfig(store, "")
	config.Transfer = devcluster.TransferAtOnce
	successor := &e2e.Fixture{
		T: t, Cluster: devclustertest.Start(t, config), Directory: former.Directory, Bucket: former.Bucket,
	}
	successor.Hosts = []*e2e.Process{successor.StartProcess(0)}
	// The NFS host of the former owner is alive, so only the loss of the prefix ends its draft.
	successor.WaitForTree(e2e.Tree{"ledger": "saved", "ledger.conflict": "draft"})

	successor.Cluster.Gateways[0].Kill()
	_, err = root.PutObject(t.Context(), ownership.RecordKey, backup)
	require.NoError(t, err)
	former.RestartFirstGateway()
	former.WaitUntil(func() error {
		if report := former.RunTool("status"); !strings.Contains(report, "transferred to another cluster") {
			return fmt.Errorf("the former owner has not found the transfer: %s", report)
		}
		return nil
	})
	require.NoError(t, successor.Cluster.Gateways[0].Restart(t.Context()))
	successor.WaitUntil(func() error {
		record, err := root.GetObject(t.Context(), ownership.RecordKey, "")
		if err == nil && !strings.Contains(string(record), "former_owners") {
			return fmt.Errorf("the owner has not repaired the record: %s", record)
		}
		return err
	})
}

func TestOwnerGrantsNothingWhileItCannotReadTheRecord(t *testing.T) {
	config := e2e.MakeClusterConfig(e2e.UseUnownedPrefix(t), "")
	config.Hosts = 2
	f := e2e.NewFixture(t, devclustertest.Start(t, config))
	proxy := f.StartStoreProxy()
	f.Hosts[0].RunScript("echo -n 1 | tee free held")
	shortTimeoutHost := f.AddHostWithShortTimeout()
	var free *fileagent.File
	f.WaitUntil(func() (err error) {
		free, err = shortTimeoutHost.Open("free", os.O_RDWR)
		return err
	})
	held, awaited := f.Hosts[0].OpenFile("held", os.O_RDWR), f.Hosts[1].OpenFile("held", os.O_RDWR)
	require.NoError(t, held.Lock(e2e.NonBlockingFlock))
	granted := make(chan error, 1)
	go func() { granted <- awaited.Lock(fileagent.Lock{Kind: fileagent.Flock}) }()
	f.WaitUntil(func() error {
		if !strings.Contains(strings.ReplaceAll(f.RunTool("locks", "list"), " ", ""), `"waiting":true`) {
			return errors.New("no lock request is queued")
		}
		return nil
	})

	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if e2e.IsOwnershipRequest(request) {
			e2e.WriteStoreError(writer, http.StatusServiceUnavailable, "SlowDown")
		} else {
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	time.Sleep(5 * time.Second) // The limit that the rule states.
	require.NoError(t, held.Unlock(e2e.NonBlockingFlock))
	require.ErrorIs(t, free.Lock(e2e.NonBlockingFlock), syscall.EIO)
	require.Empty(t, granted)

	proxy.ResetHandler()
	require.NoError(t, <-granted)
}

func TestFormerOwnerExportsItsBacklogOnlyAsConflictCopies(t *testing.T) {
	store := e2e.UseUnownedPrefix(t)
	former := e2e.NewFixture(t, devclustertest.Start(t, e2e.MakeClusterConfig(store, "")))
	proxy := former.StartStoreProxy()
	host := former.Hosts[0]
	host.RunScript("echo -n old | tee edited overwritten removed renamed locked")
	former.RunTool("sync", former.Directory)
	lockedFile := host.OpenFile("locked", os.O_RDWR)
	require.NoError(t, lockedFile.Lock(e2e.NonBlockingFlock))

	var isCutOff atomic.Bool
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if isCutOff.Load() || request.Method != http.MethodGet && request.Method != http.MethodHead {
			e2e.WriteStoreError(writer, http.StatusForbidden, "AccessDenied")
		} else {
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	host.RunScript("echo -n former | tee edited overwritten created")
	host.RunScript("rm removed; mv renamed moved; truncate -s 9M large")
	isCutOff.Store(true)

	config, transferStart := e2e.MakeClusterConfig(store, ""), time.Now()
	config.Transfer = devcluster.TransferAfterWait
	successorCluster := devclustertest.Start(t, config)
	successor := &e2e.Fixture{T: t, Cluster: successorCluster, Directory: former.Directory, Bucket: former.Bucket}
	require.GreaterOrEqual(t, time.Since(transferStart), 30*time.Second)
	successor.Hosts = []*e2e.Process{successor.StartProcess(0)}
	require.NoError(t, successor.Hosts[0].OpenFile("locked", os.O_RDWR).Lock(e2e.NonBlockingFlock))
	successor.Hosts[0].MustWriteFile("overwritten", "successor")
	successor.WaitForObject("overwritten", "successor")

	proxy.ResetHandler()
	expected := e2e.Tree{
		"edited": "old", "overwritten": "successor", "removed": "old", "renamed": "old", "locked": "old",
		"edited.conflict": "former", "overwritten.conflict": "former", "created.conflict": "former",
		"large.conflict": strings.Repeat("\x00", 9<<20),
	}
	former.WaitUntil(func() error {
		report := strings.ReplaceAll(former.RunTool("status"), " ", "")
		if !strings.Contains(report, `"export_backlog":0`) || !strings.Contains(report, "transferredtoanothercluster") {
			return fmt.Errorf("the former owner has not finished: %s", report)
		}
		return nil
	})
	successor.WaitForTree(expected)
	former.WaitUntil(func() error {
		if strings.Contains(former.RunTool("locks", "list"), "locked") {
			return errors.New("the former owner still has a lock")
		}
		return nil
	})

	former.RestartFirstGateway()
	command := exec.CommandContext(t.Context(), former.Cluster.Config.Binary,
		"ownership", "transfer", "--cluster", former.Cluster.InfoPath())
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "create a new cluster")
	_, err = former.Cluster.AddHost(t.Context(), "--timeout=2s")
	require.ErrorContains(t, err, "transferred to another cluster")
	require.NoError(t, successor.CompareBucket(expected))
}
