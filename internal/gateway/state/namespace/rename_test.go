package namespace_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestRenameErrors(t *testing.T) {
	h := newSimulation(t).addHost("h0")
	inner := h.createDirectory(h.createDirectory(root, "outer"), "inner")
	h.createDirectory(root, "empty")
	h.createFile(scan, "x")
	outer, empty := locate(root, "outer"), locate(root, "empty")
	for _, test := range []struct {
		source, target model.Location
		expected       status.Code
	}{
		{outer, locate(inner, "cycle"), status.InvalidArgument},
		{empty, outer, status.NotEmpty},
		{scan, empty, status.IsDirectory},
		{empty, scan, status.NotDirectory},
		{scan, locate(root, "\xff"), status.InvalidArgument},
		{outer, empty, status.OK},
		{outer, empty, status.NotFound},
	} {
		require.Equal(t, test.expected, status.GetCode(h.renameEntry(test.source, test.target)), "%v to %v",
			test.source, test.target)
	}
}

// Renames that never replace a name overlap in a random order of message delivery. Afterwards each
// inode must be reachable exactly once, and a handle from before the renames must still find it.
func TestConcurrentRenamesKeepOneTree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ctx := context.Background()
		h := newSimulation(t).addHost("h0")
		names := []string{"a", "b", "c", "d", "e", "f"}
		directories := []model.InodeID{h.createDirectory(root, "top")}
		var handles []model.FileRef
		for index, name := range names {
			location := locate(rapid.SampledFrom(directories).Draw(t, "parent"), name)
			if index < 4 {
				directories = append(directories, h.createDirectory(location.Directory, name))
			} else {
				h.createFile(location, name)
			}
			handles = append(handles, getRef(h.openFile(location)))
		}
		findInode := func(handle model.FileRef) (model.Location, error) {
			for range 100 {
				result, err := namespace.GetFile.Call(ctx, h, handle.Location.Directory.Home(), &namespace.FileQuery{File: handle})
				if err != nil || result.Step == namespace.StepDone {
					return handle.Location, err
				}
				handle.Location = result.Reply.Location
			}
			t.Fatalf("the forwarding records of inode %d form a cycle", handle.Inode)
			return model.Location{}, nil
		}
		drawLocation := func(name string) model.Location {
			return locate(rapid.SampledFrom(directories).Draw(t, "directory"), name)
		}

		for range 400 {
			if links := h.ListLinks(); len(links) > 0 && rapid.IntRange(0, 2).Draw(t, "action") == 0 {
				h.DeliverNext(rapid.SampledFrom(links).Draw(t, "link"))
				continue
			}
			index := rapid.IntRange(0, len(names)-1).Draw(t, "inode")
			request := protocol.RenameRequest{
				ID: h.newID(), Source: drawLocation(names[index]), Target: drawLocation(names[index]), NoReplace: true,
			}
			command := &namespace.RenameCommand{Origin: h.origin, Request: request}
			command.Origin.PreparedDirectory = handles[index].Inode
			_, err := namespace.Rename.Call(ctx, h, request.Source.Directory.Home(), command)
			require.Contains(t, []status.Code{status.OK, status.Pending}, status.GetCode(err))
		}
		h.DeliverAll()

		reached := map[model.InodeID]model.Location{}
		for queue := directories[:1:1]; len(queue) > 0; queue = queue[1:] {
			for _, entry := range h.listDirectory(queue[0]) {
				require.NotContains(t, reached, entry.Inode)
				reached[entry.Inode] = locate(queue[0], entry.Name)
				if entry.Kind == model.KindDirectory {
					queue = append(queue, entry.Inode)
				}
			}
		}
		for _, handle := range handles {
			location, err := findInode(handle)
			require.NoError(t, err)
			require.Equal(t, reached[handle.Inode], location)
		}
	})
}
