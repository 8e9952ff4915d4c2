package fusedev

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	serveArgument    = "--serve-with-own-file"
	conditionTimeout = 2 * time.Minute
	pollInterval     = 5 * time.Millisecond
)

func TestMain(m *testing.M) {
	RunWatchdogIfRequested()
	if len(os.Args) == 3 && os.Args[1] == serveArgument {
		fmt.Println(serveWithOwnFile(os.Args[2]))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

// serveWithOwnFile keeps a file of its own mount open, as the ring probe does briefly, until standard input ends.
func serveWithOwnFile(directory string) error {
	device, err := Mount(directory, Options{Source: "test"})
	if err != nil {
		return err
	}
	_, err = device.StartWatchdog()
	if err != nil {
		return err
	}
	probeAttributesByID[fuse.FUSE_ROOT_ID] = fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Mode: unix.S_IFDIR | 0o755, Nlink: 1}
	fileSystem := &ringProbe{RawFileSystem: fuse.NewDefaultRawFileSystem()}
	go func() { _ = device.Serve(context.Background(), fileSystem, fuse.MountOptions{}) }() // ends with the process
	_, err = unix.Open(filepath.Join(directory, "file"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	<-device.ringProbe.done
	fmt.Println("ready")
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

// readThreadFiles returns the content of the file name in /proc for each thread of the process processID.
func readThreadFiles(processID int, name string) map[int]string {
	contentByThread := map[int]string{}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", processID))
	for _, path := range paths {
		thread, _ := strconv.Atoi(filepath.Base(path))
		content, _ := os.ReadFile(filepath.Join(path, name))
		contentByThread[thread] = string(content)
	}
	return contentByThread
}

// findWatchdogParent returns the thread of the process processID that waits for a child.
func findWatchdogParent(t *testing.T, processID int) (parentThread int) {
	require.Eventually(t, func() bool {
		for thread, call := range readThreadFiles(processID, "syscall") {
			if strings.HasPrefix(call, fmt.Sprint(unix.SYS_WAITID, " ")) {
				parentThread = thread
			}
		}
		return parentThread != 0
	}, conditionTimeout, pollInterval)
	return parentThread
}

// killWithLastThread kills the process processID, and stops lastThread at the start of its exit until each other
// thread has exited. So lastThread closes the files.
func killWithLastThread(t *testing.T, processID, lastThread int) {
	runtime.LockOSThread() // The tracer is a thread.
	defer runtime.UnlockOSThread()
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(lastThread), 0, unix.PTRACE_O_TRACEEXIT, 0, 0)
	require.Zero(t, errno)
	require.NoError(t, unix.Kill(processID, unix.SIGKILL))
	require.Eventually(t, func() bool {
		for thread, status := range readThreadFiles(processID, "status") {
			expectedState := "\nState:\tZ"
			if thread == lastThread {
				expectedState = "\nState:\tt"
			}
			if !strings.Contains(status, expectedState) {
				return false
			}
		}
		return true
	}, conditionTimeout, pollInterval)
	require.NoError(t, unix.PtraceDetach(lastThread))
}

func TestKilledMountExitsIfTheParentThreadOfItsWatchdogClosesItsFiles(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the forced unmount needs root")
	}
	directory := t.TempDir()
	mount := exec.Command(os.Args[0], serveArgument, directory)
	_, err := mount.StdinPipe()
	require.NoError(t, err)
	output, err := mount.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, mount.Start())
	t.Cleanup(func() {
		_ = mount.Process.Kill()
		_ = unix.Unmount(directory, unix.MNT_FORCE|unix.MNT_DETACH)
	})
	line, _ := bufio.NewReader(output).ReadString('\n')
	require.Equal(t, "ready\n", line)

	// The watchdog must get past its start, at which it could see the exit by other means.
	time.Sleep(2 * exitTimeout)
	killWithLastThread(t, mount.Process.Pid, findWatchdogParent(t, mount.Process.Pid))

	exited := make(chan error, 1)
	go func() { exited <- mount.Wait() }() // ends at the latest with the forced unmount
	select {
	case err := <-exited:
		require.EqualError(t, err, "signal: killed")
	case <-time.After(conditionTimeout):
		t.Fatalf("the killed mount has not exited: %v", readThreadFiles(mount.Process.Pid, "wchan"))
	}
}
