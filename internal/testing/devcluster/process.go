package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	signalTimeout = 3 * time.Second
	stopTimeout   = 15 * time.Second
	pollInterval  = 25 * time.Millisecond
)

// Process is one gateway, store node or mount. It keeps its identity, addresses and directories
// across restarts.
type Process struct {
	Name string // gateway-1, store-1 or h0; also the name in its certificate.
	// Args is the command line of the next start, without the executable.
	Args []string
	// Binary, if set, replaces Config.Binary, and Env follows Config.Env, from the next start or takeover.
	Binary       string
	Env          []string
	LogPath      string
	TLSDirectory string
	DebugAddress string // Metrics and pprof. A mount has one only with Config.Profiling or Config.FaultInjection.

	ID            int    // Nodes only.
	Address       string // Nodes only: the RPC address.
	DataDirectory string // Nodes only.
	HTTPAddress   string // Gateways only: metrics, health and the web page.
	AccessKey     string // Gateways only: identifies its requests in the store's fault rules.
	MountPath     string // Mounts only.

	cluster     *Cluster
	environment []string
	current     atomic.Pointer[execution]
}

// execution is one run of a Process.
type execution struct {
	command        *exec.Cmd
	exited         chan struct{}
	isExitExpected atomic.Bool
}

// PID returns the process id of the latest run, or 0 before the first.
func (p *Process) PID() int {
	if current := p.current.Load(); current != nil {
		return current.command.Process.Pid
	}
	return 0
}

// IsRunning reports whether the process has started and not exited. A paused process is running.
func (p *Process) IsRunning() bool {
	current := p.current.Load()
	if current == nil {
		return false
	}
	select {
	case <-current.exited:
		return false
	default:
		return true
	}
}

// Kill sends SIGKILL and waits for the exit. A killed mount returns ENOTCONN until Restart.
func (p *Process) Kill() { p.terminate(syscall.SIGKILL) }

// Stop sends SIGTERM and waits for the exit. After stopTimeout it sends SIGKILL.
func (p *Process) Stop() { p.terminate(syscall.SIGTERM) }

// Restart kills the process if it is running, starts it, and waits until a node answers
// its health check or a mount is attached.
func (p *Process) Restart(ctx context.Context) error {
	p.Kill()
	if err := p.start(ctx); err != nil {
		return err
	}
	return p.cluster.publishInfo()
}

// ReadLogTail returns the last lineCount lines of the log of all runs.
func (p *Process) ReadLogTail(lineCount int) string {
	content, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

func (p *Process) sendSignal(signal syscall.Signal) {
	if current := p.current.Load(); current != nil {
		_ = current.command.Process.Signal(signal) // It fails only if the process has exited.
	}
}

func (p *Process) terminate(signal syscall.Signal) {
	current := p.current.Load()
	if current == nil {
		return
	}
	current.isExitExpected.Store(true)
	p.sendSignal(signal)
	p.Resume()
	if p.MountPath != "" {
		// A thread in a notification, as in Pause, cannot exit before the FUSE connection is aborted.
		abortDelay := signalTimeout
		if signal != syscall.SIGKILL {
			abortDelay += stopTimeout
		}
		defer time.AfterFunc(abortDelay, func() { _ = syscall.Unmount(p.MountPath, syscall.MNT_FORCE) }).Stop()
	}
	select {
	case <-current.exited:
	case <-time.After(stopTimeout):
		slog.Warn("process did not exit; sending SIGKILL", "process", p.Name, "timeout", stopTimeout)
		p.sendSignal(syscall.SIGKILL)
		if p.MountPath != "" {
			_ = syscall.Unmount(p.MountPath, syscall.MNT_FORCE) // frees a thread that waits for the mount's own callers
		}
		<-current.exited
	}
}

func (p *Process) start(ctx context.Context) error {
	checkReady := p.checkHealthy
	if p.MountPath != "" {
		checkReady = func(ctx context.Context) error { return checkServing(ctx, p.MountPath) }
		if err := DetachMount(p.MountPath); err != nil {
			return err
		}
	}
	started, err := p.startExecution(p.Args, p.Env)
	if err != nil {
		return err
	}
	p.current.Store(started)
	return waitUntilReady(ctx, p.Name, []*Process{p}, checkReady)
}

func (p *Process) startExecution(args, extraEnv []string) (*execution, error) {
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()

	command := exec.Command(cmp.Or(p.Binary, p.cluster.Config.Binary), args...)
	// The user's own AWS profile, token or endpoint must not reach the cluster's processes, nor the
	// settings of a real deployment on this machine.
	inherited := slices.DeleteFunc(os.Environ(), regexp.MustCompile(`^(AWS|DUPLEXFS_(GATEWAY|MOUNT|STORE))_`).MatchString)
	inherited = append(inherited, "DUPLEXFS_CONFIG="+os.DevNull)
	command.Env = slices.Concat(inherited, p.environment, p.cluster.Config.Env, extraEnv)
	command.Stdout, command.Stderr = logFile, logFile
	// A separate process group keeps Ctrl-C from stopping the gateways before the mounts.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if p.MountPath != "" { // SIGTERM lets an orphaned mount unmount itself.
		command.SysProcAttr.Pdeathsig = syscall.SIGTERM
	}

	run, started := &execution{command: command, exited: make(chan struct{})}, make(chan error)
	go p.runCommand(run, started)
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", p.Name, err)
	}
	return run, nil
}

func (p *Process) runCommand(run *execution, started chan<- error) {
	// Pdeathsig is sent when the parent thread exits, so that thread must outlive the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer close(run.exited)
	err := run.command.Start()
	started <- err
	if err != nil {
		return
	}
	if err := run.command.Wait(); !run.isExitExpected.Load() {
		slog.Warn("process exited", "process", p.Name, "error", err, "log", p.LogPath)
	}
}
