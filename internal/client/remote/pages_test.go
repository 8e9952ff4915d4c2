package remote

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

func TestPageAnswersOnlyItsRangeAndOnlyDuringItsLease(t *testing.T) {
	for name, test := range map[string]struct {
		change     func(*leasedPage)
		knownNames string
	}{
		"last page":       {func(*leasedPage) {}, "bcdef"},
		"inner page":      {func(page *leasedPage) { page.reply.More = true }, "bcde"},
		"omitted entries": {func(page *leasedPage) { page.reply.IsExhaustive = false }, "ce"},
		"other directory": {func(page *leasedPage) { page.reply.Lease.Directory++ }, ""},
		"expired":         {func(page *leasedPage) { page.expiry = clock.Now() }, ""},
		"refused":         {func(page *leasedPage) { page.reply = nil }, ""},
		"unanswered": {func(page *leasedPage) {
			page.loaded, page.expiry = nil, clock.Now()+time.Millisecond
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			page := &leasedPage{request: protocol.PageRequest{Start: "b"}, expiry: clock.Now() + time.Hour,
				loaded: make(chan struct{}), reply: &protocol.Page{
					Lease:   protocol.ReadLease{Directory: model.RootDirectory},
					Entries: []protocol.PageEntry{{Name: "c"}, {Name: "e"}}, IsExhaustive: true,
				}}
			close(page.loaded)
			test.change(page)
			var knownNames string
			for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
				entry, isKnown := page.findEntry(model.Location{Directory: model.RootDirectory, Name: name})
				if isKnown {
					require.Equal(t, name == "c" || name == "e", entry != nil)
					knownNames += name
				}
			}
			require.Equal(t, test.knownNames, knownNames)
		})
	}
}
