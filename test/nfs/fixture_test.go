// Package nfs tests the gateway's NFS server with the client of a real kernel, and with chosen requests.
package nfs

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/nfsguest"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

const (
	// timeout only ends a test that hangs. The guest is emulated, and all tests share it.
	timeout      = 5 * time.Minute
	pollInterval = 50 * time.Millisecond
	// mountOptions are those that docs/nfs.md recommends.
	mountOptions = "lookupcache=none"
)

var (
	sharedDirectory string
	processorCount  = flag.Int("guest-processors", 1, "the number of processors of the guest")
	getGuest        = sync.OnceValues(func() (*nfsguest.Guest, error) {
		return nfsguest.Start(sharedDirectory, *processorCount)
	})
	sharedCluster struct {
		sync.Mutex
		*devcluster.Cluster
	}
	nameCount atomic.Int64
)

func TestMain(m *testing.M) {
	// Several tests wait for a lease. The command line overrides this.
	err := flag.Set("test.parallel", "8")
	flag.Parse()
	if err == nil {
		sharedDirectory, err = os.MkdirTemp("", "duplexfs-nfs-")
	}
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(sharedDirectory)
	guest, err := getGuest() // It boots while the product is built.
	if err == nil {
		defer guest.Stop()
	}
	devclustertest.Main(m)
	if sharedCluster.Cluster != nil {
		err = sharedCluster.Stop()
		if err != nil {
			log.Fatal(err)
		}
	}
}

// fixture is a directory of a cluster that has one FUSE host.
type fixture struct {
	*testing.T
	cluster *devcluster.Cluster
	// name is that of the directory, and fusePath its path on the FUSE host.
	name, fusePath string
	bucket         *s3client.Client
}

// newFixture uses the cluster that tests without faults of gateways share.
func newFixture(t *testing.T) *fixture {
	t.Parallel()
	sharedCluster.Lock()
	defer sharedCluster.Unlock()
	if sharedCluster.Cluster == nil {
		cluster, err := devcluster.Start(context.Background(), devcluster.Config{
			Directory: filepath.Join(sharedDirectory, "cluster"), Binary: devclustertest.BuildBinary(t),
			Hosts: 1, Stores: 1, NFSExport: devcluster.LoopbackExport,
		})
		require.NoError(t, err)
		cluster.WaitForBucketProbes(t.Context())
		sharedCluster.Cluster = cluster
	}
	return addDirectory(t, sharedCluster.Cluster)
}

// newClusterFixture starts a cluster for one test.
func newClusterFixture(t *testing.T, config devcluster.Config) *fixture {
	t.Parallel()
	config.Hosts, config.Stores = 1, 1
	return addDirectory(t, devclustertest.Start(t, config))
}

func addDirectory(t *testing.T, cluster *devcluster.Cluster) *fixture {
	name := fmt.Sprintf("test-%d", nameCount.Add(1))
	f := &fixture{t, cluster, name, filepath.Join(cluster.Hosts[0].MountPath, name),
		s3client.New(&cluster.Info, name+"/")}
	require.NoError(t, os.Mkdir(f.fusePath, 0o777))
	require.NoError(t, os.Chmod(f.fusePath, 0o777))
	return f
}

// host is an NFS client of the guest. Its own process serves the steps that need no other.
type host struct {
	*nfsguest.Host
	*process
}

// mountHost adds a host that uses the gateway with gatewayIndex.
func (f *fixture) mountHost(gatewayIndex int) *host {
	return f.mountWithOptions(gatewayIndex, mountOptions)
}

func (f *fixture) mountWithOptions(gatewayIndex int, options string) *host {
	f.Helper()
	guest, err := getGuest()
	require.NoError(f, err)
	ctx, cancel := context.WithTimeout(f.Context(), timeout)
	defer cancel()
	name := fmt.Sprintf("host%d", nameCount.Add(1))
	mounted, err := guest.Mount(ctx, name, f.cluster.Info.NFSAddresses[gatewayIndex], options)
	require.NoError(f, err)
	f.Cleanup(func() {
		if f.Failed() {
			f.Logf("console of the guest:\n%s", guest.ReadConsole())
			for _, gateway := range f.cluster.Gateways {
				f.Logf("log of %s:\n%s", gateway.Name, gateway.ReadLogTail(20))
			}
		}
		if f.cluster != sharedCluster.Cluster { // Another test can get the ports of the cluster.
			mounted.SetTarget("")
		}
	})
	added := &host{Host: mounted, process: &process{fixture: f}}
	added.process = added.startProcess()
	return added
}

