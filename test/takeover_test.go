package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func startTakeoverCluster(t *testing.T) *fixture {
	return startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
}

// takeOver replaces the process of host 0.
func (f *fixture) takeOver(extraArguments ...string) {
	f.t.Helper()
	previousID := f.cluster.Hosts[0].PID()
	require.NoError(f.t, f.cluster.Hosts[0].TakeOver(f.t.Context(), extraArguments...))
	require.ErrorIs(f.t, syscall.Kill(previousID, 0), syscall.ESRCH)
}

func (f *fixture) requireLocked(path string) {
	f.t.Helper()
	file := f.hosts[1].openFile(path, os.O_RDONLY)
	require.ErrorIs(f.t, file.Lock(fileagent.Lock{Kind: fileagent.Flock, IsNonBlocking: true}), syscall.EAGAIN)
	require.NoError(f.t, file.Close())
}

func TestTakeoverKeepsDescriptorsWritesAndLocks(t *testing.T) {
	f := startTakeoverCluster(t)
	host, large := f.hosts[0], generateContent(1, 9<<20)
	f.hosts[1].runScript("printf first > snapshot; printf old > edited; printf gone > removed; printf 0 > log")
	snapshot, removed := host.openFile("snapshot", os.O_RDONLY), host.openFile("removed", os.O_RDONLY)
	f.hosts[1].writeFile("snapshot", "second")
	require.NoError(t, host.Unlink("removed"))
	edited := host.openFile("edited", os.O_RDWR)
	require.NoError(t, errors.Join(edited.Lock(exclusiveFlock), edited.WriteRange(0, []byte("n"))))
	created := host.startWrite("created", os.O_WRONLY|os.O_CREATE|os.O_EXCL, large)
	preview := f.startProcess(0).openFile("created", os.O_RDONLY)
	log := host.startWrite("log", os.O_WRONLY|os.O_APPEND, "1")

	f.takeOver()
	f.takeOver("--cache-size=8MiB")

	f.waitForOutput(f.hosts[1], "cat log", "01") // The timer of an append needs no further call.
	f.hosts[1].requireContent("edited", "old")
	f.requireLocked("edited")
	requireHandleContent(t, snapshot, "first")
	requireHandleContent(t, removed, "gone")
	require.NoError(t, errors.Join(edited.WriteRange(1, []byte("ew")), created.WriteAll([]byte("end"))))
	requireHandleContent(t, preview, large+"end")
	require.NoError(t, errors.Join(log.WriteAll([]byte("2")), edited.Close(), created.Close(), log.Close()))
	require.NoError(t, f.hosts[1].openFile("edited", os.O_RDONLY).Lock(exclusiveFlock))
	f.waitForTree(tree{"snapshot": "second", "edited": "new", "created": large + "end", "log": "012"})
}

func TestTakeoverKeepsMappingsDirectoriesAndListings(t *testing.T) {
	f := startTakeoverCluster(t)
	f.hosts[0].runScript("mkdir work; cd work; printf old > mapped; mkdir many; touch many/{1..300}")
	script := f.startSuspendedScript("cd work; " + formatPython(`
mapping = mmap.mmap(os.open("mapped", os.O_RDWR), 0)
mapping[0:1] = b"n"
number, listing = os.stat("mapped").st_ino, os.scandir("many")
names = [next(listing).name]
suspend()
mapping[1:3] = b"ew"
mapping.flush()
names += [entry.name for entry in listing]
assert sorted(map(int, names)) == list(range(1, 301)), names
assert os.stat("mapped").st_ino == number
open("relative", "w").write("written")`))
	f.takeOver()
	f.hosts[1].runScript("mv work moved")
	require.NoError(t, script.finishScript())
	f.hosts[1].requireContent("moved/mapped", "new")
	f.hosts[1].requireContent("moved/relative", "written")
}

