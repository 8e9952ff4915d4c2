package bucket

import (
	"bufio"
	"bytes"
	"net/http"
	"strconv"
	"strings"
)

// headerList has the headers of a response. Names keep their case, and a name can repeat.
type headerList []field

// Get returns the first value of name, or "".
func (h headerList) Get(name string) string {
	for index := range h {
		if isHeaderName(h[index].name, name) {
			return h[index].value
		}
	}
	return ""
}

func isHeaderName(actual, expected string) bool {
	return len(actual) == len(expected) && strings.EqualFold(actual, expected)
}

func newHeaderList(header http.Header) headerList {
	list := make(headerList, 0, len(header))
	for name, values := range header {
		for _, value := range values {
			list = append(list, field{name, value})
		}
	}
	return list
}

// plainHead is the head of a final HTTP/1.1 response that keeps its connection and states the length of its body.
type plainHead struct {
	httpStatus    int
	header        headerList
	contentLength int64
}

// readPlainHead parses such a head with two allocations, where http.ReadResponse makes about 30. It consumes nothing
// and reports false for any other head, and for one that has not arrived in one read.
func readPlainHead(reader *bufio.Reader) (head plainHead, isPlain bool) {
	const terminator = "\r\n\r\n"
	buffered, _ := reader.Peek(reader.Buffered())
	length := bytes.Index(buffered, []byte(terminator))
	if length < 0 {
		return head, false
	}
	head, isPlain = parsePlainHead(string(buffered[:length]))
	if isPlain {
		_, _ = reader.Discard(length + len(terminator))
	}
	return head, isPlain
}

func parsePlainHead(text string) (head plainHead, isPlain bool) {
	statusLine, text, hasHeaders := strings.Cut(text, "\r\n")
	statusText, isHTTP11 := strings.CutPrefix(statusLine, "HTTP/1.1 ")
	code, _, _ := strings.Cut(statusText, " ")
	head.httpStatus, _ = strconv.Atoi(code)
	if !isHTTP11 || len(code) != 3 || head.httpStatus < http.StatusOK || !isPlainValue(statusText) || !hasHeaders {
		return head, false
	}
	head.header, head.contentLength = make(headerList, 0, strings.Count(text, "\n")+1), -1
	for line := range strings.SplitSeq(text, "\r\n") {
		name, value, hasColon := strings.Cut(line, ":")
		value = strings.Trim(value, " ")
		if !hasColon || !isPlainName(name) || !isPlainValue(value) || isHeaderName(name, "transfer-encoding") ||
			isHeaderName(name, "connection") && value != "keep-alive" {
			return head, false
		}
		if isHeaderName(name, "content-length") {
			length, err := strconv.ParseUint(value, 10, 63)
			if err != nil || head.contentLength >= 0 {
				return head, false
			}
			head.contentLength = int64(length)
		}
		head.header = append(head.header, field{name, value})
	}
	mayHaveBody := head.httpStatus != http.StatusNoContent && head.httpStatus != http.StatusNotModified
	return head, head.contentLength >= 0 && mayHaveBody
}

func isPlainName(name string) bool {
	for index := range len(name) {
		switch character := name[index]; {
		case 'a' <= character && character <= 'z', 'A' <= character && character <= 'Z':
		case '0' <= character && character <= '9', character == '-', character == '_':
		default:
			return false
		}
	}
	return name != ""
}

// isPlainValue reports whether value has no control character.
func isPlainValue(value string) bool {
	for index := range len(value) {
		if value[index] < ' ' || value[index] == 0x7f {
			return false
		}
	}
	return true
}
