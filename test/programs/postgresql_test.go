package programs

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// databaseUser is "nobody". PostgreSQL refuses to run as root.
const databaseUser = 65534

// databaseTest has a cluster of its own, because it kills a mount.
type databaseTest struct {
	*testing.T
	cluster *devcluster.Cluster
	// localDirectory is on the local disk, and databaseUser may write to it.
	localDirectory string
}

func startDatabaseTest(t *testing.T, mountArguments ...string) databaseTest {
	if os.Geteuid() != 0 {
		t.Skip("the test switches users, which needs root")
	}
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Config{Hosts: 2, Stores: 1, MountArgs: mountArguments})
	directory := filepath.Dir(cluster.Hosts[0].MountPath)
	for ; directory != filepath.Clean(os.TempDir()); directory = filepath.Dir(directory) {
		require.NoError(t, os.Chmod(directory, 0o755))
	}
	localDirectory, err := os.MkdirTemp("", "database-") // The path of a socket must be short.
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(localDirectory) })
	test := databaseTest{t, cluster, localDirectory}
	test.runCommand(exec.Command("chown", fmt.Sprint(databaseUser), localDirectory, cluster.Hosts[0].MountPath))
	return test
}

func (d databaseTest) getDataDirectory(hostIndex int) string {
	return filepath.Join(d.cluster.Hosts[hostIndex].MountPath, "data")
}

func (d databaseTest) runCommand(command *exec.Cmd) string {
	d.Helper()
	output, err := command.CombinedOutput()
	require.NoError(d, err, "%s: %s", command, output)
	return strings.TrimSpace(string(output))
}

func (d databaseTest) newCommand(path string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(d.Context(), path, arguments...)
	command.Dir, command.WaitDelay = d.localDirectory, timeout
	command.Env = []string{"LC_ALL=C", "PGHOST=" + d.localDirectory, "PGDATABASE=postgres", "PATH=" + os.Getenv("PATH")}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: databaseUser, Gid: databaseUser}}
	return command
}

// acknowledgements collects the lines that writers print after their commits.
type acknowledgements struct {
	mutex   sync.Mutex
	lines   []string
	writers sync.WaitGroup
	// runningCount counts the writers that have not ended.
	runningCount int
}

func (a *acknowledgements) startWriter(t *testing.T, command *exec.Cmd) {
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.runningCount++
	a.writers.Go(func() {
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			a.mutex.Lock()
			a.lines = append(a.lines, scanner.Text())
			a.mutex.Unlock()
		}
		_ = command.Wait() // The crash makes it fail.
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.runningCount--
	})
}

// waitForCommits returns once count commits are acknowledged or all writers have ended, with the number of the others.
func (a *acknowledgements) waitForCommits(t *testing.T, count int) (runningCount int) {
	require.Eventually(t, func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		runningCount = a.runningCount
		return len(a.lines) >= count || runningCount == 0
	}, 2*timeout, pollInterval)
	return runningCount
}

// requireStored waits for the writers, and fails unless readLines returns each acknowledged line.
func (a *acknowledgements) requireStored(t *testing.T, readLines func() string) {
	a.writers.Wait()
	require.NotEmpty(t, a.lines)
	isStored, lostCount := map[string]bool{}, 0
	for line := range strings.FieldsSeq(readLines()) {
		isStored[line] = true
	}
	for _, line := range a.lines {
		if !isStored[line] {
			lostCount++
		}
	}
	t.Logf("%d commits were acknowledged", len(a.lines))
	require.Zero(t, lostCount, "of %d acknowledged commits", len(a.lines))
}

func (d databaseTest) newPostgresCommand(program string, arguments ...string) *exec.Cmd {
	paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + program)
	require.NotEmpty(d, paths, "PostgreSQL is missing: run test/install-prerequisites")
	return d.newCommand(paths[len(paths)-1], arguments...)
}

func (d databaseTest) runQuery(query string) string {
	d.Helper()
	return d.runCommand(d.newPostgresCommand("psql", "-XqAt", "-c", query))
}

// startPostgres returns once the server accepts connections. It listens only on a socket in localDirectory.
// stopImmediately is `pg_ctl stop -m immediate`.
func (d databaseTest) startPostgres(dataDirectory string, settings ...string) (stopImmediately func()) {
	server := d.newPostgresCommand("postgres", "-D", dataDirectory, "-k", d.localDirectory, "-c", "listen_addresses=",
		"--shared-buffers=1MB", "--max-wal-size=4MB", "--min-wal-size=2MB", "--restart-after-crash=off")
	server.Args = append(server.Args, settings...)
	var log strings.Builder
	server.Stderr, server.Cancel = &log, func() error { return server.Process.Signal(syscall.SIGQUIT) }
	require.NoError(d, server.Start())
	stopImmediately = sync.OnceFunc(func() {
		_ = server.Process.Signal(syscall.SIGQUIT)
		_ = server.Wait()
	})
	d.Cleanup(func() {
		if stopImmediately(); d.Failed() {
			d.Logf("the log of PostgreSQL:\n%s", log.String())
		}
	})
	isReady := func() bool { return d.newPostgresCommand("pg_isready").Run() == nil }
	require.Eventually(d, isReady, timeout, 5*pollInterval)
	return stopImmediately
}

