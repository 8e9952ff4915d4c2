package http1

import (
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestResponsesOnOneConnection(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		Serve(t.Context(), listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch request.URL.Path {
			case "/echo":
				body, _ := io.ReadAll(request.Body)
				writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
				_, _ = writer.Write(body)
			case "/truncate":
				writer.Header().Set("Content-Length", "2")
				_, _ = writer.Write([]byte("a"))
			case "/newline":
				writer.Header().Set("Name", "a\r\nOther: b")
			case "/wait":
				assert.Eventually(t, func() bool { return IsDisconnected(writer) }, time.Minute, time.Millisecond)
			case "/abort":
				panic(http.ErrAbortHandler)
			}
		}))
	})

	const (
		get       = "GET / HTTP/1.1\n\n"
		empty     = "HTTP/1.1 200 OK\nContent-Length: 0\n\n"
		echoed    = "HTTP/1.1 200 OK\nContent-Length: 2\n\nab"
		malformed = "HTTP/1.1 400 Bad Request\nConnection: close\n[^H]*malformed request: .*\n"
	)
	for name, testCase := range map[string]struct{ input, expectedPattern string }{
		"pipelined":        {"PUT /echo HTTP/1.1\nContent-Length: 2\n\nab" + get, echoed + empty},
		"chunked":          {"PUT /echo HTTP/1.1\nTransfer-Encoding: chunked\n\n2\nab\n0\n\n" + get, echoed + empty},
		"unread body":      {"PUT / HTTP/1.1\nContent-Length: 2\n\nab" + get, empty + empty},
		"continue":         {"PUT /echo HTTP/1.1\nExpect: 100-continue\nContent-Length: 2\n\nab" + get, "HTTP/1.1 100 Continue\n\n" + echoed + empty},
		"refused continue": {"PUT / HTTP/1.1\nExpect: 100-continue\nContent-Length: 2\n\n" + get, "HTTP/1.1 200 OK\nContent-Length: 0\nConnection: close\n\n"},
		"head":             {"HEAD /truncate HTTP/1.1\n\n" + get, "HTTP/1.1 200 OK\nContent-Length: 2\n\n" + empty},
		"short body":       {"GET /truncate HTTP/1.1\n\n" + get, "HTTP/1.1 200 OK\nContent-Length: 2\n\na"},
		"newline in value": {"GET /newline HTTP/1.1\n\n", "HTTP/1.1 200 OK\nContent-Length: 0\nName: a  Other: b\n\n"},
		"disconnection":    {"GET /wait HTTP/1.1\n\n", empty},
		"abort":            {"GET /abort HTTP/1.1\n\n", ""},
		"malformed":        {"text\n\n" + get, malformed},
		"large header":     {"GET / HTTP/1.1\nName: " + strings.Repeat("a", maxHeaderBytes), malformed},
	} {
		socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		_, err = io.WriteString(socket, strings.ReplaceAll(testCase.input, "\n", "\r\n"))
		require.NoError(t, err, name)
		require.NoError(t, socket.CloseWrite(), name)
		output, err := io.ReadAll(socket)
		require.NoError(t, err, name)
		require.NoError(t, socket.Close())
		require.Regexp(t, "^"+testCase.expectedPattern+"$", regexp.MustCompile("Date: .*\n|\r").ReplaceAllString(string(output), ""), name)
	}
}
