package namespace_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// readPage returns nil if the page would get no lease.
func (s *simulation) readPage(request protocol.PageRequest) *protocol.Page {
	view := &statemachine.View{Reader: s.States[request.Shard], Shard: request.Shard, ShardCount: shardCount}
	if page := namespace.ReadPage(view, &namespace.Origin{}, &request); view.Scope != 0 {
		return page
	}
	return nil
}

// findPageAnswer returns the zero Stat for an absent name, and nil if page cannot tell.
func findPageAnswer(page *protocol.Page, name string) *model.Stat {
	for _, entry := range page.Entries {
		if entry.Name == name {
			return &entry.Snapshot.Stat
		}
	}
	if page.IsExhaustive {
		return &model.Stat{}
	}
	return nil
}

func TestPageEqualsLookupsUntilACommandRecordsAChange(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g, pages, checkCount := newCommandGenerator(t, 4*seed), map[model.InodeID]*protocol.Page{}, 0
			for range 1000 {
				directory := pickElement(g, g.directories)
				if page := g.readPage(protocol.PageRequest{
					Shard: directory.Home(), Directory: directory, Limit: protocol.MaxLeasedEntryCount,
				}); page != nil {
					pages[directory] = page
				}
				g.ChangedScopes = nil
				g.runStep()
				for _, scope := range g.ChangedScopes {
					delete(pages, model.InodeID(scope))
				}
				for directory, page := range pages {
					for _, name := range commonNames {
						expected := findPageAnswer(page, name)
						if expected == nil {
							continue
						}
						result, err := namespace.Lookup.Call(t.Context(), g, directory.Home(), &namespace.FileQuery{
							File: model.FileRef{Location: locate(directory, name)},
						})
						if checkCount++; expected.Inode == 0 {
							require.Equal(t, status.NotFound, status.GetCode(err))
						} else {
							require.NoError(t, err)
							require.Equal(t, *expected, result.Reply.Snapshot.Stat)
						}
					}
				}
			}
			require.Positive(t, checkCount)
		})
	}
}

func TestPageIsFoundByTheCurrentLocationOfItsDirectory(t *testing.T) {
	h := newSimulation(t).addHost("h0")
	directory := h.createDirectory(root, "old")
	for _, name := range []string{"a", "b", "c", "d"} {
		h.createFile(locate(directory, name), "inline")
	}
	request := protocol.PageRequest{Shard: directory.Home(), Location: locate(root, "old"), Start: "b", Limit: 2}
	expected := []protocol.PageEntry{
		{Name: "b", Snapshot: model.Snapshot{Stat: h.openFile(locate(directory, "b")).Snapshot.Stat}},
		{Name: "c", Snapshot: model.Snapshot{Stat: h.openFile(locate(directory, "c")).Snapshot.Stat}},
	}
	expectedPage := &protocol.Page{
		Lease: protocol.ReadLease{Directory: directory}, Entries: expected, More: true, Next: "d", IsExhaustive: true,
		TouchTime: h.openFile(request.Location).Snapshot.Stat.Attributes.ModifyTime,
	}
	require.Equal(t, expectedPage, h.readPage(request))
	request.Limit, expectedPage.Entries, expectedPage.Next = 1, expected[:1], "b\x00"
	require.Equal(t, expectedPage, h.readPage(request), "a page of one name says nothing about the next")

	require.NoError(t, h.renameEntry(locate(root, "old"), locate(root, "new")))
	require.Nil(t, h.readPage(request))
	request.Location.Name = "new"
	require.Equal(t, directory, h.readPage(request).Lease.Directory)
}