// process is a Python interpreter whose working directory is that of the fixture.
type process struct {
	fixture     *fixture
	interpreter *nfsguest.Process
}

func (h *host) startProcess() *process {
	f := h.fixture
	f.Helper()
	guest, _ := getGuest()
	interpreter, err := guest.StartProcess()
	require.NoError(f, err)
	f.Cleanup(interpreter.Close)
	started := &process{f, interpreter}
	started.runSource(fmt.Sprintf("os.chdir(%q)", filepath.Join(h.Path, f.name)))
	return started
}

// trySource runs source, whose lines can have any common indentation.
func (p *process) trySource(source string) (string, error) {
	ctx, cancel := context.WithTimeout(p.fixture.Context(), timeout)
	defer cancel()
	if strings.HasPrefix(source, "\n\t") {
		source = "if True:" + source
	}
	output, err := p.interpreter.Run(ctx, source)
	return strings.TrimSpace(output), err
}

// runSource fails the test at an exception, and returns what source prints.
func (p *process) runSource(source string) string {
	p.fixture.Helper()
	output, err := p.trySource(source)
	require.NoError(p.fixture, err, "%s", output)
	return output
}

// startSource runs source in the background. The returned function waits for it like runSource.
func (p *process) startSource(source string) (await func() string) {
	var output string
	done := make(chan error, 1)
	go func() {
		var err error
		output, err = p.trySource(source)
		done <- err
	}()
	return func() string {
		p.fixture.Helper()
		err := <-done
		require.NoError(p.fixture, err, "%s", output)
		return output
	}
}

func (f *fixture) waitUntil(checkCondition func() error) {
	f.Helper()
	check := func(collector *assert.CollectT) { assert.NoError(collector, checkCondition()) }
	require.EventuallyWithT(f, check, timeout, pollInterval)
}

func compareContent(expected string, actual []byte, err error) error {
	if err == nil && string(actual) != expected {
		err = fmt.Errorf("the content is %.80q of %d bytes, expected %.80q of %d", actual, len(actual), expected,
			len(expected))
	}
	return err
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.fusePath, name) }

// writeFile writes on the FUSE host, for every user.
func (f *fixture) writeFile(name, content string) {
	f.Helper()
	require.NoError(f,
		errors.Join(os.WriteFile(f.getPath(name), []byte(content), 0o666), os.Chmod(f.getPath(name), 0o666)))
}

func (f *fixture) checkContent(name, expected string) error {
	content, err := os.ReadFile(f.getPath(name))
	return compareContent(expected, content, err)
}

// requireContent reads on the FUSE host.
func (f *fixture) requireContent(name, expected string) {
	f.Helper()
	require.NoError(f, f.checkContent(name, expected))
}

// importObject puts an object, and waits until the gateways have it.
func (f *fixture) importObject(key, body string) {
	f.Helper()
	_, err := f.bucket.PutObject(f.Context(), key, []byte(body))
	require.NoError(f, err)
	f.waitUntil(func() error { return f.checkContent(key, body) })
}

func (f *fixture) waitForObject(key, expected string) {
	f.Helper()
	f.waitUntil(func() error {
		body, err := f.bucket.GetObject(f.Context(), key, "")
		return compareContent(expected, body, err)
	})
}

func (f *fixture) listConflictCopies() (names []string) {
	entries, err := os.ReadDir(f.fusePath)
	assert.NoError(f, err)
	for _, entry := range entries {
		if strings.Contains(entry.Name(), ".conflict-") {
			names = append(names, entry.Name())
		}
	}
	return names
}

// waitForConflictCopy waits until one of the conflict copies has expected.
func (f *fixture) waitForConflictCopy(expected string) {
	f.Helper()
	f.waitUntil(func() error {
		err := errors.New("no conflict copy has the content")
		for _, name := range f.listConflictCopies() {
			copyErr := f.checkContent(name, expected)
			if copyErr == nil {
				return nil
			}
			err = errors.Join(err, copyErr)
		}
		return err
	})
}
