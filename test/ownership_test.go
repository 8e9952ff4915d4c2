package test

import (
	"crypto/rand"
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
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// useUnownedPrefix gives a parallel test a prefix that no cluster owns, on the external store or a simulated one.
func useUnownedPrefix(t *testing.T) devcluster.ExternalStore {
	t.Parallel()
	store := getExternalStore()
	if store == nil {
		simulated := s3simtest.Start(t, s3simtest.Options{})
		store = &devcluster.ExternalStore{
			Endpoint: simulated.Endpoint, Region: s3simtest.Region, Bucket: s3simtest.Bucket,
			AccessKey: simulated.Root.AccessKey, SecretKey: simulated.Root.SecretKey,
		}
	}
	store.Prefix = rand.Text() + "/"
	return *store
}

// makeClusterConfig describes a small cluster that serves subprefix of the prefix of store.
func makeClusterConfig(store devcluster.ExternalStore, subprefix string) devcluster.Config {
	store.Prefix += subprefix
	return devcluster.Config{Gateways: 1, Hosts: 1, ExternalStore: &store, GatewayArgs: []string{"--shards=2"}}
}

// tryStartCluster returns the error of the start. A cluster that starts runs until the end of the test.
func tryStartCluster(t *testing.T, config devcluster.Config) error {
	config.Directory, config.Binary = t.TempDir(), devclustertest.BuildBinary(t)
	cluster, err := devcluster.Start(t.Context(), config)
	if err == nil {
		t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	}
	return err
}

func isOwnershipRequest(request *http.Request) bool {
	return strings.HasSuffix(request.URL.Path, ownership.RecordKey)
}

func TestSecondClusterOnAnOverlappingPrefixIsRefused(t *testing.T) {
	store := useUnownedPrefix(t)
	f := newFixture(t, devclustertest.Start(t, makeClusterConfig(store, "claims/")))
	for _, subprefix := range []string{"claims/", "claims/north/", ""} {
		err := tryStartCluster(t, makeClusterConfig(store, subprefix))
		require.ErrorContains(t, err, ownership.RefusalText, "prefix %q", subprefix)
		require.ErrorContains(t, err, f.cluster.Gateways[0].Address)
	}
	require.NoError(t, tryStartCluster(t, makeClusterConfig(store, "claims-archive/")))

	f.hosts[0].writeFile("report", "saved")
	f.waitForObject("report", "saved")
	require.Contains(t, f.runTool("ownership", "show"), store.Prefix+"claims-archive/")
}

func TestOneOfSeveralClustersThatStartAtOnceServes(t *testing.T) {
	store := useUnownedPrefix(t)
	var starts sync.WaitGroup
	subprefixes := []string{"", "a/", "a/", "a/b/"}
	errs := make([]error, len(subprefixes))
	for index, subprefix := range subprefixes {
		starts.Go(func() { errs[index] = tryStartCluster(t, makeClusterConfig(store, subprefix)) })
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
	skipOnExternalStore(t) // Other tests use the record of that bucket.
	store := useUnownedPrefix(t)
	f := newFixture(t, devclustertest.Start(t, makeClusterConfig(store, "")))
	rootInfo := f.cluster.Info
	rootInfo.Prefix = ""
	root := s3client.New(&rootInfo, "")
	f.cluster.Gateways[0].Kill()
	_, err := root.PutObject(t.Context(), ownership.RecordKey, []byte("not a record"))
	require.NoError(t, err)
	require.ErrorContains(t, tryStartCluster(t, makeClusterConfig(store, "")), ownership.RefusalText)
	_, err = root.DeleteObject(t.Context(), ownership.RecordKey)
	require.NoError(t, err)
	require.ErrorContains(t, tryStartCluster(t, makeClusterConfig(store, "")), ownership.RefusalText)

	require.NoError(t, f.cluster.RestartAll(t.Context()))
	f.waitUntil(func() error {
		_, err := root.GetObject(t.Context(), ownership.RecordKey, "")
		return err
	})
	f.hosts[0].writeFile("report", "saved")
	f.waitForObject("report", "saved")
}

func TestOwnerGrantsNothingWhileItCannotReadTheRecord(t *testing.T) {
	config := makeClusterConfig(useUnownedPrefix(t), "")
	config.Hosts = 2
	f := newFixture(t, devclustertest.Start(t, config))
	proxy := f.startStoreProxy()
	f.hosts[0].runScript("echo -n 1 | tee free held")
	shortTimeoutHost := f.addHostWithShortTimeout()
	var free *fileagent.File
	f.waitUntil(func() (err error) {
		free, err = shortTimeoutHost.Open("free", os.O_RDWR)
		return err
	})
	held, awaited := f.hosts[0].openFile("held", os.O_RDWR), f.hosts[1].openFile("held", os.O_RDWR)
	require.NoError(t, held.Lock(nonBlockingFlock))
	granted := make(chan error, 1)
	go func() { granted <- awaited.Lock(fileagent.Lock{Kind: fileagent.Flock}) }()
	f.waitUntil(func() error {
		if !strings.Contains(strings.ReplaceAll(f.runTool("locks", "list"), " ", ""), `"waiting":true`) {
			return errors.New("no lock request is queued")
		}
		return nil
	})

	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if isOwnershipRequest(request) {
			writeStoreError(writer, http.StatusServiceUnavailable, "SlowDown")
		} else {
			proxy.store.ServeHTTP(writer, request)
		}
	})
	time.Sleep(5 * time.Second) // The limit that the rule states.
	require.NoError(t, held.Unlock(nonBlockingFlock))
	require.ErrorIs(t, free.Lock(nonBlockingFlock), syscall.EIO)
	require.Empty(t, granted)

	proxy.resetHandler()
	require.NoError(t, <-granted)
}

