package remote

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// newLoadedPage returns the last page of the root directory, with a lease that outlasts the test.
func newLoadedPage(start string, version uint64, names ...string) *leasedPage {
	page := &leasedPage{
		request:  protocol.PageRequest{Start: start, Limit: 2 * uint32(len(names)), Duration: time.Hour},
		sendTime: clock.Now(), loaded: make(chan struct{}),
	}
	reply := &protocol.Page{
		Lease: protocol.ReadLease{Directory: model.RootDirectory, ID: 1}, IsExhaustive: true, Version: version,
	}
	for _, name := range names {
		reply.Entries = append(reply.Entries, protocol.PageEntry{Name: name})
	}
	page.setReply(reply)
	return page
}

// listKnownNames returns the letters that pages answer after their arrival, in upper case if they have an entry.
func listKnownNames(pages ...*leasedPage) (knownNames string) {
	client := &Client{}
	for _, page := range pages {
		client.pages.setPage(model.RootDirectory, page)
	}
	for letter := 'a'; letter <= 'f'; letter++ {
		answer := client.findInPages(model.Location{Directory: model.RootDirectory, Name: string(letter)}, false)
		if answer.entry != nil {
			knownNames += string(rune(answer.entry.Name[0]) + 'A' - 'a')
		} else if answer.page != nil {
			knownNames += string(letter)
		}
	}
	return knownNames
}

func TestPageAnswersOnlyItsRangeAndOnlyDuringItsLease(t *testing.T) {
	for name, test := range map[string]struct {
		change     func(*leasedPage)
		knownNames string
	}{
		"last page":       {func(*leasedPage) {}, "bCdEf"},
		"inner page":      {func(page *leasedPage) { page.reply.More, page.reply.Next = true, "f" }, "bCdE"},
		"omitted entries": {func(page *leasedPage) { page.reply.IsExhaustive = false }, "CE"},
		"other directory": {func(page *leasedPage) { page.reply.Lease.Directory++ }, ""},
		"expired":         {func(page *leasedPage) { page.request.Duration = 0 }, ""},
		"refused":         {func(page *leasedPage) { page.reply.Lease.ID = 0 }, ""},
		"failed call": {func(page *leasedPage) {
			page.loaded = make(chan struct{})
			page.setReply(nil)
		}, ""},
		"unanswered": {func(page *leasedPage) { page.loaded, page.request.Duration = nil, time.Millisecond }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			page := newLoadedPage("b", 1, "c", "e")
			test.change(page)
			require.Equal(t, test.knownNames, listKnownNames(page))
		})
	}
}

func TestLeaseCoversEarlierPagesOnlyOfTheSameVersion(t *testing.T) {
	for name, test := range map[string]struct {
		firstVersion uint64
		second       *leasedPage
		knownNames   string
	}{
		"next page":           {1, newLoadedPage("c", 1, "c", "e"), "aBCdEf"},
		"renewal":             {1, newLoadedPage("a", 1), "aB"},
		"page after a gap":    {1, newLoadedPage("d", 1, "e"), "dEf"},
		"changed page":        {1, newLoadedPage("c", 2, "c", "e"), "CdEf"},
		"renewal with change": {1, newLoadedPage("a", 2), ""},
		"no version":          {0, newLoadedPage("a", 0), ""},
	} {
		t.Run(name, func(t *testing.T) {
			expired := newLoadedPage("", test.firstVersion, "b")
			expired.request.Duration, expired.reply.More, expired.reply.Next = 0, true, "c"
			require.Equal(t, test.knownNames, listKnownNames(expired, test.second))
		})
	}
}

func TestOnlyFurtherNamesWithinALeasePredictNeighbors(t *testing.T) {
	oneName := newLoadedPage("b", 1, "b")
	oneName.request.Limit, oneName.reply.More, oneName.reply.Next = 1, true, "b\x00"
	for _, test := range []struct {
		page             *leasedPage
		names            string
		expectsNeighbors bool
	}{
		{oneName, "bbb", false},
		{oneName, "bc", true},
		{newLoadedPage("", 1, "a", "b", "c"), "ab", false},
		{newLoadedPage("", 1, "a", "b", "c"), "abc", true},
	} {
		client := &Client{config: Config{Strict: true}} // So it sends no request.
		client.pages.setPage(model.RootDirectory, test.page)
		for _, letter := range test.names {
			client.findInPages(model.Location{Directory: model.RootDirectory, Name: string(letter)}, false)
		}
		require.Equal(t, test.expectsNeighbors, client.pages.neighborsExpiry.Load() != 0, test.names)
	}
}
