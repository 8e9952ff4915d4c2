package simdata

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryBaseRangeEqualsThatOfTheDocument(t *testing.T) {
	document := NewBaseDocument(3, 77, 2*HeaderSize+5)
	for offset := range document {
		for end := offset; end <= len(document); end++ {
			require.Equal(t, document[offset:end], NewBaseRange(3, 77, len(document), offset, end-offset))
		}
	}
}
