package nfsguest

import (
	"bytes"
	"io"
	"net"
	"sync"
)

// Link is the TCP proxy between one mount and a server. It stands for the network, or for a load balancer.
type Link struct {
	listener net.Listener

	mutex   sync.Mutex
	target  string
	sockets map[net.Conn]struct{}
	// resumed is closed unless the link is paused.
	resumed chan struct{}
	// dropCount counts the calls of DropPausedBytes.
	dropCount int
	// onMarker runs under mutex before the next request that has marker, unless that is nil.
	marker   []byte
	onMarker func()
	// onDroppedReply runs under mutex instead of the delivery of a reply, unless it is nil.
	onDroppedReply func()
	// recording, if not nil, gets the bytes from the host.
	recording *bytes.Buffer
}

func newLink(target string) (*Link, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	link := &Link{listener: listener, target: target, sockets: map[net.Conn]struct{}{}, resumed: make(chan struct{})}
	close(link.resumed)
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go link.forwardConnection(client)
		}
	}()
	return link, nil
}

// Pause holds all bytes until Resume. To the server, the host is then like one that is stopped.
func (l *Link) Pause() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.resumed = make(chan struct{})
}

// Resume follows Pause.
func (l *Link) Resume() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-l.resumed:
	default:
		close(l.resumed)
	}
}

// DropPausedBytes is Resume that ends the connections which have held bytes, without delivering those.
func (l *Link) DropPausedBytes() {
	l.mutex.Lock()
	l.dropCount++
	l.mutex.Unlock()
	l.Resume()
}

// DropRepliesAfter discards the bytes from the server, from the next request that has marker until the next SetTarget.
// To the host, the server has then crashed before its reply. isDropped is closed at the first such reply.
func (l *Link) DropRepliesAfter(marker []byte) (isDropped <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	dropped := make(chan struct{})
	l.marker, l.onMarker = marker, func() { l.onDroppedReply = sync.OnceFunc(func() { close(dropped) }) }
	return dropped
}

// PauseAt calls Pause before the next request that has marker, and then closes isPaused.
func (l *Link) PauseAt(marker []byte) (isPaused <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	paused := make(chan struct{})
	l.marker, l.onMarker = marker, func() {
		l.resumed = make(chan struct{})
		close(paused)
	}
	return paused
}

// StartRecording closes the connections, so that the recording starts with a request. stop returns the bytes that the
// host has sent since.
func (l *Link) StartRecording() (stop func() []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for socket := range l.sockets {
		socket.Close()
	}
	l.recording = &bytes.Buffer{}
	return func() []byte {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		recorded := l.recording.Bytes()
		l.recording = nil
		return recorded
	}
}

// SetTarget closes the connections, and leads the next ones to target. With "" they lead nowhere.
func (l *Link) SetTarget(target string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.target, l.marker, l.onDroppedReply = target, nil, nil
	for socket := range l.sockets {
		socket.Close()
	}
	clear(l.sockets)
}

func (l *Link) close() {
	l.listener.Close()
	l.SetTarget("")
	l.Resume()
}

func (l *Link) forwardConnection(client net.Conn) {
	defer client.Close()
	l.mutex.Lock()
	target := l.target
	l.sockets[client] = struct{}{}
	l.mutex.Unlock()
	if target == "" {
		return
	}
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer server.Close()
	go func() {
		_, _ = io.Copy(pausedWriter{l, client, true}, server) // Any error ends the connection.
		client.Close()
	}()
	_, _ = io.Copy(pausedWriter{l, server, false}, client)
}

// pausedWriter waits while its link is paused.
type pausedWriter struct {
	link    *Link
	socket  net.Conn
	isReply bool
}

func (w pausedWriter) Write(data []byte) (int, error) {
	w.link.mutex.Lock()
	if !w.isReply && w.link.marker != nil && bytes.Contains(data, w.link.marker) {
		w.link.marker = nil
		w.link.onMarker()
	}
	if !w.isReply && w.link.recording != nil {
		w.link.recording.Write(data)
	}
	resumed, isDropped := w.link.resumed, w.isReply && w.link.onDroppedReply != nil
	dropCount := w.link.dropCount
	if isDropped {
		w.link.onDroppedReply()
	}
	w.link.mutex.Unlock()
	if isDropped {
		return len(data), nil
	}
	<-resumed
	w.link.mutex.Lock()
	isDropped = dropCount != w.link.dropCount
	w.link.mutex.Unlock()
	if isDropped {
		return 0, net.ErrClosed
	}
	return w.socket.Write(data)
}
