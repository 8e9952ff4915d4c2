package state

const (
	// maxArenaValueBytes is the largest value that a partition copies. It refers to a larger one, whose memory is then
	// free as soon as it is overwritten.
	maxArenaValueBytes = 4096
	minArenaBlockBytes = 1 << 10
	maxArenaBlockBytes = 32 << 10
)

// arena packs keys or small values into blocks, which spares each an allocation. The blocks of values are never
// overwritten, so callers may retain them.
type arena struct {
	block     []byte
	usedBytes int
}

// copyBytes returns an immutable copy of data.
func (a *arena) copyBytes(data []byte) []byte {
	if len(data) > cap(a.block)-len(a.block) {
		a.block = make([]byte, 0, max(len(data), minArenaBlockBytes, min(a.usedBytes, maxArenaBlockBytes)))
	}
	start := len(a.block)
	a.block, a.usedBytes = append(a.block, data...), a.usedBytes+len(data)
	return a.block[start:len(a.block):len(a.block)]
}
