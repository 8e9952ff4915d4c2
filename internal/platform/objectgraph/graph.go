package objectgraph

import (
	"bufio"
	"encoding/binary"
	"io"
)

const (
	// minPartBytes is the length from which a byte slice is a part of its own, which spares it several copies.
	minPartBytes = 1024
	bufferBytes  = 64 << 10
)

// The indexes of Graph.Parts.
const (
	namesPart = iota
	objectsPart
	firstBytesPart
)

// Graph is the encoding of a root and of all that it refers to.
type Graph struct {
	// Parts has the field names, the objects, and then each long byte slice, whose memory it shares.
	Parts [][]byte
	// Descriptors has the values of the fields with the rule descriptor. The objects have their indexes.
	Descriptors []int
}

// CountBytes returns the length of all Parts.
func (g *Graph) CountBytes() (byteCount int) {
	for _, part := range g.Parts {
		byteCount += len(part)
	}
	return byteCount
}

// WriteParts writes the number of Parts, and then the length and the bytes of each. Numbers are unsigned varints.
func (g *Graph) WriteParts(destination io.Writer) error {
	writer := bufio.NewWriterSize(destination, bufferBytes) // Flush reports the first error.
	_, _ = writer.Write(binary.AppendUvarint(nil, uint64(len(g.Parts))))
	for _, part := range g.Parts {
		_, _ = writer.Write(binary.AppendUvarint(writer.AvailableBuffer(), uint64(len(part))))
		_, _ = writer.Write(part)
	}
	return writer.Flush()
}

// ReadParts reads what WriteParts has written.
func (g *Graph) ReadParts(source io.Reader) error {
	reader := bufio.NewReaderSize(source, bufferBytes)
	count, err := binary.ReadUvarint(reader)
	for err == nil && uint64(len(g.Parts)) < count {
		var length uint64
		length, err = binary.ReadUvarint(reader)
		if err == nil {
			g.Parts = append(g.Parts, make([]byte, length))
			_, err = io.ReadFull(reader, g.Parts[len(g.Parts)-1])
		}
	}
	return err
}
