// Package deployment follows docs/deployment.md and docs/security.md with real processes.
package deployment

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/gateway/ownership"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

const waitTimeout = 5 * time.Minute

func TestMain(m *testing.M) { devclustertest.Main(m) }

// site is a simulated store and the machines that use it.
type site struct {
	t     *testing.T
	store *devcluster.Cluster
	// operator is the gateway on which administrative commands run.
	operator     *machine
	gatewayCount int
}

// machine is a directory that stands for one computer.
type machine struct {
	*site
	directory string
	address   string
}

type daemon struct {
	process *os.Process
	exited  chan struct{}
	log     bytes.Buffer // valid once exited is closed
}

// newSite returns a site whose first gateway is running.
func newSite(t *testing.T, initArguments ...string) (*site, *daemon) {
	s := newEmptySite(t)
	return s, s.startFirstGateway(initArguments...)
}

func newEmptySite(t *testing.T) *site {
	t.Parallel()
	return startStore(t)
}

// startStore returns a site that has no machine yet.
func startStore(t *testing.T) *site {
	s := &site{t: t, store: devclustertest.Start(t, devcluster.Config{Gateways: 1, Stores: 1})}
	s.store.Gateways[0].Stop()
	s.eraseOwnershipRecord()
	return s
}

// eraseOwnershipRecord removes the claim of the development cluster, so that the site has the bucket's first one.
func (s *site) eraseOwnershipRecord() {
	client := s3client.New(&s.store.Info, "")
	versionsByKey, err := client.ListVersions(s.t.Context())
	require.NoError(s.t, err)
	for _, version := range versionsByKey[ownership.RecordKey] {
		input := &s3.DeleteObjectInput{Bucket: client.Bucket, Key: new(ownership.RecordKey), VersionId: &version.ID}
		_, err := client.SDK.DeleteObject(s.t.Context(), input)
		require.NoError(s.t, err)
	}
}

func (s *site) startFirstGateway(initArguments ...string) *daemon {
	s.operator = s.newMachine()
	info := s.store.Info
	s.operator.mustRun("", append([]string{"init", "--dir", s.operator.directory, "--advertise", s.operator.address,
		"--zone", s.getNextZone(), "--shards", "14",
		"--bucket", info.Bucket, "--region", info.Region, "--s3-endpoint", info.S3Endpoint, "--queue-url",
		info.QueueURL}, initArguments...)...)
	return s.operator.startDaemon("gateway")
}

func (s *site) getNextZone() string {
	s.gatewayCount++
	return fmt.Sprint("zone-", s.gatewayCount%3)
}

func (s *site) newMachine() *machine {
	directory := s.t.TempDir()
	address, err := s.store.ReserveAddress(directory)
	require.NoError(s.t, err)
	return &machine{s, directory, address}
}

func (s *site) addGateway() (*machine, *daemon) {
	m := s.newMachine()
	token := s.operator.mustRun("", "token", "create", "--role", "node")
	m.mustRun(token, "join", s.operator.address, "--dir", m.directory, "--advertise", m.address, "--zone", s.getNextZone())
	gateway := m.startDaemon("gateway")
	s.waitUntil(func() bool { return strings.Contains(s.operator.mustRun("", "node", "list"), m.address) })
	return m, gateway
}

func (s *site) addHost(name string, restrictions ...string) *machine {
	m := s.newMachine()
	token := s.operator.mustRun("", append([]string{"token", "create"}, restrictions...)...)
	m.mustRun(token, "join", s.operator.address, "--name", name)
	return m
}

func (s *site) waitUntil(condition func() bool) {
	s.t.Helper()
	for start := time.Now(); !condition(); time.Sleep(50 * time.Millisecond) {
		require.Less(s.t, time.Since(start), waitTimeout)
	}
}

func (s *site) waitUntilHealthy() (overview shard.Overview) {
	require.NoError(s.t, json.Unmarshal([]byte(s.operator.mustRun("", "node", "wait", "--json")), &overview))
	return overview
}

func (m *machine) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, m.store.Config.Binary, arguments...)
	command.Env = append(m.store.Info.GetAWSEnvironment(), "PATH="+os.Getenv("PATH"), "HOME="+m.directory,
		"DUPLEXFS_CONFIG="+filepath.Join(m.directory, "duplexfs.yaml"))
	return command
}

// runCommand returns standard output, or an error that contains standard error.
func (m *machine) runCommand(input string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(m.t.Context(), waitTimeout)
	defer cancel()
	command := m.newCommand(ctx, arguments...)
	var stderr bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(input), &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("duplexfs %v: %w: %s", arguments, err, &stderr)
	}
	return string(output), nil
}

func (m *machine) mustRun(input string, arguments ...string) string {
	m.t.Helper()
	output, err := m.runCommand(input, arguments...)
	require.NoError(m.t, err)
	return output
}

func (m *machine) startDaemon(arguments ...string) *daemon {
	d := &daemon{exited: make(chan struct{})}
	command := m.newCommand(context.Background(), arguments...)
	command.Stderr = &d.log
	require.NoError(m.t, command.Start())
	d.process = command.Process
	go func() {
		_ = command.Wait()
		close(d.exited)
	}()
	m.t.Cleanup(func() {
		if d.terminate(syscall.SIGKILL); m.t.Failed() {
			m.t.Logf("log of %v on %s:\n%s", arguments, m.address, &d.log)
		}
	})
	return d
}

func (d *daemon) terminate(signal syscall.Signal) {
	_ = d.process.Signal(signal)
	<-d.exited
}

func (m *machine) createMountPoint() string {
	path, err := filepath.EvalSymlinks(m.t.TempDir())
	require.NoError(m.t, err)
	m.t.Cleanup(func() { require.NoError(m.t, devcluster.DetachMount(path)) })
	return path
}

func (m *machine) startMount(arguments ...string) string {
	path := m.createMountPoint()
	mount := m.startDaemon(append([]string{"mount", path}, arguments...)...)
	m.waitUntil(func() bool {
		require.NoError(m.t, mount.process.Signal(syscall.Signal(0)), "the mount exited")
		mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(path))
		return err == nil && len(mounts) > 0
	})
	return path
}

// getContent makes every eighth file large enough to be stored in chunks.
func getContent(index int) []byte {
	if index%8 == 0 {
		return bytes.Repeat(fmt.Appendf(nil, "%07d\n", index), 40_000)
	}
	return fmt.Appendf(nil, "%07d\n", index)
}

// startLoad saves files on a mount until stopAndCheck, which reads them all through another mount.
func startLoad(t *testing.T, writerMount string) (stopAndCheck func(readerMount string)) {
	var isStopped atomic.Bool
	var group errgroup.Group
	fileCount := 0
	group.Go(func() error {
		for ; fileCount == 0 || !isStopped.Load(); fileCount++ {
			if err := os.WriteFile(filepath.Join(writerMount, fmt.Sprint("file-", fileCount)), getContent(fileCount),
				0o644); err != nil {
				return err
			}
			time.Sleep(20 * time.Millisecond) // paces the load
		}
		return nil
	})
	t.Cleanup(func() { isStopped.Store(true) })
	return func(readerMount string) {
		isStopped.Store(true)
		require.NoError(t, group.Wait())
		for index := range fileCount {
			content, err := os.ReadFile(filepath.Join(readerMount, fmt.Sprint("file-", index)))
			require.NoError(t, err)
			require.True(t, bytes.Equal(getContent(index), content), "file %d has other content", index)
		}
	}
}
