package http1

import (
	"io"
	"strconv"
	"strings"
)

// requestBody reads a body with a Content-Length or in the chunked transfer coding.
type requestBody struct {
	source *reader
	// remainingBytes counts the unread bytes of the body, or of its current chunk.
	remainingBytes       int64
	isChunked, isInChunk bool
	// expectsContinue says that the client waits for 100 Continue, which the first Read sends.
	expectsContinue bool
	// err is returned by every Read after the first that fails or reaches the end.
	err error
}

func (b *requestBody) hasEnded() bool { return b.err == io.EOF } //nolint:errorlint // Only the plain value is the end.

func (b *requestBody) Read(buffer []byte) (count int, err error) {
	if b.err == nil && b.expectsContinue {
		b.expectsContinue = false
		b.err = b.source.socket.sendBuffers([]byte("HTTP/1.1 100 Continue\r\n\r\n"), nil)
	}
	if b.err == nil && b.remainingBytes == 0 {
		b.err = b.startChunk()
	}
	if b.err != nil || len(buffer) == 0 {
		return 0, b.err
	}
	count, err = b.source.readBytes(buffer[:min(int64(len(buffer)), b.remainingBytes)])
	b.remainingBytes -= int64(count)
	b.err = convertEOF(err)
	if b.remainingBytes == 0 && !b.isChunked {
		b.err = io.EOF
	}
	return count, b.err
}

// startChunk reads the end of the previous chunk and the size of the next. After the last one it returns io.EOF.
func (b *requestBody) startChunk() error {
	if b.isInChunk {
		line, err := b.source.readLines(false)
		if err != nil {
			return err
		}
		if line != "\r\n" {
			return errMalformedChunk
		}
	}
	line, err := b.source.readLines(false)
	if err != nil {
		return err
	}
	line, hasTerminator := strings.CutSuffix(line, "\r\n")
	sizeText, _, _ := strings.Cut(line, ";")
	size, err := strconv.ParseUint(trimSpaces(sizeText), 16, 63)
	if err != nil || !hasTerminator {
		return errMalformedChunk
	}
	b.remainingBytes, b.isInChunk = int64(size), true
	if size > 0 {
		return nil
	}
	_, err = b.source.readLines(true) // S3 has no use for the trailer of this coding.
	if err != nil {
		return err
	}
	return io.EOF
}
