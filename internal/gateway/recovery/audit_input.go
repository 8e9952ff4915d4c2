package recovery

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"slices"
)

const gzipMagic = "\x1f\x8b"

// otherCompressionMagics are those of xz, zstd, bzip2, lz4 and zip.
var otherCompressionMagics = []string{"\xfd7zXZ", "\x28\xb5\x2f\xfd", "BZh", "\x04\x22\x4d\x18", "PK\x03\x04"}

// DecodeAuditLog returns the text of file, which logrotate can have compressed.
func DecodeAuditLog(file io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(file)
	header, err := buffered.Peek(8)
	hasMagic := func(magic string) bool { return bytes.HasPrefix(header, []byte(magic)) }
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case hasMagic(gzipMagic):
		return gzip.NewReader(buffered)
	case slices.ContainsFunc(otherCompressionMagics, hasMagic):
		return nil, errors.New("the file is compressed in another format than gzip: decompress it first")
	}
	return buffered, nil
}
