package devcluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// TakeOver replaces the process of the mount p by `duplexfs mount --takeover`, with extraArgs after Args. It fails if
// the new process exits first, and p then still is the previous one. The end of ctx kills the new process.
func (p *Process) TakeOver(ctx context.Context, extraArgs ...string) error {
	previous, pidPath := p.current.Load(), p.LogPath+".pid"
	defer os.Remove(pidPath)
	next, err := p.startExecution(slices.Concat(p.Args, extraArgs, []string{"--takeover", "--pid-file", pidPath}), p.Env)
	if err != nil {
		return err
	}
	previous.isExitExpected.Store(true)
	next.isExitExpected.Store(true)
	defer func() { p.current.Load().isExitExpected.Store(false) }()
	cancelKill := context.AfterFunc(ctx, func() { _ = next.command.Process.Kill() })
	defer func() {
		if !cancelKill() {
			<-next.exited
		}
	}()
	for {
		content, _ := os.ReadFile(pidPath) // It is absent until the new process serves.
		if strings.TrimSpace(string(content)) == strconv.Itoa(next.command.Process.Pid) {
			p.current.Store(next)
			<-previous.exited
			p.awaitDebugAddress(next)
			return p.cluster.publishInfo()
		}
		select {
		case <-next.exited:
			return fmt.Errorf("the takeover of %s has ended with %v: %s",
				p.Name, next.command.ProcessState, p.ReadLogTail(3))
		case <-time.After(pollInterval):
		}
	}
}

// awaitDebugAddress returns once run, which has taken p over, listens on DebugAddress or has exited.
func (p *Process) awaitDebugAddress(run *execution) {
	for p.DebugAddress != "" {
		conn, err := net.Dial("tcp", p.DebugAddress)
		if err == nil {
			conn.Close()
			return
		}
		select {
		case <-run.exited:
			return
		case <-time.After(pollInterval):
		}
	}
}

// CheckServing waits for an answer of the mount p.
func (p *Process) CheckServing(ctx context.Context) error { return checkServing(ctx, p.MountPath) }
