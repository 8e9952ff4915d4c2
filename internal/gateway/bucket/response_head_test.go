package bucket

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const usualHead = "HTTP/1.1 200 OK\r\nx-amz-meta-a: 1\r\nX-Amz-Meta-A:  2 \r\nContent-Length: 4\r\nETag: \"e\"\r\n\r\n"

func newFilledReader(text string) *bufio.Reader {
	reader := bufio.NewReader(strings.NewReader(text))
	_, _ = reader.Peek(1)
	return reader
}

func TestUsualHeadIsPlain(t *testing.T) {
	head, isPlain := readPlainHead(newFilledReader(usualHead + "body"))
	require.True(t, isPlain)
	object := decodeObject("key", head.header)
	require.Equal(t, map[string]string{"a": "1,2"}, object.Metadata.User)
	require.Equal(t, `"e"`, object.ETag)
	require.EqualValues(t, 4, object.Size)
}

func FuzzPlainHeadEqualsThatOfNetHTTP(f *testing.F) {
	for _, line := range []string{
		"A: b", "Connection: close", "Connection: keep-alive", "Transfer-Encoding: chunked", "Content-Length: 5",
		" folded", "A : b", "A: b\nB: c", "A:\tb", ": b", "A", "A: \x7f", "A: \xc3\xa4", "Trailer: A",
	} {
		f.Add("HTTP/1.1 200 OK\r\nContent-Length: 4\r\n" + line + "\r\n\r\nbody")
	}
	for _, line := range []string{
		"HTTP/1.0 200 OK", "HTTP/1.1 100 Continue", "HTTP/1.1 204 No Content", "HTTP/1.1 404", "HTTP/1.1 2000 OK",
		"HTTP/1.1 200 OK\nConnection: close",
	} {
		f.Add(line + "\r\nContent-Length: 4\r\n\r\nbody")
	}
	f.Add("HTTP/1.1 200 OK\r\nContent-Length: +4\r\n\r\nbody")
	f.Add("HTTP/1.1 200 OK\r\nA: b\r\n\r\nbody")
	f.Add(usualHead[:len(usualHead)-1])
	f.Fuzz(func(t *testing.T, text string) {
		reader, reference := newFilledReader(text), newFilledReader(text)
		head, isPlain := readPlainHead(reader)
		if isPlain {
			expected, err := http.ReadResponse(reference, nil)
			require.NoError(t, err)
			require.False(t, expected.Close)
			require.Equal(t, expected.StatusCode, head.httpStatus)
			require.Equal(t, expected.ContentLength, head.contentLength)
			actual := http.Header{}
			for _, item := range head.header {
				actual.Add(item.name, item.value)
			}
			if actual.Get("Pragma") == "" { // net/http derives a header from it.
				require.Equal(t, expected.Header, actual)
			}
		}
		rest, _ := io.ReadAll(reader)
		expectedRest, _ := io.ReadAll(reference)
		require.Equal(t, string(expectedRest), string(rest))
	})
}
