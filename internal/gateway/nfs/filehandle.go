package nfs

import (
	"encoding/binary"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	handleFormat = 1
	// A handle has the format, the kind and the inode. Unless it is a directory's, there follow the directory, the
	// revision, the incarnation, the view number, the flag isNameCut and the name. Each ends with a checksum.
	checksumBytes        = 4
	directoryHandleBytes = 2 + 8
	fileHeaderBytes      = directoryHandleBytes + 8 + 8 + 4 + 4 + 1
	maxHandleNameBytes   = nfsv4.NFS4_FHSIZE - fileHeaderBytes - checksumBytes
)

// fileHandle has all that any gateway needs to find its object, so it needs no stored state and no index of inodes.
// It is no secret: the gateways check each access against the prefix of the export.
type fileHandle struct {
	kind  model.Kind
	inode model.InodeID

	// A directory is found by its inode, and has none of the following fields.

	// location is where the file was when the handle was issued. With isNameCut it has only the start of the name.
	location  model.Location
	isNameCut bool
	// revision was the newest when the handle was issued. A reader can also open its extensions.
	revision model.Revision
	// incarnation identifies the lease under which the handle can open that content for writing.
	incarnation uint32
	// viewNumber distinguishes the views of one revision.
	viewNumber uint32
}

// rootHandle stands for the directory that has the prefix of the export now.
var rootHandle = fileHandle{kind: model.KindDirectory, inode: model.RootDirectory}

// computeChecksum keeps the handle of an earlier cluster, whose inodes had the same ids, from naming another file. The
// root is exempt, so that a mount outlasts its cluster.
func computeChecksum(fields []byte, clusterID uint64) uint32 {
	if len(fields) == directoryHandleBytes && model.InodeID(binary.BigEndian.Uint64(fields[2:])) == rootHandle.inode {
		clusterID = 0
	}
	return uint32(xxhash.Sum64(fields) ^ clusterID)
}

func (h *fileHandle) encode(prefix []byte, clusterID uint64) []byte {
	encoded := h.appendFields(prefix)
	return binary.BigEndian.AppendUint32(encoded, computeChecksum(encoded[len(prefix):], clusterID))
}

func (h *fileHandle) appendFields(encoded []byte) []byte {
	encoded = binary.BigEndian.AppendUint64(append(encoded, handleFormat, byte(h.kind)), uint64(h.inode))
	if h.kind == model.KindDirectory {
		return encoded
	}
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(h.location.Directory))
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(h.revision))
	encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, h.incarnation), h.viewNumber)
	var cutFlag byte
	if h.isNameCut {
		cutFlag = 1
	}
	return append(append(encoded, cutFlag), h.location.Name...)
}

func (h *fileHandle) appendTo(reply *oncrpc.Buffer, clusterID uint64) {
	reply.AppendUint32(0)
	start := len(reply.Bytes)
	reply.Bytes = h.encode(reply.Bytes, clusterID)
	reply.SetUint32(start-4, uint32(len(reply.Bytes)-start))
	reply.AppendPadding()
}

func decodeFields(encoded []byte, shardCount int) (h fileHandle, isValid bool) {
	if len(encoded) < directoryHandleBytes || encoded[0] != handleFormat {
		return h, false
	}
	input := oncrpc.Decoder{Bytes: encoded[2:]}
	h.kind, h.inode = model.Kind(encoded[1]), model.InodeID(input.ReadUint64())
	directory := h.inode
	if h.kind == model.KindDirectory {
		isValid = len(input.Bytes) == 0
	} else if len(encoded) > fileHeaderBytes {
		directory, h.revision = model.InodeID(input.ReadUint64()), model.Revision(input.ReadUint64())
		h.incarnation, h.viewNumber, h.isNameCut = input.ReadUint32(), input.ReadUint32(), input.ReadFixed(1)[0] != 0
		h.location = model.Location{Directory: directory, Name: string(input.Bytes)}
		isValid = h.kind >= model.KindFile && h.kind <= model.KindSocket
	}
	return h, isValid && directory != model.RootParent && directory.ValidateDirectory(shardCount) == nil
}

// object is the current or the saved file handle of a compound, with what the request has learned about it.
type object struct {
	// handle has kind 0 if there is none.
	handle fileHandle
	// stat, if not nil, describes the object at location.
	stat     *model.Stat
	location model.Location
	// isUnlinked means that the object is an open file without a name.
	isUnlinked bool
	// isPruned means that the object is a directory whose path is vacant: see pruned_directories.go.
	isPruned bool
	// stateID is the current stateid.
	stateID *nfsv4.Stateid4
}

func (o *object) checkPresence() error {
	if o.handle.kind == 0 {
		return statusError(nfsv4.NFS4ERR_NOFILEHANDLE)
	}
	return nil
}

func (o *object) makeLocation(name string) model.Location {
	return model.Location{Directory: o.stat.Inode, Name: name}
}

func (o *object) getRef() model.FileRef {
	return model.FileRef{Location: o.location, Inode: o.stat.Inode}
}

// checkRegularKind fails unless kind is that of a regular file.
func checkRegularKind(kind model.Kind) error {
	switch kind {
	case 0:
		return statusError(nfsv4.NFS4ERR_NOFILEHANDLE)
	case model.KindFile:
		return nil
	case model.KindDirectory:
		return statusError(nfsv4.NFS4ERR_ISDIR)
	case model.KindSymlink:
		return statusError(nfsv4.NFS4ERR_SYMLINK)
	}
	return statusError(nfsv4.NFS4ERR_WRONG_TYPE)
}

func (c *compound) putFileHandle(encoded []byte) error {
	fields := encoded[:max(len(encoded)-checksumBytes, 0)]
	handle, isValid := decodeFields(fields, c.server.Router.ShardCount())
	switch {
	case c.call.Arguments.HasFailed:
		return errBadXDR
	case !isValid:
		return statusError(nfsv4.NFS4ERR_BADHANDLE)
	case binary.BigEndian.Uint32(encoded[len(fields):]) != computeChecksum(fields, c.client.clusterID):
		return errStale
	}
	c.current = object{handle: handle}
	return c.client.checkDirectoryID(handle)
}

// checkDirectoryID refuses a forged handle whose directory has never existed, for which a lookup would wait.
func (c *client) checkDirectoryID(handle fileHandle) error {
	if handle.kind == model.KindDirectory {
		return nil // Its resolution is that check.
	}
	_, isKnown := c.directories.findValue(handle.location.Directory)
	if isKnown || c.findView(handle) != nil {
		return nil
	}
	_, err := c.resolveDirectory(handle.location.Directory)
	if status.Is(err, status.InvalidArgument) {
		return errStale
	}
	return nil // The file can have left a directory that is gone.
}
