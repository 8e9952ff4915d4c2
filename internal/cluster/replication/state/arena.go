package state

import "encoding/binary"

// A write in an arena is: key length u32 | value length u32 | flags u8 | key | value | padding.
// With flagLargeValue, the value length is an index of arena.largeValues instead, and the value is omitted.
const (
	arenaHeaderBytes = 9
	flagIsCopied     = 0x40
	flagLargeValue   = 0x80

	// maxArenaValueBytes is the largest value that an arena copies. It refers to a larger one, whose memory is then
	// free as soon as it is overwritten.
	maxArenaValueBytes = 4096
	minArenaBlockBytes = 1 << 10
	maxArenaBlockBytes = 32 << 10
	arenaAlignment     = 4
	// positionsPerBlock leaves room for 16 GiB of blocks.
	positionsPerBlock = maxArenaBlockBytes / arenaAlignment
)

// arenaPosition identifies a write. It is greater for a later one, and never 0.
type arenaPosition uint32

// arena packs writes into blocks, which spares each an allocation. Blocks are never overwritten, so callers may retain
// values. The zero value is empty.
type arena struct {
	blocks      [][]byte
	largeValues [][]byte
}

// addWrite copies the key and a small value, and takes ownership of a large one. It also returns their memory.
func (a *arena) addWrite(write pendingWrite) (position arenaPosition, byteCount int) {
	flags, value, valueField := byte(write.below), write.value, len(write.value)
	if write.isCopied {
		flags |= flagIsCopied
	}
	if len(value) > maxArenaValueBytes {
		flags, valueField, byteCount = flags|flagLargeValue, len(a.largeValues), len(value)
		a.largeValues, value = append(a.largeValues, value[:len(value):len(value)]), nil
	}
	length := (arenaHeaderBytes + len(write.key) + len(value) + arenaAlignment - 1) &^ (arenaAlignment - 1)
	block := a.reserveBlock(length)
	offset := len(*block)
	*block = (*block)[:offset+length]
	encoded := (*block)[offset:]
	binary.LittleEndian.PutUint32(encoded, uint32(len(write.key)))
	binary.LittleEndian.PutUint32(encoded[4:], uint32(valueField))
	encoded[arenaHeaderBytes-1] = flags
	keyEnd := arenaHeaderBytes + copy(encoded[arenaHeaderBytes:], write.key)
	copy(encoded[keyEnd:], value)
	return arenaPosition(len(a.blocks)*positionsPerBlock + offset/arenaAlignment), byteCount + length
}

// reserveBlock returns the last block, which then has room for length bytes. A block above maxArenaBlockBytes has
// only one write.
func (a *arena) reserveBlock(length int) *[]byte {
	capacity := minArenaBlockBytes
	if len(a.blocks) > 0 {
		last := &a.blocks[len(a.blocks)-1]
		if len(*last)+length <= cap(*last) {
			return last
		}
		capacity = min(2*cap(*last), maxArenaBlockBytes)
	}
	a.blocks = append(a.blocks, make([]byte, 0, max(length, capacity)))
	return &a.blocks[len(a.blocks)-1]
}

func (a *arena) getEncoded(position arenaPosition) []byte {
	return a.blocks[position/positionsPerBlock-1][position%positionsPerBlock*arenaAlignment:]
}

func (a *arena) getKey(position arenaPosition) []byte {
	encoded := a.getEncoded(position)
	keyEnd := arenaHeaderBytes + binary.LittleEndian.Uint32(encoded)
	return encoded[arenaHeaderBytes:keyEnd:keyEnd]
}

func (a *arena) getWrite(position arenaPosition) pendingWrite {
	encoded := a.getEncoded(position)
	keyEnd, valueField := arenaHeaderBytes+binary.LittleEndian.Uint32(encoded), binary.LittleEndian.Uint32(encoded[4:])
	flags := encoded[arenaHeaderBytes-1]
	write := pendingWrite{
		key:   encoded[arenaHeaderBytes:keyEnd:keyEnd],
		below: presence(flags &^ (flagIsCopied | flagLargeValue)), isCopied: flags&flagIsCopied != 0,
	}
	if flags&flagLargeValue != 0 {
		write.value = a.largeValues[valueField]
	} else if valueField > 0 {
		write.value = encoded[keyEnd : keyEnd+valueField : keyEnd+valueField]
	}
	return write
}

// releaseLargeValue drops the value of a write that is no longer read, if it is large, and returns the freed bytes.
func (a *arena) releaseLargeValue(position arenaPosition) (byteCount int) {
	encoded := a.getEncoded(position)
	if encoded[arenaHeaderBytes-1]&flagLargeValue != 0 {
		value := &a.largeValues[binary.LittleEndian.Uint32(encoded[4:])]
		byteCount, *value = len(*value), nil
	}
	return byteCount
}

// reset invalidates all positions. Later writes fill the rest of the last block.
func (a *arena) reset() {
	if last := len(a.blocks) - 1; last > 0 {
		a.blocks[0] = a.blocks[last]
		clear(a.blocks[1:])
		a.blocks = a.blocks[:1]
	}
	clear(a.largeValues)
	a.largeValues = a.largeValues[:0]
}
