package nfs

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"strconv"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
)

const (
	maxTransferBytes = 1 << 20
	// A client revalidates its cache with SEQUENCE, PUTFH and GETATTR. In longer requests it asks in passing.
	revalidationOperationCount = 3
	// A bucket has no capacity, so these are as large as those of a mount.
	reportedSpaceBytes = 1 << 53
	reportedFileCount  = 1 << 40
	fileSystemID       = 0x6475706c65786673 // "duplexfs"
)

// bitmap is a set of attribute numbers. Its last word stands for all further ones, which no server of NFSv4.1 knows.
type bitmap [4]uint32

var (
	// createAttributes can be set with a new name. writeOnlyAttributes cannot be read.
	createAttributes = listAttributes(nfsv4.FATTR4_SIZE, nfsv4.FATTR4_MODE, nfsv4.FATTR4_OWNER,
		nfsv4.FATTR4_OWNER_GROUP,
		nfsv4.FATTR4_TIME_ACCESS_SET, nfsv4.FATTR4_TIME_MODIFY_SET)
	writeOnlyAttributes = listAttributes(nfsv4.FATTR4_TIME_ACCESS_SET, nfsv4.FATTR4_TIME_MODIFY_SET)
	supportedAttributes = listAttributes(
		nfsv4.FATTR4_SUPPORTED_ATTRS, nfsv4.FATTR4_TYPE, nfsv4.FATTR4_FH_EXPIRE_TYPE, nfsv4.FATTR4_CHANGE,
		nfsv4.FATTR4_SIZE, nfsv4.FATTR4_LINK_SUPPORT, nfsv4.FATTR4_SYMLINK_SUPPORT, nfsv4.FATTR4_NAMED_ATTR,
		nfsv4.FATTR4_FSID, nfsv4.FATTR4_UNIQUE_HANDLES, nfsv4.FATTR4_LEASE_TIME, nfsv4.FATTR4_RDATTR_ERROR,
		nfsv4.FATTR4_ACLSUPPORT, nfsv4.FATTR4_CANSETTIME, nfsv4.FATTR4_CASE_INSENSITIVE, nfsv4.FATTR4_CASE_PRESERVING,
		nfsv4.FATTR4_CHOWN_RESTRICTED, nfsv4.FATTR4_FILEHANDLE, nfsv4.FATTR4_FILEID, nfsv4.FATTR4_FILES_AVAIL,
		nfsv4.FATTR4_FILES_FREE, nfsv4.FATTR4_FILES_TOTAL, nfsv4.FATTR4_HOMOGENEOUS, nfsv4.FATTR4_MAXFILESIZE,
		nfsv4.FATTR4_MAXLINK, nfsv4.FATTR4_MAXNAME, nfsv4.FATTR4_MAXREAD, nfsv4.FATTR4_MAXWRITE, nfsv4.FATTR4_MODE,
		nfsv4.FATTR4_NO_TRUNC, nfsv4.FATTR4_NUMLINKS, nfsv4.FATTR4_OWNER, nfsv4.FATTR4_OWNER_GROUP, nfsv4.FATTR4_RAWDEV,
		nfsv4.FATTR4_SPACE_AVAIL, nfsv4.FATTR4_SPACE_FREE, nfsv4.FATTR4_SPACE_TOTAL, nfsv4.FATTR4_SPACE_USED,
		nfsv4.FATTR4_TIME_ACCESS, nfsv4.FATTR4_TIME_ACCESS_SET, nfsv4.FATTR4_TIME_DELTA, nfsv4.FATTR4_TIME_METADATA,
		nfsv4.FATTR4_TIME_MODIFY, nfsv4.FATTR4_TIME_MODIFY_SET, nfsv4.FATTR4_MOUNTED_ON_FILEID,
		nfsv4.FATTR4_SUPPATTR_EXCLCREAT)

	typeByKind = [...]nfsv4.NfsFtype4{
		model.KindFile: nfsv4.NF4REG, model.KindDirectory: nfsv4.NF4DIR, model.KindSymlink: nfsv4.NF4LNK,
		model.KindFIFO: nfsv4.NF4FIFO, model.KindSocket: nfsv4.NF4SOCK,
	}
)

func listAttributes(numbers ...int) (set bitmap) {
	for _, number := range numbers {
		set[number/32] |= 1 << (number % 32)
	}
	return set
}

func makeBitmap(words []uint32) (set bitmap) {
	for index, word := range words {
		set[min(index, len(set)-1)] |= word
	}
	return set
}

func (b bitmap) intersect(other bitmap) bitmap {
	for index := range b {
		b[index] &= other[index]
	}
	return b
}

func (b bitmap) isSubsetOf(other bitmap) bool { return b.intersect(other) == b }

