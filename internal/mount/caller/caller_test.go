package caller

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond)
}

// startThread returns a new thread that runs call.
func startThread(t *testing.T, call func()) Thread {
	if !mayTrace {
		t.Skip("Yama does not let this user read system calls")
	}
	threads := make(chan Thread)
	go func() {
		runtime.LockOSThread()
		threads <- Thread(unix.Gettid())
		call()
	}()
	return <-threads
}

// startBlockedOpen returns a thread that is blocked in open until the test ends.
func startBlockedOpen(t *testing.T, open func(path string) (int, error)) Thread {
	path := t.TempDir() + "/fifo"
	require.NoError(t, unix.Mkfifo(path, 0o600))
	thread := startThread(t, func() {
		descriptor, err := open(path)
		for err == unix.EINTR { //nolint:errorlint // A system call returns a bare errno.
			descriptor, err = open(path)
		}
		_ = unix.Close(descriptor)
	})
	t.Cleanup(func() { _, _ = os.ReadFile(path) })
	return thread
}

func openForAppends(path string) (int, error) { return unix.Open(path, unix.O_WRONLY|unix.O_APPEND, 0) }

func TestCallHasTheFlagsOfEachFormOfOpen(t *testing.T) {
	for name, open := range map[string]func(string) (int, error){
		"openat": openForAppends,
		"openat2": func(path string) (int, error) {
			return unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_WRONLY | unix.O_APPEND})
		},
	} {
		t.Run(name, func(t *testing.T) {
			thread := startBlockedOpen(t, open)
			for _, read := range []func() Call{thread.PeekCall, thread.ReadCall} {
				waitUntil(t, func() bool {
					call := read()
					flags, isOpen := call.GetOpenFlags()
					return isOpen && flags&(unix.O_ACCMODE|unix.O_APPEND) == unix.O_WRONLY|unix.O_APPEND
				})
			}
			require.Equal(t, Thread(os.Getpid()), thread.GetProcess())
		})
	}
	require.Zero(t, Thread(0).PeekCall())
}

func TestPeekCallKeepsABoundedNumberOfDescriptors(t *testing.T) {
	initialCount := len(listNames("/proc/self/fd", 0))
	for range 3 * len(callFiles) {
		thread := startBlockedOpen(t, openForAppends)
		waitUntil(t, func() bool { return thread.PeekCall().number == unix.SYS_OPENAT })
	}
	require.Less(t, len(listNames("/proc/self/fd", 0)), initialCount+2*len(callFiles))
}

func TestWriteLengthIsTheSumOfAllBuffers(t *testing.T) {
	var pipe [2]int
	require.NoError(t, unix.Pipe(pipe[:]))
	defer unix.Close(pipe[0])
	thread := startThread(t, func() {
		defer unix.Close(pipe[1])
		for err := error(nil); err != unix.EPIPE; { //nolint:errorlint // A system call returns a bare errno.
			_, err = unix.Writev(pipe[1], [][]byte{make([]byte, 1<<20), make([]byte, 7)})
		}
	})
	waitUntil(t, func() bool { return thread.GetWriteLength() == 1<<20+7 })
	require.False(t, thread.HasWriteFlag(unix.RWF_APPEND))
}

func TestExitWatchTellsAKillFromAnExit(t *testing.T) {
	isKillByScript := map[string]bool{"exit 0": false, "exit 1": false, "exit 143": true, "kill -9 $$": true}
	for script, expected := range isKillByScript {
		command := exec.Command("sh", "-c", "read line; "+script)
		input, err := command.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		process := Thread(command.Process.Pid)
		watch := process.WatchExit()
		require.False(t, watch.IsKilled(), script)
		require.NoError(t, input.Close())
		waitUntil(t, func() bool { return process.readStat().hasState("Z") })
		require.Equal(t, expected, watch.IsKilled(), script)
		_ = command.Wait() // The script decides the status.
		watch.Close()
	}
}

// shell is a bash that runs one command at a time.
type shell struct {
	t       *testing.T
	process Thread
	input   io.Writer
	output  io.Reader
}

func startShell(t *testing.T, attributes syscall.SysProcAttr) *shell {
	command := exec.Command("bash")
	command.SysProcAttr = &attributes
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, input.Close())
		require.NoError(t, command.Wait())
	})
	return &shell{t, Thread(command.Process.Pid), input, output}
}

// runCommand returns the number that line prints.
func (s *shell) runCommand(line string) (printed uint64) {
	_, err := fmt.Fprintln(s.input, line)
	require.NoError(s.t, err)
	_, err = fmt.Fscanln(s.output, &printed)
	require.NoError(s.t, err)
	return printed
}

