package rpc

import (
	"context"
	"net"
	"slices"
	"sync"

	"duplexfs.dev/duplexfs/internal/pki"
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
	conn, err := dialServer(ctx, address, credentials.ClientConfig(), kindStream, mux)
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
		if err := s.writeBatch(batch); err != nil {
			return written, err
		}
		written += len(batch)
	}
	return written, nil
}

func (s *Stream) writeBatch(batch []byte) error {
	output := acquireBuffer(len(batch) + tlsOverheadBytes)
	defer output.release()
	s.conn.socket.setOutput(output)
	_, err := s.conn.tls.Write(batch)
	s.conn.socket.setOutput(nil)
	if err != nil {
		return err
	}
	if remainder := s.conn.socket.writeAvailable(output.data); len(remainder) > 0 {
		_, err = s.Conn.Write(remainder)
	}
	return err
}
