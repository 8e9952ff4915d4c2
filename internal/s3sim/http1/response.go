package http1

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Response sends its header together with the first bytes of its body. It is valid until its handler returns.
type Response struct {
	Status int
	// Header keeps the letter case of its names. Without Content-Length, a body ends the connection.
	Header Fields

	socket *socket
	// remainingBytes is the difference between Content-Length and the bytes written.
	remainingBytes                            int64
	isHeaderSent, omitsBody, closesConnection bool
	// err is the first failure to send.
	err error
}

// Write sends data, after the header if this is the first call.
func (r *Response) Write(data []byte) (int, error) {
	var header, body []byte
	if !r.omitsBody {
		body = data
	}
	if !r.isHeaderSent {
		buffer := buffers.Get().(*[bufferBytes]byte)
		defer buffers.Put(buffer)
		header, r.isHeaderSent = r.appendHeader(buffer[:0], len(body) > 0), true
	}
	r.remainingBytes -= int64(len(body))
	if r.err == nil {
		r.err = r.socket.sendBuffers(header, body)
	}
	if r.err != nil {
		return 0, r.err
	}
	return len(data), nil
}

// SendDocument sends a whole response. It ignores an error, which means that the client has left.
func (r *Response) SendDocument(status int, contentType string, body []byte) {
	r.Status = status
	r.Header.Set("Content-Type", contentType)
	r.Header.Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = r.Write(body)
}

// SendError sends message as plain text.
func (r *Response) SendError(status int, message string) {
	r.SendDocument(status, "text/plain; charset=utf-8", []byte(message+"\n"))
}

var newlineReplacer = strings.NewReplacer("\r", " ", "\n", " ")

func (r *Response) appendHeader(buffer []byte, hasBody bool) []byte {
	buffer = strconv.AppendInt(append(buffer, "HTTP/1.1 "...), int64(r.Status), 10)
	buffer = append(append(append(buffer, ' '), http.StatusText(r.Status)...), "\r\nDate: "...)
	buffer = append(AppendTime(buffer, time.Now()), "\r\n"...)
	switch length := r.Header.Get("Content-Length"); {
	case r.omitsBody || r.Status == http.StatusNoContent || r.Status == http.StatusNotModified:
	case length != "":
		r.remainingBytes, _ = strconv.ParseInt(length, 10, 64)
	case hasBody:
		r.closesConnection = true
	default:
		buffer = append(buffer, "Content-Length: 0\r\n"...)
	}
	if r.closesConnection {
		buffer = append(buffer, "Connection: close\r\n"...)
	}
	for _, field := range r.Header {
		if strings.IndexByte(field.Value, '\n') >= 0 || strings.IndexByte(field.Value, '\r') >= 0 {
			field.Value = newlineReplacer.Replace(field.Value)
		}
		buffer = append(append(append(append(buffer, field.Name...), ": "...), field.Value...), "\r\n"...)
	}
	return append(buffer, "\r\n"...)
}

// AppendTime appends moment in http.TimeFormat, without the cost of interpreting that layout.
func AppendTime(buffer []byte, moment time.Time) []byte {
	moment = moment.UTC()
	year, month, day := moment.Date()
	hour, minute, second := moment.Clock()
	buffer = appendDigits(append(append(buffer, moment.Weekday().String()[:3]...), ", "...), day)
	buffer = append(append(append(buffer, ' '), month.String()[:3]...), ' ')
	buffer = append(appendDigits(appendDigits(buffer, year/100), year%100), ' ')
	buffer = appendDigits(append(appendDigits(append(appendDigits(buffer, hour), ':'), minute), ':'), second)
	return append(buffer, " GMT"...)
}

func appendDigits(buffer []byte, number int) []byte {
	return append(buffer, '0'+byte(number/10), '0'+byte(number%10))
}

// IsDisconnected reports whether the client has closed the connection.
func (r *Response) IsDisconnected() bool {
	descriptors := []unix.PollFd{{Fd: int32(r.socket.descriptor), Events: unix.POLLRDHUP}}
	_, _ = unix.Poll(descriptors, 0) // A failure leaves Revents at 0.
	return descriptors[0].Revents != 0 || r.socket.isStopped.Load()
}
