package http1

import (
	"bytes"
	"net"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// responseWriter sends the header of a response together with the first bytes of its body.
type responseWriter struct {
	socket *net.TCPConn
	header http.Header
	status int
	// encodedHeader is empty until the first Write.
	encodedHeader bytes.Buffer
	// remainingBytes is the difference between Content-Length and the bytes written.
	remainingBytes              int64
	omitsBody, closesConnection bool
	// err is the first failure to send.
	err error
}

func (w *responseWriter) reset() {
	clear(w.header)
	w.encodedHeader.Reset()
	w.status, w.omitsBody = http.StatusOK, false
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(status int) { w.status = status }

func (w *responseWriter) Write(data []byte) (int, error) {
	var header, body []byte
	if !w.omitsBody {
		body = data
	}
	if w.encodedHeader.Len() == 0 {
		header = w.encodeHeader(len(body) > 0)
	}
	w.remainingBytes -= int64(len(body))
	if len(header)+len(body) > 0 && w.err == nil {
		w.err = w.sendBuffers(header, body)
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

func (w *responseWriter) encodeHeader(hasBody bool) []byte {
	start := strconv.AppendInt(append(w.encodedHeader.AvailableBuffer(), "HTTP/1.1 "...), int64(w.status), 10)
	start = append(append(append(start, ' '), http.StatusText(w.status)...), "\r\nDate: "...)
	w.encodedHeader.Write(append(time.Now().UTC().AppendFormat(start, http.TimeFormat), "\r\n"...))
	switch length := w.header["Content-Length"]; {
	case w.omitsBody || w.status == http.StatusNoContent || w.status == http.StatusNotModified:
	case length != nil:
		w.remainingBytes, _ = strconv.ParseInt(length[0], 10, 64)
	case hasBody:
		w.closesConnection = true
	default:
		w.encodedHeader.WriteString("Content-Length: 0\r\n")
	}
	if w.closesConnection {
		w.encodedHeader.WriteString("Connection: close\r\n")
	}
	_ = w.header.Write(&w.encodedHeader) // Writes to a bytes.Buffer do not fail.
	w.encodedHeader.WriteString("\r\n")
	return w.encodedHeader.Bytes()
}

func (w *responseWriter) sendBuffers(buffers ...[]byte) error {
	if err := w.socket.SetWriteDeadline(time.Now().Add(IdleTimeout)); err != nil {
		return err
	}
	_, err := (*net.Buffers)(&buffers).WriteTo(w.socket)
	return err
}

// IsDisconnected reports whether the client has closed the connection of writer, which comes from Serve.
func IsDisconnected(writer http.ResponseWriter) bool {
	descriptors := []unix.PollFd{{Events: unix.POLLRDHUP}}
	socket, err := writer.(*responseWriter).socket.SyscallConn()
	if err == nil {
		err = socket.Control(func(descriptor uintptr) {
			descriptors[0].Fd = int32(descriptor)
			_, _ = unix.Poll(descriptors, 0) // A failure leaves Revents at 0.
		})
	}
	return err != nil || descriptors[0].Revents != 0
}
