package rpc

import (
	"context"
	"net"
	"slices"
	"sync"

	"duplexfs.dev/duplexfs/internal/platform/pki"
)

// Stream is an authenticated byte stream between two nodes, for traffic that must not queue behind
// calls. It shares the listener, authorization and injected partitions of calls.
type Stream struct {
	net.Conn
	conn       *Conn
	writeMutex sync.Mutex
}

// DialStream opens a stream to Server.ServeStream at address. It fails as Dial does.
func DialStream(ctx context.Context, address string, credentials *pki.Credentials, mux *Mux) (*Stream, error) {
	conn, err := dialServer(ctx, address, credentials.ClientConfig(), pki.RoleNode, kindStream, mux)
	if err != nil {
		return nil, err
	}
	return newStream(conn), nil
}

func newStream(conn *Conn) *Stream { return &Stream{Conn: conn.socket.TCPConn, conn: conn} }

// Identity returns the verified identity of the other end.
func (s *Stream) Identity() pki.Identity { return s.conn.identity }

// Read implements net.Conn.
func (s *Stream) Read(destination []byte) (int, error) {
	for {
		count, err := s.conn.tls.Read(destination)
		if !s.conn.dropsFrame(false) {
			return count, err
		}
		if err != nil {
			return 0, err
		}
	}
}

// Write implements net.Conn.
func (s *Stream) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.conn.dropsFrame(true) {
		if s.conn.IsClosed() {
			return 0, net.ErrClosed
		}
		return len(data), nil
	}
	written := 0
	for batch := range slices.Chunk(data, socketBatchBytes-tlsOverheadBytes) {
		if err := s.finishBatch(s.startBatch(batch)); err != nil {
			return written, err
		}
		written += len(batch)
	}
	return written, nil
}

// TryWrite sends data without blocking, which saves a caller that must not block the hand-off to a
// writer goroutine. It returns false, having sent nothing, if data is large or an earlier write is
// still in progress. A failure closes the stream.
func (s *Stream) TryWrite(data []byte) bool {
	if len(data) > socketBatchBytes-tlsOverheadBytes || s.conn.dropsFrame(true) || !s.writeMutex.TryLock() {
		return false
	}
	finish := func(remainder []byte, err error) {
		if s.finishBatch(remainder, err) != nil {
			s.conn.Close()
		}
		s.writeMutex.Unlock()
	}
	if remainder, err := s.startBatch(data); len(remainder) > 0 {
		go finish(remainder, err)
	} else {
		finish(nil, err)
	}
	return true
}

// startBatch encrypts batch and returns the part that the kernel did not accept at once.
func (s *Stream) startBatch(batch []byte) (remainder []byte, err error) {
	output := acquireBuffer(len(batch) + tlsOverheadBytes)
	s.conn.socket.setOutput(output)
	_, err = s.conn.tls.Write(batch)
	s.conn.socket.setOutput(nil)
	if remainder = s.conn.socket.writeAvailable(output.data); len(remainder) == 0 {
		output.release()
	}
	return remainder, err
}

func (s *Stream) finishBatch(remainder []byte, err error) error {
	if err == nil && len(remainder) > 0 {
		_, err = s.Conn.Write(remainder)
	}
	return err
}