func TestTakeoverKeepsTheOrderOfBlockedLockRequests(t *testing.T) {
	f := startTakeoverCluster(t)
	f.hosts[1].runScript("touch doc")
	holder := f.hosts[1].openFile("doc", os.O_RDWR)
	require.NoError(t, holder.Lock(exclusiveFlock))
	var scripts sync.WaitGroup
	for index, host := range []int{0, 1, 0, 1} {
		scripts.Go(func() {
			_, err := f.hosts[host].tryScript(fmt.Sprintf("flock doc sh -c 'printf %d >> order'", index))
			if err != nil {
				t.Error(err)
			}
		})
		f.waitForLockWaiters(index + 1)
	}
	interrupted := exec.Command("flock", filepath.Join(f.hosts[0].directory, "doc"), "true")
	require.NoError(t, interrupted.Start())
	f.waitForLockWaiters(5)

	f.takeOver()
	f.takeOver()

	require.NoError(t, interrupted.Process.Signal(syscall.SIGTERM))
	require.Error(t, interrupted.Wait())
	f.waitForLockWaiters(4)
	require.NoError(t, holder.Close())
	scripts.Wait()
	f.hosts[0].requireContent("order", "0123")
	require.NoError(t, f.hosts[1].openFile("doc", os.O_RDWR).Lock(exclusiveFlock))
}

func TestTakeoverKeepsFencing(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: []string{"--lease=4s"}})
	_, secondDirectory := f.addSecondMount()
	holder := f.startProcess(0)
	holder.writeFile("doc", "old")
	locked := holder.openFile("doc", os.O_RDWR)
	require.NoError(t, errors.Join(locked.Lock(exclusiveFlock), locked.WriteRange(0, []byte("BAD"))))
	f.takeOver()
	holder.writeFile(filepath.Join(secondDirectory, "other"), "allowed")

	f.cluster.Hosts[0].Pause()
	f.hosts[1].runScript("flock doc true")
	f.cluster.Hosts[0].Resume()
	require.ErrorIs(t, locked.Sync(), syscall.EIO)
	f.hosts[0].writeFile("bystander", "new lease")
	f.takeOver()

	require.ErrorIs(t, locked.Sync(), syscall.EIO)
	require.ErrorIs(t, holder.Unlink("bystander"), syscall.EIO)
	require.ErrorIs(t, holder.Unlink(filepath.Join(secondDirectory, "other")), syscall.EIO)
	require.ErrorIs(t, locked.Close(), syscall.EIO)
	f.waitUntil(func() error { return holder.Unlink("bystander") })
	f.waitForTree(tree{"doc": "old", "other": "allowed"})
}

func TestTakeoverKeepsWhatAProcessHasRead(t *testing.T) {
	f := startTakeoverCluster(t)
	f.importObject("doc", "first")
	editor := f.startProcess(0)
	editor.requireContent("doc", "first")
	f.takeOver()
	f.putObject("doc", "second")
	f.waitForOutput(f.hosts[1], "cat doc", "second")
	editor.writeFile("doc", "edit of first")
	f.waitForTree(tree{"doc": "edit of first", "doc.conflict": "second"})
}

func TestWriterThatIsKilledAfterATakeoverPublishesNothing(t *testing.T) {
	f := startTakeoverCluster(t)
	f.hosts[0].writeFile("doc", "old")
	writer := f.startProcess(0)
	require.NoError(t, writer.openFile("doc", os.O_RDWR).StoreMapped([]byte("BAD")))
	f.takeOver()
	require.NoError(t, writer.Kill())
	f.waitForTree(tree{"doc": "old", "doc.conflict": "BAD"})
}