func (b bitmap) overlaps(other bitmap) bool { return b.intersect(other) != bitmap{} }

func (b bitmap) iterateNumbers() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(32*index + bits.TrailingZeros32(word)) {
					return
				}
			}
		}
	}
}

func (b bitmap) listWords() []uint32 {
	words := b[:]
	for len(words) > 0 && words[len(words)-1] == 0 {
		words = words[:len(words)-1]
	}
	return words
}

func (b bitmap) appendTo(reply *oncrpc.Buffer) {
	words := b.listWords()
	reply.AppendUint32(uint32(len(words)))
	reply.AppendUint32(words...)
}

// getChangeAttribute differs whenever the content or an attribute does. A client then drops what it has cached.
func getChangeAttribute(stat *model.Stat) uint64 {
	if stat.Kind == model.KindDirectory {
		return uint64(stat.ChangeTime)
	}
	fields := make([]byte, 0, 32)
	for _, field := range []int64{int64(stat.Revision), int64(stat.Size), stat.ChangeTime, stat.Attributes.ModifyTime} {
		fields = binary.BigEndian.AppendUint64(fields, uint64(field))
	}
	return xxhash.Sum64(fields)
}

// getChangeMask makes the host drop the pages that it has read when it opens their handle write-only. The first append
// would otherwise come with the start of a cached page, and so equal an overwrite: see isLosingOverwrite.
func (c *client) getChangeMask(handle fileHandle) uint64 {
	if v := c.findView(handle); v != nil && v.getMode() == writeMode {
		return 1
	}
	return 0
}

func (c *compound) getAttributes(requested bitmap) error {
	if requested.overlaps(writeOnlyAttributes) {
		return errInvalid
	}
	isRevalidation := c.operationCount == revalidationOperationCount
	switch v := c.client.findView(c.current.handle); {
	case v == nil:
	case v.file == nil && c.operationCount > revalidationOperationCount, v.file != nil && v.isUnverified.Load():
		// The size would be that of other content, and an error would stop the OPEN, the CLOSE or the next lock.
		requested, c.current.stat = bitmap{}, &model.Stat{}
		defer func() { c.current.stat = nil }()
	case v.file != nil && isRevalidation:
		c.client.refreshView(v)
	}
	err := c.client.resolveObject(&c.current)
	if err != nil {
		return err
	}
	if requested != (bitmap{}) && !c.reportSize(&c.current) {
		if isRevalidation || c.hasLookup { // The request has had no effect, and is useless without attributes.
			return errDelay
		}
		requested = bitmap{}
	}
	if isRevalidation && c.current.handle.kind == model.KindDirectory {
		owner := c.client
		changeTime := owner.remote.FetchEntryChangeTime(owner.remote.NewCallContext(), c.current.getRef())
		c.current.stat = owner.makeDirectoryObject(c.current.location, *c.current.stat, changeTime).stat
	}
	c.appendAttributes(c.reply, &c.current, requested)
	return nil
}

// verifyAttributes is VERIFY if expectsEqual, and otherwise NVERIFY.
func (c *compound) verifyAttributes(compared *nfsv4.Fattr4, expectsEqual bool) error {
	requested := makeBitmap(compared.Attrmask)
	if !requested.isSubsetOf(supportedAttributes) {
		return statusError(nfsv4.NFS4ERR_ATTRNOTSUPP)
	}
	if requested.overlaps(writeOnlyAttributes) || requested.overlaps(listAttributes(nfsv4.FATTR4_RDATTR_ERROR)) {
		return errInvalid
	}
	err := c.client.resolveObject(&c.current)
	if err != nil {
		return err
	}
	var actual oncrpc.Buffer
	for number := range requested.iterateNumbers() {
		c.appendAttribute(&actual, &c.current, number)
	}
	switch isEqual := bytes.Equal(actual.Bytes, compared.AttrVals); {
	case isEqual == expectsEqual:
		return nil
	case isEqual:
		return statusError(nfsv4.NFS4ERR_SAME)
	default:
		return statusError(nfsv4.NFS4ERR_NOT_SAME)
	}
}

// appendAttributes appends those of requested that the server supports, for target, which is resolved.
func (c *compound) appendAttributes(reply *oncrpc.Buffer, target *object, requested bitmap) {
	returned := requested.intersect(supportedAttributes)
	returned.appendTo(reply)
	reply.AppendUint32(0)
	start := len(reply.Bytes)
	for number := range returned.iterateNumbers() {
		c.appendAttribute(reply, target, number)
	}
	reply.SetUint32(start-4, uint32(len(reply.Bytes)-start))
}

