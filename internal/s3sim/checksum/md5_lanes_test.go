package checksum

import (
	"crypto/md5"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

func makeMessages(sizes []int) (messages [][]byte) {
	for index, size := range sizes {
		messages = append(messages, make([]byte, size))
		simdata.FillRandom(messages[index], uint64(index))
	}
	return messages
}

func requireDigests(t require.TestingT, sizes []int) {
	messages := makeMessages(sizes)
	digests := ComputeMD5s(messages)
	for index, message := range messages {
		require.Equal(t, md5.Sum(message), digests[index], "message %d of %d bytes", index, len(message))
	}
}

func TestComputeMD5sAgreesWithTheStandardLibrary(t *testing.T) {
	everySize := make([]int, 4*md5.BlockSize)
	for size := range everySize {
		everySize[size] = size
	}
	requireDigests(t, everySize)
	rapid.Check(t, func(t *rapid.T) {
		requireDigests(t, rapid.SliceOfN(rapid.IntRange(0, 20_000), 0, 200).Draw(t, "sizes"))
	})
}

func BenchmarkComputeMD5s(b *testing.B) {
	const messageCount, sizeDivisor = 128, 64
	sizes, totalSize := make([]int, messageCount), 0
	for index := range sizes {
		sizes[index] = simdata.Layer{SizeDivisor: sizeDivisor}.GetSize(index)
		totalSize += sizes[index]
	}
	messages := makeMessages(sizes)
	b.SetBytes(int64(totalSize))
	for b.Loop() {
		ComputeMD5s(messages)
	}
}
