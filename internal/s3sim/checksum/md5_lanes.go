package checksum

import (
	"cmp"
	"crypto/md5"
	"encoding/binary"
	"math"
	"slices"
)

// MD5 cannot be vectorized within one message, so each 32-bit lane of a vector register hashes its own message.
const (
	laneCount = 16
	// laneSlowdown bounds the time that one lane needs for a message, relative to crypto/md5.
	laneSlowdown = 3
)

var md5InitialState = [4]uint32{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476}

// laneBlock is the argument of hashLanes, which depends on its layout.
type laneBlock struct {
	// state has the words A to D of each lane.
	state  [4][laneCount]uint32
	inputs [laneCount]*byte
}

// laneConstants is the constant argument of hashLanes, which depends on its layout.
type laneConstants struct {
	// interleaving has the indexes that merge the lower halves of two vectors, and then those for the upper halves.
	interleaving [2 * laneCount]uint32
	// sines is the table T of RFC 1321.
	sines [64]uint32
}

var md5Constants = func() (constants laneConstants) {
	for index := range constants.interleaving {
		constants.interleaving[index] = uint32(index/2 + index%2*laneCount)
	}
	for index := range constants.sines {
		constants.sines[index] = uint32(math.Abs(math.Sin(float64(index+1))) * (1 << 32))
	}
	return constants
}()

// lane is the progress of one message. It is idle while blocks is empty.
type lane struct {
	messageIndex int
	// blocks holds the next whole blocks, of the message or of its padded end. finalBlocks holds that end until then.
	blocks, finalBlocks []byte
	buffer              [2 * md5.BlockSize]byte
}

func (l *lane) startMessage(index int, message []byte) {
	wholeLength := len(message) / md5.BlockSize * md5.BlockSize
	clear(l.buffer[:])
	final := append(append(l.buffer[:0], message[wholeLength:]...), 0x80)
	final = final[:(len(final)+8+md5.BlockSize-1)/md5.BlockSize*md5.BlockSize-8]
	l.messageIndex, l.blocks = index, message[:wholeLength]
	l.finalBlocks = binary.LittleEndian.AppendUint64(final, 8*uint64(len(message)))
	l.discardBytes(0)
}

func (l *lane) discardBytes(count int) {
	l.blocks = l.blocks[count:]
	if len(l.blocks) == 0 {
		l.blocks, l.finalBlocks = l.finalBlocks, nil
	}
}

// ComputeMD5s returns the MD5 digest of each message.
func ComputeMD5s(messages [][]byte) [][md5.Size]byte {
	digests := make([][md5.Size]byte, len(messages))
	order, totalLength := make([]int, len(messages)), 0
	for index, message := range messages {
		order[index], totalLength = index, totalLength+len(message)
	}
	// The longest messages start first, so that the lanes end together. One that would end much later needs no lane.
	slices.SortFunc(order, func(left, right int) int { return cmp.Compare(len(messages[right]), len(messages[left])) })
	for ; len(order) > 0 && (!hasLanes || laneSlowdown*len(messages[order[0]]) >= totalLength); order = order[1:] {
		digests[order[0]] = md5.Sum(messages[order[0]])
		totalLength -= len(messages[order[0]])
	}
	hashInLanes(messages, order, digests)
	return digests
}

// hashInLanes sets the digests of the messages whose indexes are in order.
func hashInLanes(messages [][]byte, order []int, digests [][md5.Size]byte) {
	var lanes [laneCount]lane
	var block laneBlock
	for {
		var shortest []byte
		for index := range lanes {
			current := &lanes[index]
			if len(current.blocks) == 0 && len(order) > 0 {
				current.startMessage(order[0], messages[order[0]])
				order = order[1:]
				for word, value := range md5InitialState {
					block.state[word][index] = value
				}
			}
			if len(current.blocks) > 0 && (shortest == nil || len(current.blocks) < len(shortest)) {
				shortest = current.blocks
			}
		}
		if shortest == nil {
			return
		}
		for index := range lanes {
			block.inputs[index] = &shortest[0] // An idle lane needs readable memory too.
			if len(lanes[index].blocks) > 0 {
				block.inputs[index] = &lanes[index].blocks[0]
			}
		}
		hashLanes(&block, &md5Constants, len(shortest))
		for index := range lanes {
			current := &lanes[index]
			if len(current.blocks) == 0 {
				continue
			}
			current.discardBytes(len(shortest))
			for word := 0; word < len(block.state) && len(current.blocks) == 0; word++ {
				binary.LittleEndian.PutUint32(digests[current.messageIndex][4*word:], block.state[word][index])
			}
		}
	}
}