func (c *compound) appendAttribute(reply *oncrpc.Buffer, target *object, number int) {
	switch stat := target.stat; number {
	case nfsv4.FATTR4_TYPE:
		reply.AppendUint32(uint32(typeByKind[stat.Kind]))
	case nfsv4.FATTR4_CHANGE:
		reply.AppendUint64(getChangeAttribute(stat) ^ c.client.getChangeMask(target.handle))
	case nfsv4.FATTR4_SIZE, nfsv4.FATTR4_SPACE_USED:
		reply.AppendUint64(stat.Size)
	case nfsv4.FATTR4_FILEHANDLE:
		target.handle.appendTo(reply, c.client.clusterID)
	case nfsv4.FATTR4_FILEID, nfsv4.FATTR4_MOUNTED_ON_FILEID:
		reply.AppendUint64(uint64(target.handle.inode))
	case nfsv4.FATTR4_MODE:
		reply.AppendUint32(getShownMode(stat))
	case nfsv4.FATTR4_NUMLINKS:
		if target.isUnlinked {
			reply.AppendUint32(0)
		} else {
			reply.AppendUint32(1 + uint32(stat.ExtraLinkCount))
		}
	case nfsv4.FATTR4_OWNER:
		reply.AppendString(strconv.FormatUint(uint64(stat.GetShownAttributes().UID), 10))
	case nfsv4.FATTR4_OWNER_GROUP:
		reply.AppendString(strconv.FormatUint(uint64(stat.GetShownAttributes().GID), 10))
	case nfsv4.FATTR4_TIME_ACCESS:
		appendTime(reply, stat.Attributes.AccessTime)
	case nfsv4.FATTR4_TIME_METADATA:
		appendTime(reply, stat.ChangeTime)
	case nfsv4.FATTR4_TIME_MODIFY:
		appendTime(reply, stat.Attributes.ModifyTime)
	case nfsv4.FATTR4_LEASE_TIME:
		reply.AppendUint32(uint32(c.server.LeaseDuration / time.Second))
	default:
		appendConstantAttribute(reply, number)
	}
}

func appendConstantAttribute(reply *oncrpc.Buffer, number int) {
	switch number {
	case nfsv4.FATTR4_SUPPORTED_ATTRS:
		supportedAttributes.appendTo(reply)
	case nfsv4.FATTR4_SUPPATTR_EXCLCREAT:
		createAttributes.appendTo(reply)
	case nfsv4.FATTR4_LINK_SUPPORT, nfsv4.FATTR4_SYMLINK_SUPPORT, nfsv4.FATTR4_CANSETTIME, nfsv4.FATTR4_CASE_PRESERVING,
		nfsv4.FATTR4_CHOWN_RESTRICTED, nfsv4.FATTR4_HOMOGENEOUS, nfsv4.FATTR4_NO_TRUNC:
		reply.AppendBool(true)
	case nfsv4.FATTR4_NAMED_ATTR, nfsv4.FATTR4_UNIQUE_HANDLES, nfsv4.FATTR4_CASE_INSENSITIVE:
		reply.AppendBool(false)
	case nfsv4.FATTR4_FH_EXPIRE_TYPE, nfsv4.FATTR4_RDATTR_ERROR, nfsv4.FATTR4_ACLSUPPORT:
		reply.AppendUint32(0)
	case nfsv4.FATTR4_FSID:
		reply.AppendUint64(fileSystemID)
		reply.AppendUint64(0)
	case nfsv4.FATTR4_FILES_AVAIL, nfsv4.FATTR4_FILES_FREE, nfsv4.FATTR4_FILES_TOTAL:
		reply.AppendUint64(reportedFileCount)
	case nfsv4.FATTR4_SPACE_AVAIL, nfsv4.FATTR4_SPACE_FREE, nfsv4.FATTR4_SPACE_TOTAL:
		reply.AppendUint64(reportedSpaceBytes)
	case nfsv4.FATTR4_MAXFILESIZE:
		reply.AppendUint64(session.MaxFileSize)
	case nfsv4.FATTR4_MAXLINK:
		reply.AppendUint32(math.MaxUint8)
	case nfsv4.FATTR4_MAXNAME:
		reply.AppendUint32(keymap.MaxNameBytes)
	case nfsv4.FATTR4_MAXREAD, nfsv4.FATTR4_MAXWRITE:
		reply.AppendUint64(maxTransferBytes)
	case nfsv4.FATTR4_RAWDEV:
		reply.AppendUint32(0, 0)
	case nfsv4.FATTR4_TIME_DELTA:
		appendTime(reply, 1)
	}
}

func appendTime(reply *oncrpc.Buffer, unixNanos int64) {
	moment := time.Unix(0, unixNanos)
	reply.AppendUint64(uint64(moment.Unix()))
	reply.AppendUint32(uint32(moment.Nanosecond()))
}
