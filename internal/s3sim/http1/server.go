// Package http1 owns the simulated store's HTTP/1.1 connections. It parses requests with net/http,
// but replaces http.Server, which starts a goroutine and a context for each request and sends a
// response of a few kilobytes in several writes.
package http1

import (
	"bufio"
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

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// IdleTimeout is Amazon S3's limit on a request or a response that makes no progress.
	IdleTimeout = 20 * time.Second

	keepAliveTimeout    = 5 * time.Minute
	lingerTimeout       = time.Second
	acceptRetryInterval = 100 * time.Millisecond

	readBufferBytes = 16 << 10
	maxHeaderBytes  = 32 << 10
	maxDrainBytes   = 256 << 10
)

var errHeaderTooLarge = errors.New("the request header is too large")

// Serve serves handler on listener until ctx ends, and returns once every handler has returned.
// A handler sets Content-Length before it writes a body, or else its connection is not reused. It
// can panic with http.ErrAbortHandler to close the connection. A request has no context.
func Serve(ctx context.Context, listener *net.TCPListener, handler http.Handler) {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { listener.Close() })
	for ctx.Err() == nil {
		socket, err := listener.AcceptTCP()
		if err != nil {
			if clock.Sleep(ctx, acceptRetryInterval) == nil {
				slog.Warn("accept failed", "address", listener.Addr(), "error", err)
			}
			continue
		}
		connections.Go(func() {
			defer socket.Close()
			defer context.AfterFunc(ctx, func() { socket.Close() })()
			serveConnection(socket, handler)
		})
	}
}

// connection adds timeouts and the header limit to the reads of a socket.
type connection struct {
	socket *net.TCPConn
	// headerDeadline is zero while a body is being read.
	headerDeadline  time.Time
	headerByteCount int
}

func (c *connection) Read(buffer []byte) (int, error) {
	deadline := c.headerDeadline
	if deadline.IsZero() {
		deadline = time.Now().Add(IdleTimeout)
	} else if c.headerByteCount >= maxHeaderBytes {
		return 0, errHeaderTooLarge
	}
	if err := c.socket.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	count, err := c.socket.Read(buffer)
	c.headerByteCount += count
	return count, err
}

func serveConnection(socket *net.TCPConn, handler http.Handler) {
	defer func() {
		failure := recover()
		if err, _ := failure.(error); failure != nil && !errors.Is(err, http.ErrAbortHandler) {
			slog.Error("an HTTP handler panicked", "panic", failure, "stack", string(debug.Stack()))
		}
	}()
	source := &connection{socket: socket}
	reader := bufio.NewReaderSize(source, readBufferBytes)
	writer := &responseWriter{socket: socket, header: http.Header{}}
	for !writer.closesConnection {
		source.headerDeadline, source.headerByteCount = time.Now().Add(keepAliveTimeout), 0
		if _, err := reader.Peek(1); err != nil {
			return
		}
		source.headerDeadline = time.Now().Add(IdleTimeout)
		request, err := http.ReadRequest(reader)
		source.headerDeadline = time.Time{}
		writer.reset()
		if err == nil {
			serveRequest(writer, request, handler)
		} else {
			http.Error(writer, "malformed request: "+err.Error(), http.StatusBadRequest)
		}
		if _, err := writer.Write(nil); err != nil {
			return
		}
		writer.closesConnection = writer.closesConnection || writer.remainingBytes != 0
	}
	// Closing with unread input would reset the connection, and could discard the response.
	if socket.CloseWrite() == nil && socket.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		_, _ = io.Copy(io.Discard, socket)
	}
}

func serveRequest(writer *responseWriter, request *http.Request, handler http.Handler) {
	writer.closesConnection, writer.omitsBody = request.Close || !request.ProtoAtLeast(1, 1), request.Method == http.MethodHead
	body := &requestBody{ReadCloser: request.Body, writer: writer, hasEnded: request.ContentLength == 0}
	body.expectsContinue = strings.EqualFold(request.Header.Get("Expect"), "100-continue")
	request.Body = body
	handler.ServeHTTP(writer, request)
	if !body.hasEnded && !body.expectsContinue {
		_, _ = io.CopyN(io.Discard, body, maxDrainBytes)
	}
	writer.closesConnection = writer.closesConnection || !body.hasEnded
}

// requestBody sends 100 Continue at its first read, if the client waits for that.
type requestBody struct {
	io.ReadCloser
	writer                    *responseWriter
	expectsContinue, hasEnded bool
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if b.expectsContinue {
		b.expectsContinue = false
		if err := b.writer.sendBuffers([]byte("HTTP/1.1 100 Continue\r\n\r\n")); err != nil {
			return 0, err
		}
	}
	count, err := b.ReadCloser.Read(buffer)
	b.hasEnded = errors.Is(err, io.EOF)
	return count, err
}