func TestRefusedTakeoverLeavesTheMountRunning(t *testing.T) {
	f := startTakeoverCluster(t)
	mount := f.cluster.Hosts[0]
	unsaved, processID := f.hosts[0].startWrite("doc", os.O_WRONLY|os.O_CREATE, "unsaved"), mount.PID()
	for expected, arguments := range map[string][]string{
		`--shared-opens is "true", and "false" in the running mount`: {"--shared-opens"},
		`--subdirectory is "other", and "" in the running mount`:     {"--subdirectory=other"},
		`the certificate's name is "h1", and "h0"`:                   {"--tls-dir", f.cluster.Hosts[1].TLSDirectory},
		"expected standard or strict":                                {"--consistency=eventual"},
	} {
		require.ErrorContains(t, mount.TakeOver(t.Context(), arguments...), expected)
	}
	output, err := exec.Command(f.cluster.Config.Binary, "mount", "--takeover", t.TempDir(),
		"--gateways", f.cluster.Gateways[0].Address, "--tls-dir", mount.TLSDirectory).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "is not a duplexfs mount")

	require.Equal(t, processID, mount.PID())
	require.NoError(t, unsaved.Close())
	f.waitForTree(tree{"doc": "unsaved"})
}

func TestSuccessorDoesNotUseTheMountThatItTakesOver(t *testing.T) {
	f := startTakeoverCluster(t)
	mount, wrapperPath := f.cluster.Hosts[0], filepath.Join(t.TempDir(), "wrapper")
	startAfter := func(script string) error {
		content := fmt.Sprintf("#!/bin/bash\nd=%s; %s; exec %s \"$@\"\n", f.hosts[0].directory, script, f.cluster.Config.Binary)
		// A fork of this process that held the file open for writing would make its execution fail.
		require.NoError(t, exec.Command("bash", "-c", `printf %s "$1" > $0; chmod +x $0`, wrapperPath, content).Run())
		mount.Binary = wrapperPath
		return mount.TakeOver(t.Context())
	}
	require.ErrorContains(t, startAfter("cd $d"), "the working directory must not be on the mount")
	require.ErrorContains(t, startAfter("exec > $d/output"), "standard output must not be on the mount")
	require.NoError(t, startAfter("exec 9> $d/doc; flock 9"))
	f.hosts[1].runScript("flock doc true")
	f.hosts[0].writeFile("doc", "content")
}

func TestOtherUserCannotTakeOver(t *testing.T) {
	skipUnlessRoot(t)
	f := startTakeoverCluster(t)
	table, err := os.ReadFile("/proc/net/unix")
	require.NoError(t, err)
	stat, err := f.hosts[0].Stat(".")
	require.NoError(t, err)
	_, suffix, isFound := strings.Cut(string(table), fmt.Sprintf("@duplexfs-takeover-%d-", stat.Dev))
	require.True(t, isFound)
	address := fmt.Sprintf("duplexfs-takeover-%d-%s", stat.Dev, strings.Fields(suffix)[0])
	readOffer := func(user int) string {
		return f.hosts[0].runScript(formatPython(fmt.Sprintf(`
os.setuid(%d)
connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
connection.connect("\0%s")
print(connection.recv(65536).decode())`, user, address)))
	}
	require.Contains(t, readOffer(0), `"offer"`)
	require.Empty(t, readOffer(65534))
}

func TestTakeoverWaitsForARunningCall(t *testing.T) {
	f := startTakeoverCluster(t)
	mount := f.cluster.Hosts[0]
	f.takeOver("--consistency=strict")
	saved := f.hosts[0].startWrite("doc", os.O_WRONLY|os.O_CREATE, "content")
	release, result := f.holdExports(""), make(chan error, 1)
	go func() { result <- saved.Close() }()
	f.waitForHeldRequests(true)
	require.ErrorContains(t, mount.TakeOver(t.Context(), "--timeout=3s"), "the mount was busy at each attempt")
	release()
	f.takeOver()
	require.NoError(t, <-result)
	f.waitForTree(tree{"doc": "content"})
}

