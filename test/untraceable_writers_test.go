package test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// startClusterWithoutTracing starts mounts that, like those of an ordinary user, may not inspect another user's processes.
func startClusterWithoutTracing(t *testing.T) *fixture {
	return startClusterWithoutCapabilities(t, "-sys_ptrace,-setuid,-setgid")
}

// startClusterWithoutCapabilities passes capabilities to setpriv.
func startClusterWithoutCapabilities(t *testing.T, capabilities string) *fixture {
	skipUnlessRoot(t)
	wrapper := filepath.Join(t.TempDir(), "duplexfs")
	script := fmt.Sprintf("#!/bin/sh\nexec setpriv --bounding-set=%s %s \"$@\"\n", capabilities, devclustertest.BuildBinary(t))
	require.NoError(t, exec.Command("sh", "-c", `printf %s "$1" > "$0" && chmod +x "$0"`, wrapper, script).Run()) // A fork of this process would keep the file busy.
	return startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Binary: wrapper})
}

// overwriteHalf makes a process of another user overwrite half of a new file, and then run ending.
func (f *fixture) overwriteHalf(name, ending string) { f.overwriteHalfAfter(name, "", ending) }

// overwriteHalfAfter is overwriteHalf that runs preparation before the write.
func (f *fixture) overwriteHalfAfter(name, preparation, ending string) {
	f.hosts[0].runScript("printf AAAA > " + name + "; chmod 666 " + name + "; " + formatPython(`
os.setuid(1001)
`+preparation+`
os.write(os.open("`+name+`", os.O_WRONLY), b"BB")
`+ending) + " || true")
}

func TestKillOfUntraceableWriterLeavesPreviousRevision(t *testing.T) {
	f := startClusterWithoutTracing(t)
	f.overwriteHalf("killed", "os.kill(os.getpid(), signal.SIGKILL)")
	f.overwriteHalf("terminated", "os.kill(os.getpid(), signal.SIGTERM)")
	f.overwriteHalf("exited", "threading.Thread(target=os._exit, args=[0]).start(); time.sleep(60)")
	f.waitForTree(tree{"killed": "AAAA", "killed.conflict": "BBAA", "terminated": "AAAA", "terminated.conflict": "BBAA", "exited": "BBAA"})
}

func TestCrashOfUntraceableWriterLeavesPreviousRevision(t *testing.T) {
	f := startClusterWithoutTracing(t)
	// PR_SET_DUMPABLE restores the state of a program that its user has started.
	const prelude = "RLIMIT_CORE = PR_SET_DUMPABLE = 4; libc = ctypes.CDLL(None); libc.setrlimit(RLIMIT_CORE, bytes(16)); libc.prctl(PR_SET_DUMPABLE, ctypes.c_long(1)); "
	f.overwriteHalf("faulted", prelude+"ctypes.string_at(1)")
	f.overwriteHalf("aborted", prelude+"os.abort()")
	f.overwriteHalf("undumpable", "ctypes.string_at(1)")
	f.waitForTree(tree{"undumpable": "AAAA", "undumpable.conflict": "BBAA", "faulted": "AAAA", "faulted.conflict": "BBAA", "aborted": "AAAA", "aborted.conflict": "BBAA"})
}

func TestRootMountWithoutTracingRecognizesAnExitFromASignalHandler(t *testing.T) {
	f := startClusterWithoutCapabilities(t, "-sys_ptrace")
	const prelude = "PR_SET_DUMPABLE = 4; ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, ctypes.c_long(1)); threading.Thread(target=time.sleep, args=[60]).start(); "
	f.overwriteHalf("raised", prelude+"signal.raise_signal(signal.SIGTERM)")
	f.overwriteHalf("handled", prelude+"os._exit(143)")
	f.overwriteHalf("exited", prelude+"os._exit(0)")
	f.waitForTree(tree{"raised": "AAAA", "raised.conflict": "BBAA", "handled": "AAAA", "handled.conflict": "BBAA", "exited": "BBAA"})
}

func TestOtherThreadsShowTheExitStatusOfAnUntraceableWriter(t *testing.T) {
	f := startClusterWithoutTracing(t)
	expected := tree{"exited": "BBAA"}
	for name, ending := range map[string]string{
		"crashed": "ctypes.string_at(1)", "raised": "signal.raise_signal(signal.SIGTERM)", "handled": "os._exit(143)", "exited": "os._exit(0)",
	} {
		f.overwriteHalfAfter(name, "for _ in range(2): threading.Thread(target=time.sleep, args=[60]).start()",
			"threading.Thread(target=lambda: "+ending+").start(); time.sleep(60)")
		if name != "exited" {
			expected[name], expected[name+".conflict"] = "AAAA", "BBAA"
		}
	}
	f.waitForTree(expected)
}
