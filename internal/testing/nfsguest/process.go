package nfsguest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
)

// Process is a Python interpreter in the guest, which starts as root. agent.py has its helper functions.
type Process struct {
	conn    net.Conn
	replies *json.Decoder
}

// StartProcess returns a new process, once the guest has booted. It fails if the guest ends instead.
func (g *Guest) StartProcess() (*Process, error) {
	conn, err := g.control.Accept()
	if err == nil {
		_, err = conn.Write([]byte{0})
	}
	if err != nil {
		return nil, fmt.Errorf("start a process in the guest: %w; its console has:\n%s", err, g.ReadConsole())
	}
	return &Process{conn, json.NewDecoder(conn)}, nil
}

// Run executes source, whose variables last for later calls, and returns what it prints. The error of an exception
// has its traceback. If ctx ends first, p can only be closed.
func (p *Process) Run(ctx context.Context, source string) (string, error) {
	defer context.AfterFunc(ctx, p.Close)()
	var reply struct{ Output, Failure string }
	err := json.NewEncoder(p.conn).Encode(source)
	if err == nil {
		err = p.replies.Decode(&reply)
	}
	if reply.Failure != "" {
		err = errors.New(reply.Failure)
	}
	return reply.Output, errors.Join(err, ctx.Err())
}

// Close makes p exit once it is idle.
func (p *Process) Close() { p.conn.Close() }
