package model

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func makeObjectExtents(extentCount, objectCount int) (list Extents) {
	for index := range uint64(extentCount) {
		object := &ObjectRef{Key: strings.Repeat("k", 1000), Size: 1<<20 + index%uint64(objectCount)}
		list = append(list, Extent{Offset: 2 * index, Length: 1, Data: []byte{}, Object: object}, Extent{
			Offset: 2*index + 1, Length: 1, Data: []byte("x"),
		})
	}
	return list
}

func TestEncodingOfExtentsStoresAnObjectOnce(t *testing.T) {
	for _, objectCount := range []int{1, 2, 3 * recentObjectCount} {
		list := makeObjectExtents(1000, objectCount)
		encoded := wire.Encode(&list)
		require.LessOrEqual(t, len(encoded), list.Msgsize())
		if objectCount <= recentObjectCount {
			require.Less(t, len(encoded), 20*len(list))
		}
		rest, err := msgp.Skip(encoded)
		require.NoError(t, err)
		require.Empty(t, rest)
		decoded, err := wire.Decode[Extents](encoded)
		require.NoError(t, err)
		require.Equal(t, list, *decoded)
	}
}

func TestExtentsOfClusterVersion2Decode(t *testing.T) {
	list := makeObjectExtents(10, 1)
	encoded := msgp.AppendArrayHeader(nil, uint32(len(list)))
	for index := range list {
		encoded = wire.Append(encoded, &list[index])
	}
	decoded, err := wire.Decode[Extents](encoded)
	require.NoError(t, err)
	require.Equal(t, list, *decoded)
}

func TestReferenceToALaterExtentIsRefused(t *testing.T) {
	encoded := wire.Append(msgp.AppendInt(append(msgp.AppendArrayHeader(nil, 1), pairHeader), 0), &Extent{Length: 1})
	_, err := wire.Decode[Extents](encoded)
	require.ErrorContains(t, err, "not an earlier object extent")
}
