package rpc

import "duplexfs.dev/duplexfs/internal/platform/pki"

// SetRefusal makes the calls of other processes fail with err, until it is called with nil.
func (m *Mux) SetRefusal(err error) { m.refusal.Store(&err) }

// ExemptFromRefusal keeps the registered methods ids available during SetRefusal.
func (m *Mux) ExemptFromRefusal(ids ...MethodID) {
	for _, id := range ids {
		m.handlers[id].Load().ignoresRefusal.Store(true)
	}
}

func (m *Mux) getRefusal(called *handler) error {
	if refusal := m.refusal.Load(); refusal != nil && !called.ignoresRefusal.Load() {
		return *refusal
	}
	return nil
}

// AbortCalls closes each connection on which a peer with one of roles has a call in progress. The peer
// then gets status.Unavailable, even if the handler is blocked in a system call.
func (s *Server) AbortCalls(roles pki.Role, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for conn := range s.conns {
		conn.mutex.Lock()
		hasCalls := conn.served.callCount > 0
		conn.mutex.Unlock()
		if hasCalls && conn.identity.Role&roles != 0 {
			conn.closeWithCause(cause)
		}
	}
}
