package http1

import (
	"errors"
	"fmt"
	"io"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"
)

const (
	maxHeaderBytes = 32 << 10
	// maxFieldCount bounds the quadratic cost of searching Fields.
	maxFieldCount = 2048
)

// Field is a header or a query parameter.
type Field struct{ Name, Value string }

// Fields is a list, because a search among ten names is cheaper than a map.
type Fields []Field

func (f Fields) findIndex(name string) int {
	for index := range f {
		if f[index].Name == name {
			return index
		}
	}
	return -1
}

// Has reports whether a field is called name.
func (f Fields) Has(name string) bool { return f.findIndex(name) >= 0 }

// Get returns the value of the first field called name, or an empty string.
func (f Fields) Get(name string) string {
	index := f.findIndex(name)
	if index < 0 {
		return ""
	}
	return f[index].Value
}

// Set replaces the value of the first field called name, or adds a field.
func (f *Fields) Set(name, value string) {
	index := f.findIndex(name)
	if index < 0 {
		*f = append(*f, Field{name, value})
	} else {
		(*f)[index].Value = value
	}
}

// Request is valid until its handler returns. Its strings stay valid, but each retains the whole header.
type Request struct {
	Method string
	// Path is decoded, and RawQuery is not.
	Path, RawQuery string
	// Header has names in canonical form, each once. The values of a repeated header are joined by commas.
	Header Fields
	// ContentLength is -1 for a chunked body.
	ContentLength int64
	Body          io.Reader

	closesConnection bool
}

// ParseHeader sets every field except Body from text, which holds the request line and the header lines.
func (r *Request) ParseHeader(text string) error {
	*r = Request{Header: r.Header[:0]}
	line, text := cutLine(text)
	err := r.parseRequestLine(line)
	for line, text = cutLine(text); line != "" && err == nil; line, text = cutLine(text) {
		err = r.addHeader(line)
	}
	if err != nil {
		return err
	}
	for option := range strings.SplitSeq(r.Header.Get("Connection"), ",") {
		r.closesConnection = r.closesConnection || strings.EqualFold(trimSpaces(option), "close")
	}
	return r.parseContentLength()
}

func cutLine(text string) (line, rest string) {
	line, rest, _ = strings.Cut(text, "\n")
	return strings.TrimSuffix(line, "\r"), rest
}

func trimSpaces(text string) string { return textproto.TrimString(text) }

func hasControlCharacter(text string) bool {
	for _, octet := range []byte(text) {
		if octet < ' ' && octet != '\t' || octet == 0x7f {
			return true
		}
	}
	return false
}

var isTokenCharacter = func() (table [256]bool) {
	for octet := byte('!'); octet <= '~'; octet++ {
		table[octet] = strings.IndexByte(`"(),/:;<=>?@[\]{}`, octet) < 0
	}
	return table
}()

func isToken(text string) bool {
	for _, octet := range []byte(text) {
		if !isTokenCharacter[octet] {
			return false
		}
	}
	return text != ""
}

func (r *Request) parseRequestLine(line string) (err error) {
	method, rest, _ := strings.Cut(line, " ")
	target, protocol, _ := strings.Cut(rest, " ")
	if !isToken(method) || hasControlCharacter(target) || protocol != "HTTP/1.1" && protocol != "HTTP/1.0" {
		return fmt.Errorf("the request line is %q, expected METHOD TARGET HTTP/1.1", line)
	}
	r.Method, r.closesConnection = method, protocol == "HTTP/1.0"
	if !strings.HasPrefix(target, "/") {
		absolute, err := url.ParseRequestURI(target)
		if err != nil {
			return err
		}
		target = absolute.RequestURI()
	}
	r.Path, r.RawQuery, _ = strings.Cut(target, "?")
	if strings.IndexByte(r.Path, '%') >= 0 {
		r.Path, err = url.PathUnescape(r.Path)
	}
	return err
}

func (r *Request) addHeader(line string) error {
	name, value, hasValue := strings.Cut(line, ":")
	if !hasValue || !isToken(name) || hasControlCharacter(value) {
		return fmt.Errorf("the header line is %q, expected NAME: VALUE", line)
	}
	if len(r.Header) == maxFieldCount {
		return fmt.Errorf("the request has more than %d headers", maxFieldCount)
	}
	name, value = textproto.CanonicalMIMEHeaderKey(name), trimSpaces(value)
	index := r.Header.findIndex(name)
	if index < 0 {
		r.Header = append(r.Header, Field{name, value})
	} else {
		r.Header[index].Value += "," + value
	}
	return nil
}

func (r *Request) parseContentLength() error {
	switch {
	case r.Header.Has("Transfer-Encoding"):
		coding := r.Header.Get("Transfer-Encoding")
		if !strings.EqualFold(coding, "chunked") {
			return fmt.Errorf("the header Transfer-Encoding is %q, expected chunked", coding)
		}
		r.ContentLength = -1
	case r.Header.Has("Content-Length"):
		length, err := strconv.ParseUint(r.Header.Get("Content-Length"), 10, 63)
		if err != nil {
			return fmt.Errorf("the header Content-Length is %q, expected a number", r.Header.Get("Content-Length"))
		}
		r.ContentLength = int64(length)
	}
	return nil
}

// ParseQuery decodes a query string, and keeps the order of its parameters.
func ParseQuery(rawQuery string) (Fields, error) {
	if rawQuery == "" {
		return nil, nil
	}
	count := strings.Count(rawQuery, "&") + 1
	if count > maxFieldCount || strings.IndexByte(rawQuery, ';') >= 0 {
		return nil, fmt.Errorf("it has a semicolon or more than %d parameters", maxFieldCount)
	}
	query := make(Fields, 0, count)
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		if parameter == "" {
			continue
		}
		encodedName, encodedValue, _ := strings.Cut(parameter, "=")
		name, nameError := url.QueryUnescape(encodedName)
		value, valueError := url.QueryUnescape(encodedValue)
		if nameError != nil || valueError != nil {
			return nil, errors.Join(nameError, valueError)
		}
		query = append(query, Field{name, value})
	}
	return query, nil
}
