package payload

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodeIdentifiesConcatenatedWrites(t *testing.T) {
	data := slices.Concat(Generate(1, MinimumSize), Generate(2, blockSize+1), Generate(3, 100_000))
	require.Equal(t, Content{Writes: []WriteID{1, 2, 3}}, Decode(data))
}

func TestDecodeNamesBothWritesOfAMix(t *testing.T) {
	content := Decode(slices.Concat(Generate(1, 8192)[:4096], Generate(2, 8192)[4096:]))
	require.Empty(t, content.Writes)
	require.False(t, content.IsTruncated)
	require.Regexp(t, `write 1 .* offset 4096, .*write 2,`, content.Defect)
}

func TestDecodeDetectsEveryChangedOrMissingByte(t *testing.T) {
	for index := 1; index < 1500; index++ {
		data := Generate(7, 1500)
		require.True(t, Decode(data[:index]).IsTruncated, "length %d", index)
		data[index] ^= 1
		require.NotEmpty(t, Decode(data).Defect, "index %d", index)
	}
}
