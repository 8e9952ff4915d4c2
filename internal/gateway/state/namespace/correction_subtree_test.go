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

// inheritingTree is the directory d, with a marker of mode, and the chain of prefixes below it.
type inheritingTree struct {
	*host
	mode        uint32
	prefixes    []string
	directories []model.InodeID
}

func newInheritingTree(t *testing.T, depth int, mode uint32) *inheritingTree {
	h := newSimulation(t).addHost("h1")
	h.Time = int64(time.Hour)
	tree := &inheritingTree{h, mode, []string{"d/"}, []model.InodeID{h.createDirectory(root, "d")}}
	tree.importMarker(model.Attributes{Mode: mode}, h.Time)
	for index := range depth {
		parent, prefix := tree.directories[index], tree.prefixes[index]+"s/"
		list := mustCall(h.simulation, bucketsync.AddSubdirectories.Operation, parent.Home(), &bucketsync.SubdirectoryBatch{
			Subdirectories: []bucketsync.Subdirectory{{Parent: parent, Prefix: prefix}},
			Attributes:     model.Attributes{Mode: mode},
		})
		h.DeliverAll()
		tree.prefixes, tree.directories = append(tree.prefixes, prefix), append(tree.directories, list.Directories[0])
	}
	return tree
}

// importMarker leaves the messages of the correction undelivered.
func (tree *inheritingTree) importMarker(permissions model.Attributes, writeTime int64) {
	marker := &namespace.Metadata{
		File:       model.FileRef{Location: locate(root, "d"), Inode: tree.directories[0]},
		Attributes: permissions, WriteTime: writeTime, VisibleTime: writeTime,
	}
	tree.Update(root.Home()+1, func(txn *statemachine.Txn) { namespace.MarkerImported.Send(txn, root.Home(), marker) })
}

func (tree *inheritingTree) importFile(depth int, name string) {
	directory, key := tree.directories[depth], tree.prefixes[depth]+name
	record := keytable.InspectRecord(tree.NewView(directory.Home()), key)
	request := &keytable.Import{
		Directory: directory, Kind: model.KindFile, Version: keytable.Version{ID: record.Base.ID + "v", Size: 1},
		Attributes: model.Attributes{Mode: tree.mode & 0o666}, Missing: protocol.SetPermissions,
	}
	mustCall(tree.simulation, keytable.Apply.Operation, directory.Home(), &keytable.TransitionBatch{
		Transitions: []keytable.Transition{{Key: key, Sequence: record.Sequence, Import: request}},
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

func (tree *inheritingTree) getEntry(depth int, name string) *namespace.Entry {
	directory := tree.directories[depth]
	return namespace.LoadEntry(tree.States[directory.Home()], locate(directory, name))
}

func (tree *inheritingTree) getPermissions(depth int, name string) model.Attributes {
	return tree.getEntry(depth, name).Stat.Attributes.GetPermissions()
}

func TestLateMarkerRestrictsLaterUploadsAtEachDepthAndOnEachClock(t *testing.T) {
	const depth = 3
	for _, offset := range []time.Duration{0, -5 * time.Second, 20 * time.Second} {
		tree := newInheritingTree(t, depth, 0o755)
		home := tree.directories[depth].Home()
		require.NotEqual(t, tree.directories[0].Home(), home)
		tree.importFile(depth, "older")
		tree.DeliverAll()
		writeTime := tree.Time + int64(time.Minute)
		tree.Time = writeTime + int64(2*time.Second+offset)
		tree.importFile(depth, "later")
		tree.DeliverAll()
		tree.Time = writeTime + int64(5*time.Second)
		tree.importMarker(model.Attributes{Mode: 0o700}, writeTime)
		tree.finishCorrections(tree.Time, map[statemachine.ShardID]time.Duration{home: offset})
		require.Equal(t, uint32(0o600), tree.getPermissions(depth, "later").Mode, "clock offset %v", offset)
		require.Equal(t, uint32(0o644), tree.getPermissions(depth, "older").Mode, "clock offset %v", offset)
	}
}

func TestLateMarkerWithAnotherOwnerLeavesOlderPrivateSubdirectories(t *testing.T) {
	const depth = 3
	tree := newInheritingTree(t, depth, 0o700)
	writeTime := tree.Time + int64(time.Minute)
	tree.Time = writeTime + int64(2*time.Second)
	tree.importFile(depth, "later")
	tree.DeliverAll()
	tree.importMarker(model.Attributes{UID: 1001, Mode: 0o700}, writeTime)
	tree.finishCorrections(tree.Time, nil)
	require.Equal(t, model.Attributes{Mode: 0o700}, tree.getPermissions(depth-1, "s"))
	require.Equal(t, model.Attributes{Mode: 0o600}, tree.getPermissions(depth, "later"))
}

// See journal/bugs/late-marker-missed-subdirectories.md.
func TestKnownBugLateMarkerMissesAnUploadThatAFormerLeaderWithASlowerClockHasDated(t *testing.T) {
	tree := newInheritingTree(t, 0, 0o755)
	writeTime := tree.Time + int64(time.Minute)
	tree.Time = writeTime + int64(2*time.Second-5*time.Second)
	tree.importFile(0, "later")
	tree.Term, tree.Time = tree.Term+1, writeTime+int64(5*time.Second)
	tree.importMarker(model.Attributes{Mode: 0o700}, writeTime)
	tree.finishCorrections(tree.Time, nil)
	require.Equal(t, uint32(0o644), tree.getPermissions(0, "later").Mode, "the known bug did not show")
}

func TestLateMarkerChangesNoOlderFileOrDirectoryThatAnUploadHasTouched(t *testing.T) {
	for _, modes := range [][2]uint32{{0o700, 0o755}, {0o755, 0o700}} {
		tree := newInheritingTree(t, 1, modes[0])
		tree.importFile(0, "replaced")
		tree.DeliverAll()
		writeTime := tree.Time + int64(time.Minute)
		tree.Time = writeTime + int64(2*time.Second)
		for depth := range tree.directories {
			tree.importFile(depth, "new")
		}
		tree.importFile(0, "replaced")
		tree.DeliverAll()
		require.Greater(t, tree.getEntry(0, "replaced").Stat.ChangeTime, writeTime)
		tree.importMarker(model.Attributes{Mode: modes[1]}, writeTime)
		tree.finishCorrections(tree.Time, nil)
		require.Equal(t, modes[0]&0o666, tree.getPermissions(0, "replaced").Mode)
		require.Equal(t, modes[0], tree.getPermissions(0, "s").Mode)
		require.Equal(t, modes[1]&0o666, tree.getPermissions(0, "new").Mode)
		require.Equal(t, uint32(0o600), tree.getPermissions(1, "new").Mode)
	}
}
