package http1

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func startServer(t *testing.T) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		assert.NoError(t, Serve(t.Context(), listener, func(writer *Response, request *Request) {
			switch request.Path {
			case "/echo":
				body, _ := io.ReadAll(request.Body)
				writer.Header.Set("Content-Length", strconv.Itoa(len(body)))
				_, _ = writer.Write(body)
			case "/truncate":
				writer.Header.Set("Content-Length", "2")
				_, _ = writer.Write([]byte("a"))
			case "/newline":
				writer.Header.Set("Name", "a\r\nOther: b")
			case "/wait":
				assert.Eventually(t, writer.IsDisconnected, time.Minute, time.Millisecond)
			case "/abort":
				panic(http.ErrAbortHandler)
			}
		}))
	})
	return listener
}

func TestResponsesOnOneConnection(t *testing.T) {
	listener := startServer(t)
	const (
		get       = "GET / HTTP/1.1\n\n"
		chunked   = "PUT /echo HTTP/1.1\nTransfer-Encoding: chunked\n\n"
		closed    = "HTTP/1.1 200 OK\nContent-Length: 0\nConnection: close\n\n"
		empty     = "HTTP/1.1 200 OK\nContent-Length: 0\n\n"
		echoed    = "HTTP/1.1 200 OK\nContent-Length: 2\n\nab"
		malformed = "HTTP/1.1 400 Bad Request\nConnection: close\n[^H]*malformed request: .*\n"
	)
	for name, testCase := range map[string]struct{ input, expectedPattern string }{
		"pipelined":   {"PUT /echo HTTP/1.1\nContent-Length: 2\n\nab" + get, echoed + empty},
		"chunked":     {"PUT /echo HTTP/1.1\nTransfer-Encoding: chunked\n\n2\nab\n0\n\n" + get, echoed + empty},
		"unread body": {"PUT / HTTP/1.1\nContent-Length: 2\n\nab" + get, empty + empty},
		"continue": {
			"PUT /echo HTTP/1.1\nExpect: 100-continue\nContent-Length: 2\n\nab" + get,
			"HTTP/1.1 100 Continue\n\n" + echoed + empty,
		},
		"refused continue": {
			"PUT / HTTP/1.1\nExpect: 100-continue\nContent-Length: 2\n\n" + get,
			"HTTP/1.1 200 OK\nContent-Length: 0\nConnection: close\n\n",
		},
		"head":             {"HEAD /truncate HTTP/1.1\n\n" + get, "HTTP/1.1 200 OK\nContent-Length: 2\n\n" + empty},
		"short body":       {"GET /truncate HTTP/1.1\n\n" + get, "HTTP/1.1 200 OK\nContent-Length: 2\n\na"},
		"newline in value": {"GET /newline HTTP/1.1\n\n", "HTTP/1.1 200 OK\nContent-Length: 0\nName: a  Other: b\n\n"},
		"disconnection":    {"GET /wait HTTP/1.1\n\n", empty},
		"abort":            {"GET /abort HTTP/1.1\n\n", ""},
		"chunk trailer":    {chunked + "1;name=value\na\n1\nb\n0\nName: value\n\n" + get, echoed + empty},
		"long chunk":       {chunked + "2\nabc\n0\n\n" + get, "HTTP/1.1 200 OK\nContent-Length: 2\n\nab"},
		"absolute target":  {"PUT http://127.0.0.1/ech%6f HTTP/1.1\ncontent-length: 2\n\nab", echoed},
		"two lengths":      {"PUT /echo HTTP/1.1\nContent-Length: 2\nContent-Length: 3\n\nab" + get, malformed},
		"unknown coding":   {"PUT /echo HTTP/1.1\nTransfer-Encoding: gzip\n\n" + get, malformed},
		"space in name":    {"GET / HTTP/1.1\nName : value\n\n" + get, malformed},
		"close":            {"GET / HTTP/1.1\nConnection: close\n\n" + get, closed},
		"version 1.0":      {"GET / HTTP/1.0\n\n" + get, closed},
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
		require.Regexp(t, "^"+testCase.expectedPattern+"$",
			regexp.MustCompile("Date: .*\n|\r").ReplaceAllString(string(output), ""), name)
	}
}

// The large bodies exceed the kernel's buffers, and the many small ones make the poller batch its events.
func TestConcurrentClientsGetTheirOwnBodies(t *testing.T) {
	url := "http://" + startServer(t).Addr().String() + "/echo"
	large, small := []int{8 << 20}, slices.Repeat([]int{0, 1, 2, 3, 4, 5, 6, 70_000}, 25)
	var clients sync.WaitGroup
	for clientIndex := range 16 {
		clients.Go(func() {
			client := &http.Client{Transport: &http.Transport{}}
			defer client.CloseIdleConnections()
			for _, size := range slices.Concat(large, small, large) {
				expected := bytes.Repeat([]byte{byte(clientIndex)}, size)
				response, err := client.Post(url, "", bytes.NewReader(expected))
				if !assert.NoError(t, err) {
					return
				}
				actual, err := io.ReadAll(response.Body)
				assert.NoError(t, errors.Join(err, response.Body.Close()))
				assert.True(t, bytes.Equal(expected, actual), "client %d, size %d", clientIndex, size)
			}
		})
	}
	clients.Wait()
}

func TestSilentSocketTimesOut(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	poller, err := newPoller()
	require.NoError(t, err)
	var polling sync.WaitGroup
	t.Cleanup(poller.close)
	t.Cleanup(polling.Wait)
	polling.Go(func() { poller.run(t.Context()) })
	socket, err := acceptSocket(listener, poller)
	require.NoError(t, err)
	defer poller.closeSocket(socket)
	source := reader{socket: socket}
	require.ErrorIs(t, source.fillBuffer(socket.getDeadline(10*time.Millisecond)), os.ErrDeadlineExceeded)
}

// FuzzHeader checks that net/http agrees on each request that both parsers accept.
func FuzzHeader(f *testing.F) {
	f.Add("PUT /a%20b+?x=%2F&y HTTP/1.1\r\ncontent-length: 7\r\nx-a:  1 \r\nX-A: 2\r\n\r\n", uint32(0))
	f.Add("GET http://127.0.0.1/a?b HTTP/1.1\nTransfer-Encoding: Chunked\n\n", uint32(1_800_000_000))
	f.Fuzz(func(t *testing.T, text string, seconds uint32) {
		moment := time.Unix(int64(seconds), 0)
		require.Equal(t, moment.UTC().Format(http.TimeFormat), string(AppendTime(nil, moment)))
		var actual Request
		err := actual.ParseHeader(text)
		expected, expectedError := http.ReadRequest(bufio.NewReader(strings.NewReader(text)))
		if err != nil || expectedError != nil || !strings.HasPrefix(expected.URL.Path, "/") || expected.ProtoMinor == 0 {
			return
		}
		require.Equal(t, expected.URL.Path, actual.Path)
		require.Equal(t, expected.URL.RawQuery, actual.RawQuery)
		require.Equal(t, expected.ContentLength, actual.ContentLength)
		require.Equal(t, strings.Join(expected.Header["X-A"], ","), actual.Header.Get("X-A"))
	})
}
