package namespace

import (
	"math"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// An entry embeds its inode, so each name of a hard-linked file has a copy of it, and a key of its
// own. All names are in one directory, and so on one shard: a command changes every copy at once, and
// the names share their locks. See journal/decisions/hard-links.md.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple LinkCommand

const tableLink = 0x5a // inode, name of each entry with an ExtraLinkCount

// Link is the mutation that gives a file another name.
var Link = statemachine.NewCommand[LinkCommand, Result](482, "namespace.link")

// LinkCommand is the request of Link.
type LinkCommand struct {
	Origin  Origin
	Request protocol.LinkRequest
	// TargetCheck is nil if the new key was not checked.
	TargetCheck *TargetCheck
}

func (c *LinkCommand) GetHeader() (*Origin, model.RequestID, *model.Location) {
	return &c.Origin, c.Request.ID, &c.Request.File.Location
}

var errCrossDirectory = status.Errorf(status.CrossDevice, "all names of a file must be in one directory")

func linkFile(txn *statemachine.Txn, command *LinkCommand) (*Result, error) {
	request := &command.Request
	if request.File.Location.Directory != request.Location.Directory {
		return nil, errCrossDirectory
	}
	file, err := resolveFile(txn, &command.Origin, request.File)
	if redirect := file.getRedirect(); err != nil || redirect != nil {
		return redirect, err
	}
	source := file.entry
	directory, existing, err := findName(txn, &command.Origin, request.Location)
	switch {
	case err != nil:
	case source == nil:
		err = errNotFound
	case existing.IsVisible():
		err = errExists
	case source.excludesWriter(&command.Origin):
		err = command.Origin.NewSquashError()
	case source.IsUnreadable():
		err = errUnreadable
	case source.IsDirectory():
		err = status.Errorf(status.Unsupported, "inode %d is a directory", source.Stat.Inode)
	case source.Unsaved:
		err = status.Errorf(status.WouldBlock, "inode %d gets no other name before its first save", source.Stat.Inode)
	case source.Stat.ExtraLinkCount == math.MaxUint8:
		err = status.Errorf(status.TooManyLinks, "inode %d has the limit of %d names", source.Stat.Inode, math.MaxUint8+1)
	default:
		err = directory.checkNewName(request.Location.Name, source.Stat.Kind)
	}
	if err != nil {
		return nil, err
	}
	if existing != nil {
		putForward(txn, existing.Stat.Inode, &Forward{RemovalReason: RemovalDeleted})
	}
	directory.ApplyPendingMove(source)
	source.Stat.ExtraLinkCount++
	source.Stat.ChangeTime = txn.Time
	putInode(txn, source)

	added := &Entry{
		location: request.Location, Began: source.Began, FirstMove: source.FirstMove, FirstStamp: source.getImportStamp(),
	}
	copyInode(txn, added, source)
	if origins := source.Sync.listOrigins(); len(origins) > 0 {
		added.Sync.prependOrigins(origins...)
	}
	// An export in progress can belong to an earlier link with this name, so equal values of Change must mean equal
	// content.
	if added.Change = 1; txn.ClusterVersion >= 3 {
		added.Change = source.Change
	}
	added.Sync.FormerPaths = source.Sync.FormerPaths
	added.inheritUncheckedRename(directory, source)
	added.ApplyFormerPath(directory.GetKey(request.Location.Name, model.KindFile))
	added.recordTargetCheck(txn, command.TargetCheck)
	settleLinkRace(txn, directory, added, request.LastRead)
	onEntryArrived(txn, directory, added, Author{command.Origin.Host, request.User})
	PutEntry(txn, added)
	TouchDirectory(txn, directory, added)
	return newChangeResult(protocol.OutcomeApplied, directory, added), nil
}

// settleLinkRace keeps the last object write of a vacant name, unless the content of added is known to be newer.
func settleLinkRace(txn *statemachine.Txn, directory *Directory, added *Entry, read protocol.LastRead) {
	write := getVacantWrite(txn, directory, added.location)
	if txn.ClusterVersion < 4 {
		replayLinkRace(txn, directory, added, write, read)
	} else {
		r := &replacement{action: actionTakeName, read: read, source: added}
		r.order, _ = orderSource(txn, added, write, nil)
		preserveReplacedContent(txn, directory, added.location, nil, write, r)
	}
	added.supersede(write)
	added.stampFirstMove(txn)
	added.Sync.PathImportIndex = read.PathImportIndex
}

func makeLinkKey(inode model.InodeID, name string) []byte {
	return append(kv.MakeKey(tableLink, uint64(inode)), name...)
}

// listOtherNames returns the other entries of the inode of entry.
func listOtherNames(reader kv.Reader, entry *Entry) (others []*Entry) {
	if entry.Stat.ExtraLinkCount == 0 {
		return nil
	}
	var names []string
	kv.ScanPrefix(reader, makeLinkKey(entry.Stat.Inode, ""), func(key, _ []byte) bool {
		names = append(names, parseLocationKey(key).Name)
		return true
	})
	for _, name := range names {
		ref := model.FileRef{
			Location: model.Location{Directory: entry.location.Directory, Name: name}, Inode: entry.Stat.Inode,
		}
		if other := LoadReferencedEntry(reader, ref); other != nil && name != entry.location.Name {
			others = append(others, other)
		}
	}
	return others
}

// ListLinkNames returns the names of the other entries of the inode of entry.
func ListLinkNames(reader kv.Reader, entry *Entry) (names []string) {
	for _, other := range listOtherNames(reader, entry) {
		names = append(names, other.location.Name)
	}
	return names
}

// copyInode gives target everything of source that does not belong to a name. The caller stores it.
func copyInode(txn *statemachine.Txn, target, source *Entry) {
	// Otherwise target may refer to its own export.
	if target.Stat.Revision != source.Stat.Revision || txn.ClusterVersion < 3 {
		setExtents(txn, target, slices.Clone(source.Extents))
	}
	own := *target
	*target = *source
	target.location = own.location
	target.entryIndexes = own.entryIndexes
	target.State = own.State
	target.Extents = own.Extents
	target.Change = own.Change
	target.Sync = own.Sync
	target.Conflict = own.Conflict
	target.NeedsMetadata = false
	target.Provisional = nil
	target.Began = own.Began
	target.Imported = own.Imported
	target.Superseded = own.Superseded
	target.Stat.ImportIndex = own.Stat.ImportIndex
	target.Predecessors = own.Predecessors
	if target.FirstStamp, target.FirstMove = own.FirstStamp, own.FirstMove; own.Stat.Revision == source.Stat.Revision {
		target.Provisional = own.Provisional
	}
}

// putInode is PutEntry for all names, after a change that needs no export.
func putInode(txn *statemachine.Txn, entry *Entry) {
	for _, other := range listOtherNames(txn, entry) {
		copyInode(txn, other, entry)
		PutEntry(txn, other)
	}
	PutEntry(txn, entry)
}

// leaveInode sends the handles and locks of entry to the other names of its inode. It reports false if
// there are none. Otherwise the caller deletes entry.
func leaveInode(txn *statemachine.Txn, entry *Entry) bool {
	others := listOtherNames(txn, entry)
	for _, other := range others {
		other.Stat.ExtraLinkCount, other.Stat.ChangeTime = uint8(len(others)-1), txn.Time
		other.RenameCount = max(other.RenameCount, entry.RenameCount) + 1
		PutEntry(txn, other)
	}
	if len(others) > 0 {
		forwardTo(txn, others[0])
	}
	return len(others) > 0
}

// SeparateName gives entry, which may be nil, an inode of its own. An object client changes one key.
func SeparateName(txn *statemachine.Txn, entry *Entry) {
	if entry == nil {
		return
	}
	for _, other := range listOtherNames(txn, entry) {
		other.Stat.SeparationCount++
		PutEntry(txn, other)
	}
	if leaveInode(txn, entry) {
		DeleteEntry(txn, entry)
		earlier := listFormerInodes(txn, entry)
		entry.Stat.FormerInode = entry.Stat.Inode
		entry.Stat.Inode, entry.Stat.ExtraLinkCount = allocateInode(txn, 0), 0
		for _, former := range append(earlier, entry.Stat.FormerInode) {
			retainFormerLocks(txn, entry, former)
		}
		PutEntry(txn, entry)
	}
}
