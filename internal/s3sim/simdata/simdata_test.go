package simdata

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestKeyOrderEqualsIndexOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layer := Layer{Count: rapid.IntRange(2, MaxCount).Draw(t, "count")}
		index := rapid.IntRange(1, layer.Count-1).Draw(t, "index")
		key := layer.GetKey(index)
		require.Regexp(t, `^claims/r(0\d|1[0-5])/20\d\d/c\d{9}/d\d\.pdf$`, key)
		require.Less(t, layer.GetKey(index-1), key)
		require.Equal(t, index, layer.CountBefore(key))
		require.Equal(t, index+1, layer.CountBefore(key+"\x00"))
		actual, found := layer.FindIndex(key)
		require.True(t, found)
		require.Equal(t, index, actual)
	})
}

func TestFindIndexRejectsOtherKeys(t *testing.T) {
	layer := Layer{Count: 1000}
	for _, key := range []string{
		"", "claims/r01/2016/c000000000/d0.pdf", "claims/r00/2016/c000000000/dx.pdf", "claims/r10/2016/c000000100/d0.pdf",
	} {
		_, found := layer.FindIndex(key)
		require.False(t, found, key)
	}
}

func TestMeanSizeIs700KB(t *testing.T) {
	layer := Layer{Count: 200_000, Seed: 7, SizeDivisor: 1}
	total := 0
	for index := range layer.Count {
		total += layer.GetSize(index)
	}
	require.InEpsilon(t, 700_000, total/layer.Count, 0.02)
}

func TestVerifyDocumentDetectsMixedAndTruncatedBytes(t *testing.T) {
	first, second := NewDocument(Header{1, 2}, 1001), NewDocument(Header{1, 3}, 1001)
	header, err := VerifyDocument(first)
	require.NoError(t, err)
	require.Equal(t, Header{1, 2}, header)

	_, err = VerifyDocument(first[:1000])
	require.ErrorContains(t, err, "expected 1001")
	copy(first[990:], second[990:])
	_, err = VerifyDocument(first)
	require.ErrorContains(t, err, "checksum")

	SealDocument(first, Header{4, 5})
	header, err = VerifyDocument(first)
	require.NoError(t, err)
	require.Equal(t, Header{4, 5}, header)
}

func TestBaseDocumentNamesItsIndex(t *testing.T) {
	header, err := VerifyDocument(Layer{Count: 2_000_000_000, Seed: 3, SizeDivisor: 64}.GetDocument(1_999_999_999))
	require.NoError(t, err)
	require.Equal(t, Header{Sequence: 1_999_999_999}, header)
}
