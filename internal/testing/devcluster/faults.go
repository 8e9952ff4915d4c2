package devcluster

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/debugserver"
	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// Pause sends SIGSTOP and returns once every thread of the process has stopped, or after
// signalTimeout: a thread of a mount can be in a notification that waits, uninterruptibly, for a
// request that the stopped threads do not answer.
func (p *Process) Pause() {
	p.sendSignal(syscall.SIGSTOP)
	for start := time.Now(); p.IsRunning() && time.Since(start) < signalTimeout; time.Sleep(time.Millisecond) {
		var info unix.Siginfo
		if unix.Waitid(unix.P_PID, p.PID(), &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT|unix.WNOHANG, nil) != nil ||
			info.Signo != 0 {
			return
		}
	}
}

// Resume sends SIGCONT.
func (p *Process) Resume() { p.sendSignal(syscall.SIGCONT) }

// SetDiskFault makes a node's disk full or slow; the zero value repairs it. It needs Config.FaultInjection.
func (p *Process) SetDiskFault(faults disk.Faults) error {
	return disk.SetFaults(p.DataDirectory, faults)
}

// SetBlockedPeers makes a running process drop its RPC traffic to and from the given processes,
// until the next call or its next start. It needs Config.FaultInjection.
func (p *Process) SetBlockedPeers(ctx context.Context, to, from []*Process) error {
	return debugserver.SetPartition(ctx, p.DebugAddress, rpc.Partition{DropTo: listNames(to), DropFrom: listNames(from)})
}

func listNames(processes []*Process) (names []string) {
	for _, process := range processes {
		names = append(names, process.Name)
	}
	return names
}

// WipeDisk deletes the data directory of a stopped node.
func (p *Process) WipeDisk() error {
	if err := p.checkStoppedNode(); err != nil {
		return err
	}
	return os.RemoveAll(p.DataDirectory)
}

// SaveDiskCopy copies the data directory of a stopped or paused node, replacing any earlier copy.
func (p *Process) SaveDiskCopy() error {
	if err := os.RemoveAll(p.getDiskCopyPath()); err != nil {
		return err
	}
	// cp keeps file modes and does not allocate the zero-filled part of log segments.
	if output, err := exec.Command("cp", "--archive", "--sparse=always", p.DataDirectory,
		p.getDiskCopyPath()).CombinedOutput(); err != nil {
		return fmt.Errorf("copy the data directory of %s: %w: %s", p.Name, err, output)
	}
	return nil
}

// RestoreDiskCopy moves the copy that SaveDiskCopy made over the data directory of a stopped node.
func (p *Process) RestoreDiskCopy() error {
	if _, err := os.Stat(p.getDiskCopyPath()); err != nil {
		return err
	}
	if err := p.WipeDisk(); err != nil {
		return err
	}
	return os.Rename(p.getDiskCopyPath(), p.DataDirectory)
}

// CorruptDisk inverts one byte of a random file of a stopped node, before the file's trailing
// zeros, and returns the file's path.
func (p *Process) CorruptDisk(random *rand.Rand) (string, error) {
	if err := p.checkStoppedNode(); err != nil {
		return "", err
	}
	var paths []string
	err := filepath.WalkDir(p.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	for _, index := range random.Perm(len(paths)) {
		content, err := os.ReadFile(paths[index])
		if err != nil {
			return "", err
		}
		if usedSize := len(bytes.TrimRight(content, "\x00")); usedSize > 0 && filepath.Base(paths[index]) != disk.FaultsFile {
			content[random.IntN(usedSize)] ^= 0xff
			return paths[index], os.WriteFile(paths[index], content, 0o600)
		}
	}
	return "", fmt.Errorf("%s contains no data to corrupt", p.DataDirectory)
}

func (p *Process) getDiskCopyPath() string { return p.cluster.joinPath("data", p.Name+".copy") }

func (p *Process) checkStoppedNode() error {
	if p.DataDirectory == "" || p.IsRunning() {
		return fmt.Errorf("%s is not a stopped node", p.Name)
	}
	return nil
}
