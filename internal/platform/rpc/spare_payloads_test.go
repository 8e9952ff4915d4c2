package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecycledPayloadServesOneFrameOfASimilarLength(t *testing.T) {
	const encodingBytes, length = 6, 1<<20 + 6
	var list payloadList
	list.addPayload(make([]byte, minSparePayloadBytes))
	recycled := list.takePayload(length)[encodingBytes:]
	list.addPayload(recycled)
	require.NotSame(t, &recycled[0], &list.takePayload(length / 2)[0])
	require.NotSame(t, &recycled[0], &list.takePayload(2 * length)[0])
	reused := list.takePayload(length)
	require.Len(t, reused, length)
	require.Same(t, &recycled[0], &reused[0])
	require.NotSame(t, &recycled[0], &list.takePayload(length)[0])

	for range 100 {
		list.addPayload(make([]byte, length))
	}
	require.Len(t, list.payloads, maxSpareBytes/length)
}