func TestFormerOwnerExportsItsBacklogOnlyAsConflictCopies(t *testing.T) {
	store := useUnownedPrefix(t)
	former := newFixture(t, devclustertest.Start(t, makeClusterConfig(store, "")))
	proxy := former.startStoreProxy()
	host := former.hosts[0]
	host.runScript("echo -n old | tee edited overwritten removed renamed locked")
	former.runTool("sync", former.directory)
	lockedFile := host.openFile("locked", os.O_RDWR)
	require.NoError(t, lockedFile.Lock(nonBlockingFlock))

	var isCutOff atomic.Bool
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if isCutOff.Load() || request.Method != http.MethodGet && request.Method != http.MethodHead {
			writeStoreError(writer, http.StatusForbidden, "AccessDenied")
		} else {
			proxy.store.ServeHTTP(writer, request)
		}
	})
	host.runScript("echo -n former | tee edited overwritten created")
	host.runScript("rm removed; mv renamed moved; truncate -s 9M large")
	isCutOff.Store(true)

	config, transferStart := makeClusterConfig(store, ""), time.Now()
	config.Transfer = devcluster.TransferAfterWait
	successorCluster := devclustertest.Start(t, config)
	successor := &fixture{t: t, cluster: successorCluster, directory: former.directory, bucket: former.bucket}
	require.GreaterOrEqual(t, time.Since(transferStart), 30*time.Second)
	successor.hosts = []*process{successor.startProcess(0)}
	require.NoError(t, successor.hosts[0].openFile("locked", os.O_RDWR).Lock(nonBlockingFlock))
	successor.hosts[0].writeFile("overwritten", "successor")
	successor.waitForObject("overwritten", "successor")

	proxy.resetHandler()
	expected := tree{
		"edited": "old", "overwritten": "successor", "removed": "old", "renamed": "old", "locked": "old",
		"edited.conflict": "former", "overwritten.conflict": "former", "created.conflict": "former",
		"large.conflict": strings.Repeat("\x00", 9<<20),
	}
	former.waitUntil(func() error {
		report := strings.ReplaceAll(former.runTool("status"), " ", "")
		if !strings.Contains(report, `"export_backlog":0`) || !strings.Contains(report, "transferredtoanothercluster") {
			return fmt.Errorf("the former owner has not finished: %s", report)
		}
		return nil
	})
	successor.waitForTree(expected)
	former.waitUntil(func() error {
		if strings.Contains(former.runTool("locks", "list"), "locked") {
			return errors.New("the former owner still has a lock")
		}
		return nil
	})

	former.restartFirstGateway()
	command := exec.CommandContext(t.Context(), former.cluster.Config.Binary,
		"ownership", "transfer", "--cluster", former.cluster.InfoPath())
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "create a new cluster")
	_, err = former.cluster.AddHost(t.Context(), "--timeout=2s")
	require.ErrorContains(t, err, "transferred to another cluster")
	require.NoError(t, successor.compareBucket(expected))
}