func TestTakeoverThatIsKilledLosesNoSavedByte(t *testing.T) {
	t.Parallel()
	binary := devclustertest.BuildBinary(t, "-tags", "failpoint")
	for step, expected := range map[failpoint.Step]struct{ isPredecessorKilled, isReplaced, survives bool }{
		failpoint.TakeoverSuspended: {isPredecessorKilled: true},
		failpoint.TakeoverSent:      {isPredecessorKilled: true, isReplaced: true, survives: true},
		failpoint.TakeoverCommitted: {isPredecessorKilled: true, isReplaced: true, survives: true},
		failpoint.TakeoverReceived:  {survives: true},
		failpoint.TakeoverAccepted:  {},
	} {
		t.Run(string(step), func(t *testing.T) {
			f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: []string{"--lease=4s"}})
			mount := f.cluster.Hosts[0]
			mount.Binary, mount.Env = binary, []string{"DUPLEXFS_FAILPOINT=" + string(step)}
			if expected.isPredecessorKilled {
				f.takeOver()
				mount.Env = nil
			}
			file := f.hosts[0].startWrite("doc", os.O_RDWR|os.O_CREATE, "saved")
			require.NoError(t, errors.Join(file.Lock(exclusiveFlock), file.Sync(), file.WriteAll([]byte(", unsaved"))))

			err := mount.TakeOver(t.Context())
			require.Equal(t, expected.isReplaced, err == nil, "%v", err)

			content := "saved"
			if expected.survives {
				f.requireLocked("doc")
				require.NoError(t, file.Close())
				content += ", unsaved"
			} else {
				require.Error(t, file.Sync()) // A call that the end of the connection meets gets ECONNABORTED.
				require.ErrorIs(t, file.Sync(), syscall.ENOTCONN)
				mount.Env = nil
				require.NoError(t, mount.Restart(t.Context()))
				f.hosts[0] = f.startProcess(0)
			}
			f.hosts[1].runScript("flock doc true")
			f.waitForTree(tree{"doc": content})
		})
	}
}

// runProgramsDuring calls action while three programs on host 0 and one on host 1 lock, edit, append and rename through
// descriptors that they keep open. It requires that none gets an error, and that no change is lost.
func (f *fixture) runProgramsDuring(action func()) {
	f.hosts[0].runScript("printf %08d 0 > counter; touch log")
	stopPath := filepath.Join(f.t.TempDir(), "stop")
	program := formatPython(fmt.Sprintf(`
counter, log, count = os.open("counter", os.O_RDWR), os.open("log", os.O_WRONLY | os.O_APPEND), 0
while not os.path.exists("%s"):
    fcntl.flock(counter, fcntl.LOCK_EX)
    os.pwrite(counter, b"%%08d" %% (int(os.pread(counter, 8, 0)) + 1), 0)
    fcntl.flock(counter, fcntl.LOCK_UN)
    os.write(log, b"x")
    name, count = "doc%%d" %% os.getpid(), count + 1
    with open(name + ".tmp", "w") as file: file.write(str(count))
    os.rename(name + ".tmp", name)
    assert open(name).read() == str(count)
    time.sleep(0.005)
os.close(log)
print(count)`, stopPath))
	var programs sync.WaitGroup
	outputs, errs := make([]string, 4), make([]error, 4)
	for index := range outputs {
		host := f.startProcess(index / 3)
		host.scriptTimeout = 10 * time.Minute
		programs.Go(func() { outputs[index], errs[index] = host.tryScript(program) })
	}
	f.waitForOutput(f.hosts[1], "ls | grep -c '^doc[0-9]*$'", "4")
	action()
	require.NoError(f.t, os.WriteFile(stopPath, nil, 0o600))
	programs.Wait()
	require.NoError(f.t, errors.Join(errs...))
	total := f.hosts[1].runScript("echo $((" + strings.Join(outputs, "+") + "))")
	require.Equal(f.t, total, f.hosts[1].runScript("echo $((10#$(cat counter)))"))
	require.Equal(f.t, total, f.hosts[1].runScript("wc -c < log"))
	f.waitForObject("counter", fmt.Sprintf("%08s", total))
	require.NotContains(f.t, f.hosts[1].runScript("ls"), "conflict")
}

func TestProgramsSeeNoErrorDuringRepeatedTakeovers(t *testing.T) {
	f := startTakeoverCluster(t)
	f.runProgramsDuring(func() {
		for range 20 {
			f.takeOver()
		}
	})
}
