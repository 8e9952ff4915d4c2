package fuseserver

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// A listing can start with a leased page, which is shorter than the pages that follow it.
func TestListingKeepsItsOffsetsAcrossPagesOfAnyLength(t *testing.T) {
	const pageLength = 1024
	opened, expected := &listing{}, []string{".", ".."}
	opened.rewindEntries(&nodeView{})
	for _, length := range []int{128, 1, pageLength, 0, 7} {
		page := &protocol.ReadDirectoryReply{More: true}
		for range length {
			name := fmt.Sprint(len(expected))
			expected, page.Entries = append(expected, name), append(page.Entries, protocol.DirectoryEntry{Name: name})
		}
		opened.appendPage(page)
		require.Equal(t, expected[len(expected)-1], opened.lastName)
		for _, offset := range rand.New(rand.NewPCG(1, 1)).Perm(len(expected)) {
			entry, err := opened.getEntry(uint64(offset))
			require.NoError(t, err)
			require.Equal(t, expected[offset], entry.Name)
		}
	}
}