func (d databaseTest) createPostgres(settings ...string) (stopImmediately func()) {
	d.runCommand(d.newPostgresCommand("initdb", "--wal-segsize=1", "--data-checksums", d.getDataDirectory(0)))
	creator := d.newPostgresCommand("postgres", "--single", "-D", d.getDataDirectory(0), "postgres")
	creator.Stdin = strings.NewReader("CREATE TABLE claims (id text PRIMARY KEY, body text)\n")
	d.runCommand(creator)
	return d.startPostgres(d.getDataDirectory(0), settings...)
}

// startInserts runs sessions that each keep one backend, and so one descriptor of the log.
func (d databaseTest) startInserts(sessionCount int) *acknowledgements {
	acknowledged := &acknowledgements{}
	for session := range sessionCount {
		var script strings.Builder
		for index := range 20000 {
			const statement = "INSERT INTO claims VALUES ('%d-%d', repeat('x', 1500)) RETURNING id;\n"
			fmt.Fprintf(&script, statement, session, index)
		}
		command := d.newPostgresCommand("psql", "-XqAt", "-v", "ON_ERROR_STOP=1")
		command.Stdin = strings.NewReader(script.String())
		acknowledged.startWriter(d.T, command)
		acknowledged.waitForCommits(d.T, 1)
	}
	return acknowledged
}

// runCrashes runs test for both kinds of crash. crash stops the database with stopImmediately.
func runCrashes(t *testing.T, mountArguments []string, test func(d databaseTest, crash func(stopImmediately func()))) {
	t.Parallel()
	t.Run("immediate-stop", func(t *testing.T) {
		test(startDatabaseTest(t, mountArguments...), func(stopImmediately func()) { stopImmediately() })
	})
	t.Run("killed-mount", func(t *testing.T) {
		d := startDatabaseTest(t, mountArguments...)
		test(d, func(stopImmediately func()) {
			d.cluster.Hosts[0].Kill()
			stopImmediately()
		})
	})
}

// By default the server stops at an error, so its data is examined on the local disk.
func TestPostgreSQLLosesNoCommitByDefault(t *testing.T) {
	runCrashes(t, nil, func(d databaseTest, crash func(func())) {
		stopImmediately := d.createPostgres("--wal-writer-delay=10s") // Otherwise even the first commit can fail.
		acknowledged := d.startInserts(4)
		acknowledged.waitForCommits(d.T, 500)
		crash(stopImmediately)
		acknowledged.requireStored(d.T, func() string {
			d.runCommand(d.newCommand("cp", "-a", d.getDataDirectory(1), d.localDirectory))
			d.startPostgres(filepath.Join(d.localDirectory, "data"))
			return d.runQuery("SELECT id FROM claims")
		})
	})
}

// The small buffer pool and log make backends write table pages, and the checkpointer sync them, before the crash.
func TestPostgreSQLRecoversOnAnotherHostWithSharedOpens(t *testing.T) {
	runCrashes(t, []string{"--shared-opens"}, func(d databaseTest, crash func(func())) {
		stopImmediately := d.createPostgres()
		d.runCommand(d.newPostgresCommand("pgbench", "--initialize", "--quiet"))
		d.runCommand(d.newPostgresCommand("pgbench", "--client=4", "--transactions=100"))
		require.Equal(d, "400", d.runQuery("SELECT count(*) FROM pgbench_history"))
		transfers := d.newPostgresCommand("pgbench", "--no-vacuum", "--client=4", "--time=600")
		require.NoError(d, transfers.Start())
		acknowledged := d.startInserts(4)
		require.Equal(d, 4, acknowledged.waitForCommits(d.T, 1500), "a session has failed")
		crash(stopImmediately)
		require.Error(d, transfers.Wait())
		acknowledged.requireStored(d.T, func() string {
			d.startPostgres(d.getDataDirectory(1))
			return d.runQuery("SELECT id FROM claims")
		})
		require.Equal(d, "1", d.runQuery(`SELECT count(DISTINCT total) FROM (
			SELECT sum(abalance) AS total FROM pgbench_accounts UNION ALL
			SELECT sum(tbalance) FROM pgbench_tellers UNION ALL
			SELECT sum(bbalance) FROM pgbench_branches UNION ALL SELECT sum(delta) FROM pgbench_history) AS totals`))
		d.runCommand(d.newPostgresCommand("pg_amcheck", "--install-missing", "--heapallindexed"))
		require.Empty(d, d.runCommand(d.newCommand("find", d.getDataDirectory(1), "-name", "*.conflict-*")))
	})
}
