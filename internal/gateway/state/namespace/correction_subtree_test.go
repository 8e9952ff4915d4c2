package namespace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// inheritingTree is the directory d, with a marker of mode 0755, and the chain of prefixes below it.
type inheritingTree struct {
	*host
	prefixes    []string
	directories []model.InodeID
}

func newInheritingTree(t *testing.T, depth int) *inheritingTree {
	h := newSimulation(t).addHost("h1")
	h.Time = int64(time.Hour)
	tree := &inheritingTree{h, []string{"d/"}, []model.InodeID{h.createDirectory(root, "d")}}
	tree.importMarker(0o755, h.Time)
	for index := range depth {
		parent, prefix := tree.directories[index], tree.prefixes[index]+"s/"
		list := mustCall(h.simulation, bucketsync.AddSubdirectories.Operation, parent.Home(), &bucketsync.SubdirectoryBatch{
			Subdirectories: []bucketsync.Subdirectory{{Parent: parent, Prefix: prefix}},
			Attributes:     model.Attributes{Mode: 0o755},
		})
		h.DeliverAll()
		tree.prefixes, tree.directories = append(tree.prefixes, prefix), append(tree.directories, list.Directories[0])
	}
	return tree
}

// importMarker leaves the messages of the correction undelivered.
func (tree *inheritingTree) importMarker(mode uint32, writeTime int64) {
	marker := &namespace.Metadata{
		File:       model.FileRef{Location: locate(root, "d"), Inode: tree.directories[0]},
		Attributes: model.Attributes{Mode: mode}, WriteTime: writeTime, VisibleTime: writeTime,
	}
	tree.Update(root.Home()+1, func(txn *statemachine.Txn) { namespace.MarkerImported.Send(txn, root.Home(), marker) })
}

func (tree *inheritingTree) importFile(depth int, name string) {
	directory := tree.directories[depth]
	request := &keytable.Import{
		Directory: directory, Kind: model.KindFile, Version: keytable.Version{ID: "v1", Size: 1},
		Attributes: model.Attributes{Mode: 0o644}, Missing: protocol.SetPermissions,
	}
	mustCall(tree.simulation, keytable.Apply.Operation, directory.Home(), &keytable.TransitionBatch{
		Transitions: []keytable.Transition{{Key: tree.prefixes[depth] + name, Import: request}},
	})
}

// finishCorrections runs the commands of each shard at now plus its element of clockOffsets.
func (tree *inheritingTree) finishCorrections(now int64, clockOffsets map[statemachine.ShardID]time.Duration) {
	for hasWork := true; hasWork; {
		hasWork = false
		for _, link := range tree.ListLinks() {
			tree.Time, hasWork = now+int64(clockOffsets[link.Target]), true
			tree.DeliverNext(link)
		}
		for _, directory := range tree.directories {
			tree.Time = now + int64(clockOffsets[directory.Home()])
			next := mustCall(tree.simulation, bucketsync.AdvanceCorrections.Operation, directory.Home(),
				&namespace.DirectoryPage{})
			hasWork = hasWork || next.After != 0
		}
	}
}

func (tree *inheritingTree) getMode(depth int, name string) uint32 {
	directory := tree.directories[depth]
	return namespace.LoadEntry(tree.States[directory.Home()], locate(directory, name)).Stat.Attributes.Mode
}

func TestLateMarkerRestrictsLaterUploadsAtEachDepthAndOnEachClock(t *testing.T) {
	const depth = 3
	for _, offset := range []time.Duration{0, -5 * time.Second, 20 * time.Second} {
		tree := newInheritingTree(t, depth)
		home := tree.directories[depth].Home()
		require.NotEqual(t, tree.directories[0].Home(), home)
		tree.importFile(depth, "older")
		tree.DeliverAll()
		writeTime := tree.Time + int64(time.Minute)
		tree.Time = writeTime + int64(2*time.Second+offset)
		tree.importFile(depth, "later")
		tree.DeliverAll()
		tree.Time = writeTime + int64(5*time.Second)
		tree.importMarker(0o700, writeTime)
		tree.finishCorrections(tree.Time, map[statemachine.ShardID]time.Duration{home: offset})
		require.Equal(t, uint32(0o600), tree.getMode(depth, "later"), "clock offset %v", offset)
		require.Equal(t, uint32(0o644), tree.getMode(depth, "older"), "clock offset %v", offset)
	}
}
