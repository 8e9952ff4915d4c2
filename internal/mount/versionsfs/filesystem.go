// Package versionsfs owns the read-only directories DIR/.duplexfs-versions/NAME of a mount. It wraps the mount's FUSE
// file system, and answers the requests for its own nodes.
//
// The kernel shares its caches between users, and each user sees other versions. So no entry, listing or content is
// cached, the directories have the same attributes for everyone, and a gateway checks the user of each request.
package versionsfs

import (
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// NodeBits are set in the node id and the inode number of each node of this package. The wrapped file system must
// have no node id with both bits.
const NodeBits = 0b11 << 62

// Gateway makes the calls of package mountrpc with the same names.
type Gateway interface {
	ListVersions(*protocol.ListVersionsRequest) (*protocol.ListVersionsReply, error)
	FindVersion(*protocol.VersionRequest) (*protocol.Version, error)
	GetReport(*protocol.ReportRequest) (*protocol.Bytes, error)
	ReadVersion(*protocol.ReadVersionRequest) (*protocol.Bytes, error)
}

// Config holds the dependencies of Wrap.
type Config struct {
	Gateway Gateway
	// GetDirectory returns the directory that a node of the wrapped file system stands for.
	GetDirectory func(nodeID uint64) model.InodeID
	// Has32BitNumbers moves the inode numbers of this package to the last quarter of the 32-bit range.
	Has32BitNumbers bool
	// ConvertError returns the errno of an error of Gateway.
	ConvertError func(error) fuse.Status
}

// nodeKey identifies a node. From the top, the nodes are the directory of histories, a history, and a version.
type nodeKey struct {
	// parentID is the node of the wrapped file system that has the directory of histories.
	parentID uint64
	// fileName is "" for the directory of histories.
	fileName string
	// version is zero for a directory.
	version protocol.Version
}

type node struct {
	key         nodeKey
	lookupCount uint64
}

type fileSystem struct {
	fuse.RawFileSystem
	config Config
	listed listedVersions
	// upcomingSlots has maxUpcomingCount.
	upcomingSlots *semaphore.Weighted

	mutex sync.Mutex
	// The kernel bounds the nodes, since it keeps each in its own cache, and the descriptions.
	nodes    map[uint64]*node
	idByKey  map[nodeKey]uint64
	readers  map[uint64]*reader
	listings map[uint64]*listing
	// idCount counts the ids of nodes and descriptions.
	idCount uint64
}

// FileSystem is a fuse.RawFileSystem.
type FileSystem = fileSystem

// Wrap returns wrapped with a directory of histories in each directory that has no entry of that name.
func Wrap(wrapped fuse.RawFileSystem, config Config) *FileSystem {
	return &fileSystem{
		RawFileSystem: wrapped, config: config, nodes: map[uint64]*node{}, idByKey: map[nodeKey]uint64{},
		readers: map[uint64]*reader{}, listings: map[uint64]*listing{},
		upcomingSlots: semaphore.NewWeighted(maxUpcomingCount),
	}
}

func isOwnNode(nodeID uint64) bool { return nodeID&NodeBits == NodeBits }

func (fs *fileSystem) getKey(nodeID uint64) nodeKey {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.nodes[nodeID].key
}

// makeHistory selects the history of key for the caller of header.
func (fs *fileSystem) makeHistory(key *nodeKey, header *fuse.InHeader) protocol.History {
	location := model.Location{Directory: fs.config.GetDirectory(key.parentID), Name: key.fileName}
	return protocol.History{Location: location, User: model.MakeUser(header.Uid)}
}

// Lookup finds a history under every name, so that it reveals nothing about the files of other users.
func (fs *fileSystem) Lookup(
	cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut,
) fuse.Status {
	if !isOwnNode(header.NodeId) {
		code := fs.RawFileSystem.Lookup(cancel, header, name, out)
		if name != protocol.VersionsDirectoryName || code != fuse.ENOENT && (!code.Ok() || out.NodeId != 0) {
			return code
		}
		return fs.fillEntry(nodeKey{parentID: header.NodeId}, out)
	}
	key := fs.getKey(header.NodeId)
	if key.fileName == "" {
		if !keymap.IsCanonical(name) {
			return fuse.ENOENT
		}
		key.fileName = name
		return fs.fillEntry(key, out)
	}
	request := &protocol.VersionRequest{History: fs.makeHistory(&key, header), Name: name}
	version := fs.listed.findVersion(request)
	if version == nil {
		var err error
		version, err = fs.config.Gateway.FindVersion(request)
		if err != nil {
			return fs.config.ConvertError(err)
		}
	}
	key.version = *version
	return fs.fillEntry(key, out)
}

func (fs *fileSystem) fillEntry(key nodeKey, out *fuse.EntryOut) fuse.Status {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	nodeID, exists := fs.idByKey[key]
	if !exists {
		fs.idCount++
		nodeID = NodeBits | fs.idCount
		fs.idByKey[key], fs.nodes[nodeID] = nodeID, &node{key: key}
	}
	fs.nodes[nodeID].lookupCount++
	*out = fuse.EntryOut{NodeId: nodeID, Attr: fs.makeAttributes(nodeID, &key)}
	return fuse.OK
}

func (fs *fileSystem) makeAttributes(nodeID uint64, key *nodeKey) fuse.Attr {
	number := nodeID
	if fs.config.Has32BitNumbers {
		number = uint64(uint32(nodeID) | NodeBits>>32)
	}
	const blockBytes, nanosPerSecond = 512, 1e9
	if key.version.Name == "" {
		return fuse.Attr{Ino: number, Mode: syscall.S_IFDIR | 0o555, Nlink: 1}
	}
	recorded := &key.version.Attributes
	modifyTime, accessTime := uint64(max(recorded.ModifyTime, 0)), uint64(max(recorded.AccessTime, 0))
	return fuse.Attr{
		Ino: number, Mode: syscall.S_IFREG | recorded.Mode, Nlink: 1, Owner: fuse.Owner{Uid: recorded.UID, Gid: recorded.GID},
		Size: key.version.Size, Blocks: (key.version.Size + blockBytes - 1) / blockBytes,
		Mtime: modifyTime / nanosPerSecond, Mtimensec: uint32(modifyTime % nanosPerSecond),
		Ctime: modifyTime / nanosPerSecond, Ctimensec: uint32(modifyTime % nanosPerSecond),
		Atime: accessTime / nanosPerSecond, Atimensec: uint32(accessTime % nanosPerSecond),
	}
}

func (fs *fileSystem) GetAttr(cancel <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if !isOwnNode(input.NodeId) {
		return fs.RawFileSystem.GetAttr(cancel, input, out)
	}
	*out = fuse.AttrOut{Attr: fs.makeAttributes(input.NodeId, new(fs.getKey(input.NodeId)))}
	return fuse.OK
}

func (fs *fileSystem) Forget(nodeID, lookupCount uint64) {
	if !isOwnNode(nodeID) {
		fs.RawFileSystem.Forget(nodeID, lookupCount)
		return
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	forgotten := fs.nodes[nodeID]
	forgotten.lookupCount -= lookupCount
	if forgotten.lookupCount == 0 {
		delete(fs.nodes, nodeID)
		delete(fs.idByKey, forgotten.key)
	}
}

// addDescription stores added in descriptions, a table of fs, and returns its id.
func addDescription[T any](fs *fileSystem, descriptions map[uint64]*T, added *T) uint64 {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.idCount++
	descriptions[fs.idCount] = added
	return fs.idCount
}

func getDescription[T any](fs *fileSystem, descriptions map[uint64]*T, descriptionID uint64) *T {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return descriptions[descriptionID]
}

func removeDescription[T any](fs *fileSystem, descriptions map[uint64]*T, descriptionID uint64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	delete(descriptions, descriptionID)
}
