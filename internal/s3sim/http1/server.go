// Package http1 owns the simulated store's HTTP/1.1 connections. It replaces net/http, whose maps, timers and
// wake-ups for each request cost more than the store's own work. See journal/decisions/store-front-end.md.
package http1

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// IdleTimeout is Amazon S3's limit on a request or a response that makes no progress.
	IdleTimeout = 20 * time.Second

	keepAliveTimeout    = 5 * time.Minute
	lingerTimeout       = time.Second
	acceptRetryInterval = 100 * time.Millisecond

	maxDrainBytes = 256 << 10
)

// Handler answers one request. It can panic with http.ErrAbortHandler to close the connection.
type Handler func(*Response, *Request)

// Serve serves handler on listener until ctx ends, and returns once every handler has returned.
func Serve(ctx context.Context, listener *net.TCPListener, handler Handler) error {
	poller, err := newPoller()
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	defer poller.close()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer poller.stopSockets()
	tasks.Go(func() { poller.run(ctx) })
	context.AfterFunc(ctx, func() { listener.Close() })
	for ctx.Err() == nil {
		socket, err := acceptSocket(listener, poller)
		if err == nil {
			tasks.Go(func() { serveConnection(socket, handler) })
		} else if clock.Sleep(ctx, acceptRetryInterval) == nil {
			slog.Warn("accept failed", "address", listener.Addr(), "error", err)
		}
	}
	return nil
}

func acceptSocket(listener *net.TCPListener, poller *poller) (*socket, error) {
	accepted, err := listener.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return openSocket(poller, accepted)
}

// connection holds the state that the requests of one socket reuse.
type connection struct {
	source   reader
	request  Request
	body     requestBody
	response Response
}

func serveConnection(socket *socket, handler Handler) {
	defer socket.poller.closeSocket(socket)
	defer func() {
		failure := recover()
		if err, _ := failure.(error); failure != nil && !errors.Is(err, http.ErrAbortHandler) {
			slog.Error("an HTTP handler panicked", "panic", failure, "stack", string(debug.Stack()))
		}
	}()
	c := &connection{source: reader{socket: socket}}
	for !c.response.closesConnection && c.response.remainingBytes == 0 {
		if len(c.source.unread) == 0 && c.source.fillBuffer(socket.getDeadline(keepAliveTimeout)) != nil {
			return
		}
		c.serveRequest(handler)
		_, err := c.response.Write(nil)
		if err != nil {
			return
		}
	}
	// Closing with unread input would reset the connection, and could discard the response.
	deadline := socket.getDeadline(lingerTimeout)
	for err := unix.Shutdown(socket.descriptor, unix.SHUT_WR); err == nil && socket.getDeadline(0) < deadline; {
		c.source.discardBytes(len(c.source.unread))
		err = c.source.fillBuffer(deadline)
	}
}

func (c *connection) serveRequest(handler Handler) {
	request, response, body := &c.request, &c.response, &c.body
	*response = Response{Status: http.StatusOK, Header: response.Header[:0], socket: c.source.socket}
	text, err := c.source.readLines(true)
	if err == nil {
		err = request.ParseHeader(text)
	}
	if err != nil {
		response.closesConnection = true
		response.SendError(http.StatusBadRequest, "malformed request: "+err.Error())
		return
	}
	response.closesConnection, response.omitsBody = request.closesConnection, request.Method == http.MethodHead
	*body = requestBody{
		source: &c.source, remainingBytes: max(request.ContentLength, 0), isChunked: request.ContentLength < 0,
		expectsContinue: strings.EqualFold(request.Header.Get("Expect"), "100-continue"),
	}
	if request.ContentLength == 0 {
		body.err = io.EOF
	}
	request.Body = body
	handler(response, request)
	if !body.hasEnded() && !body.expectsContinue {
		_, _ = io.CopyN(io.Discard, body, maxDrainBytes)
	}
	response.closesConnection = response.closesConnection || !body.hasEnded()
}