func (s *shell) startOrphan(program string) Thread {
	orphan := int(s.runCommand("echo $(" + program + " >/dev/null 9>&- & echo $!)"))
	s.t.Cleanup(func() { _ = unix.Kill(orphan, unix.SIGKILL) })
	return Thread(orphan)
}

func TestFamilyHasTheOrphansOfASubreaperUntilItsDescriptorCloses(t *testing.T) {
	require.NoError(t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
	t.Cleanup(func() { require.NoError(t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0)) })
	holder := startShell(t, syscall.SysProcAttr{Setpgid: true})
	older := startShell(t, syscall.SysProcAttr{Setpgid: true, Pgid: int(holder.process)})
	waitUntil(t, func() bool { return clock.Now() > older.process.GetStartTime()+2*clockTick })
	family, path := Family{Opener: holder.process, OpenTime: clock.Now()}, t.TempDir()+"/lock"
	family.Inode = holder.runCommand("exec 9> " + path + "; stat -c %i " + path)

	orphan := holder.startOrphan("sleep 600")
	require.False(t, orphan.IsDescendantOf(holder.process))
	require.True(t, family.HasMember(holder.process))
	require.True(t, family.HasMember(orphan))
	require.False(t, family.HasMember(older.process))
	require.True(t, family.HasMember(holder.startOrphan("setsid sleep 600")))

	holder.runCommand("exec 9>&-; echo 0")
	require.False(t, family.HasMember(holder.process))
}

func TestFamilyOfAProcessThatHasNeverForkedOmitsItsJob(t *testing.T) {
	path := t.TempDir() + "/lock"
	holder := startShell(t, syscall.SysProcAttr{Setpgid: true})
	family := Family{Opener: holder.process, OpenTime: clock.Now()}
	holder.runCommand("exec 9> " + path + "; echo 0")
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(path, &stat))
	family.Inode = stat.Ino
	sibling := startShell(t, syscall.SysProcAttr{Setpgid: true, Pgid: int(holder.process)})
	require.False(t, family.HasMember(sibling.process))
	holder.runCommand("env echo 0")
	require.True(t, family.HasMember(sibling.process))
}

func TestFamilyOmitsAProcessInTheSessionOfItsOwnParent(t *testing.T) {
	leader, path := startShell(t, syscall.SysProcAttr{Setsid: true}), t.TempDir()+"/lock"
	family := Family{OpenTime: clock.Now()}
	family.Opener = Thread(leader.runCommand("(exec 9> " + path + "; env true; echo $BASHPID; exec sleep 600) &"))
	t.Cleanup(func() { _ = unix.Kill(int(family.Opener), unix.SIGKILL) })
	family.Inode = leader.runCommand("stat -c %i " + path)
	require.True(t, family.HasMember(family.Opener))
	require.False(t, family.HasMember(startShell(t, syscall.SysProcAttr{}).process))
	require.True(t, family.HasMember(startShell(t, syscall.SysProcAttr{Setsid: true}).process))
}

func TestFamilyHasTheDaemonOfAZombie(t *testing.T) {
	require.NoError(t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
	t.Cleanup(func() { require.NoError(t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0)) })
	holder := startShell(t, syscall.SysProcAttr{Setpgid: true})
	family, path := Family{Opener: holder.process, OpenTime: clock.Now()}, t.TempDir()+"/lock"
	family.Inode = holder.runCommand("exec 9> " + path + "; stat -c %i " + path)
	daemon := Thread(holder.runCommand("sleep 600 >/dev/null & echo $!; exit"))
	t.Cleanup(func() { _ = unix.Kill(int(daemon), unix.SIGKILL) })
	waitUntil(t, func() bool { return holder.process.readStat().hasState("Z") })
	require.True(t, family.HasMember(daemon))
}

func TestMountTableShowsAMountOnAnEntryOfTheDevice(t *testing.T) {
	table := []byte(`20 1 8:1 / / rw - ext4 /dev/sda1 rw
30 20 0:50 /volume /container rw - fuse.duplexfs gateway rw
31 30 8:1 /override /container/etc/settings rw - ext4 /dev/sda1 rw
32 20 8:1 /override /other rw - ext4 /dev/sda1 rw
`)
	for name, expected := range map[string]bool{
		"settings": true, "etc": true, "volume": true, "container": false, "other": false, "set": false,
	} {
		require.Equal(t, expected, hasMountInTable(table, unix.Mkdev(0, 50), name), name)
	}
}
