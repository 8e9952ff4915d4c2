package nfs

import (
	"cmp"
	"errors"
	"math"
	"strconv"
	"syscall"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const maxOwnerBytes = 1024

// attributeChange is the attributes of a SETATTR, or of a new name.
type attributeChange struct {
	listed bitmap
	mask   protocol.AttributeMask
	values model.Attributes
	// size is nil unless it is listed.
	size *uint64
	// hasExplicitTime means that a time is another than the present.
	hasExplicitTime bool
}

func parseAttributeChange(encoded *nfsv4.Fattr4) (change *attributeChange, err error) {
	change = &attributeChange{listed: makeBitmap(encoded.Attrmask)}
	if !change.listed.isSubsetOf(supportedAttributes) {
		return nil, statusError(nfsv4.NFS4ERR_ATTRNOTSUPP)
	}
	if !change.listed.isSubsetOf(createAttributes) {
		return nil, errInvalid
	}
	input := &oncrpc.Decoder{Bytes: encoded.AttrVals}
	for number := range change.listed.iterateNumbers() {
		err = cmp.Or(err, change.parseAttribute(input, number))
	}
	if input.HasFailed || len(input.Bytes) > 0 {
		return nil, errBadXDR
	}
	return change, err
}

func (a *attributeChange) parseAttribute(input *oncrpc.Decoder, number int) (err error) {
	switch number {
	case nfsv4.FATTR4_SIZE:
		a.size = new(input.ReadUint64())
	case nfsv4.FATTR4_MODE:
		a.mask, a.values.Mode = a.mask|protocol.SetMode, input.ReadUint32()&0o7777
	case nfsv4.FATTR4_OWNER:
		a.mask |= protocol.SetUID
		a.values.UID, err = parseOwner(input)
	case nfsv4.FATTR4_OWNER_GROUP:
		a.mask |= protocol.SetGID
		a.values.GID, err = parseOwner(input)
	case nfsv4.FATTR4_TIME_ACCESS_SET:
		a.mask |= protocol.SetAccessTime
		a.values.AccessTime, err = a.parseTime(input)
	case nfsv4.FATTR4_TIME_MODIFY_SET:
		a.mask |= protocol.SetModifyTime
		a.values.ModifyTime, err = a.parseTime(input)
	}
	return err
}

// parseOwner accepts only numbers, which clients send with AUTH_SYS.
func parseOwner(input *oncrpc.Decoder) (uint32, error) {
	id, err := strconv.ParseUint(string(input.ReadOpaque(maxOwnerBytes)), 10, 32)
	if err != nil || id == math.MaxUint32 {
		return 0, statusError(nfsv4.NFS4ERR_BADOWNER)
	}
	return uint32(id), nil
}

// parseTime clamps a time to the range of Unix nanoseconds.
func (a *attributeChange) parseTime(input *oncrpc.Decoder) (int64, error) {
	const maxSeconds = math.MaxInt64/int64(time.Second) - 1
	if nfsv4.TimeHow4(input.ReadUint32()) != nfsv4.SET_TO_CLIENT_TIME4 {
		return time.Now().UnixNano(), nil
	}
	seconds, nanos := int64(input.ReadUint64()), int64(input.ReadUint32())
	if nanos >= int64(time.Second) {
		return 0, errInvalid
	}
	a.hasExplicitTime = true
	return time.Unix(max(-maxSeconds, min(seconds, maxSeconds)), nanos).UnixNano(), nil
}

// applyOwnerRules fails unless u, who owns an inode with current or is root, may make the change. It drops a setgid
// that u may not set.
func (a *attributeChange) applyOwnerRules(u *user, current model.Attributes) error {
	next := current
	a.mask.Copy(&next, &a.values)
	switch {
	case u.uid == 0:
	case next.UID != current.UID || next.GID != current.GID && !u.isInGroup(next.GID):
		return errNotOwner
	case !u.isInGroup(next.GID):
		a.values.Mode &^= syscall.S_ISGID
	}
	return nil
}

func (c *compound) setAttributes(arguments *nfsv4.Setattr4args) error {
	change, err := parseAttributeChange(&arguments.ObjAttributes)
	if err != nil {
		return err
	}
	if change.size != nil {
		isOpening := *change.size == 0 && change.mask&protocol.SetModifyTime == 0 // ftruncate also lists that time.
		err = c.changeContent(arguments.Stateid, func(v *view, open *openState) error {
			return c.resizeView(v, open, *change.size, isOpening)
		})
		v := c.client.findView(c.current.handle)
		if isOpening && errors.Is(err, errIO) && v != nil && v.getContent() == nil {
			return c.client.refuseHandle(v.handle, 1) // A takeover has lost the view, and Linux can repeat the open.
		}
		if !change.hasExplicitTime { // The publication of the size sets the time.
			change.mask &^= protocol.SetModifyTime
		}
	}
	if change.size == nil {
		err = c.prepareTimeChange(change)
	}
	if err == nil && change.mask != 0 {
		err = c.changeAttributes(change)
	}
	change.listed.appendTo(c.reply)
	return err
}

// prepareTimeChange precedes a change without a size.
func (c *compound) prepareTimeChange(change *attributeChange) error {
	handle := c.current.handle
	if handle.kind != model.KindFile || change.mask&protocol.SetModifyTime == 0 {
		return nil
	}
	file := c.client.lockFile(handle.inode)
	defer c.client.unlockFile(file)
	// Linux omits the size from an ftruncate to the size that it has cached, also if a lock has made that invalid.
	mayBeResize := change.mask == protocol.SetModifyTime && !change.hasExplicitTime
	switch v := findView(file.views, handle); {
	case v == nil && change.hasExplicitTime:
		return c.redirectToWriter()
	case v == nil || v.file == nil:
	case mayBeResize && v.sizeGate.mayHaveOtherSize(v.file.GetStat().Size):
		// futimens can send the same request. Without the resize, the writes would mix with the previous content.
		v.draft.isMixed = v.draft.isMixed || v.isEditing()
		return errIO
	case mayBeResize && v.hasUnmatchedResize(): // After the resize of resizeLog it shows a second rewriter.
		v.draft.isMixed = true
	case !v.file.GetStatus().HasWrites:
		v.recordTouch(c.user.uid)
	}
	return nil
}

func (c *compound) changeAttributes(change *attributeChange) error {
	err := cmp.Or(c.authorizeChange(), c.client.resolveObject(&c.current))
	if err != nil {
		return err
	}
	v := c.client.findView(c.current.handle)
	isWritten := v != nil && v.file != nil && v.getMode().hasWrite()
	// The shard checks an owner itself.
	if v != nil && v.file != nil && c.user.uid != 0 && c.user.uid != c.current.stat.GetShownAttributes().UID {
		c.current.stat, err = c.client.fetchViewStat(v)
	}
	if err != nil {
		return err
	}
	request, err := c.newAttributeRequest(change)
	if err != nil {
		return err
	}
	var stat model.Stat
	if isWritten {
		_, err = v.file.SetAttributes(c.user.getCaller(), request)
		if err == nil && v.file.GetStatus().IsDirty { // The draft can carry them, and a client does not repeat them.
			err = v.file.StageDraft(c.user.getCaller())
		}
	} else {
		stat, err = c.client.core.SetAttributes(c.user.getCaller(), request)
	}
	if status.Is(err, status.PermissionDenied) && request.RequiredOwner != 0 {
		return errNotOwner
	}
	if err != nil {
		return convertMissing(err)
	}
	if change.mask&protocol.SetModifyTime != 0 && !change.hasExplicitTime {
		c.client.core.ResumeProgress(c.current.stat.Inode)
	}
	c.current.stat = &stat
	if v != nil {
		c.current.stat = nil
	}
	return nil
}

// newAttributeRequest applies the rules of chmod, chown and utimensat to the current object.
func (c *compound) newAttributeRequest(change *attributeChange) (*protocol.SetAttributesRequest, error) {
	stat, request := c.current.stat, &protocol.SetAttributesRequest{File: c.current.getRef()}
	needsOwnership := change.mask&protocol.SetPermissions != 0 || change.hasExplicitTime
	current := stat.GetShownAttributes()
	var err error
	switch {
	case c.user.uid == 0:
	case c.user.uid == current.UID:
		request.RequiredOwner = model.MakeUser(c.user.uid) // Another host can have changed the owner meanwhile.
		err = change.applyOwnerRules(&c.user, current)
	case needsOwnership:
		err = errNotOwner
	default:
		err = c.user.checkAccess(stat, model.AccessWrite)
	}
	request.Mask, request.Attributes = change.mask, change.values
	isChown := change.mask&(protocol.SetUID|protocol.SetGID) != 0 && change.mask&protocol.SetMode == 0
	if cleared := model.ClearPrivileges(stat.Attributes.Mode); isChown && stat.Kind == model.KindFile {
		request.Mask, request.Attributes.Mode, request.ClearsPrivileges = request.Mask|protocol.SetMode, cleared, true
	}
	return request, err
}

// prepareCreation returns the attributes of a new entry of kind in the current directory, if the caller may add it.
func (c *compound) prepareCreation(change *attributeChange, kind model.Kind) (model.Attributes, error) {
	err := c.authorizeDirectory(&c.current, model.AccessWrite|model.AccessSearch)
	if err != nil {
		return model.Attributes{}, err
	}
	now, parent := time.Now().UnixNano(), c.current.stat.Attributes
	attributes := model.Attributes{Mode: 0o600, UID: c.user.uid, GID: c.user.gid, ModifyTime: now, AccessTime: now}
	if kind == model.KindDirectory {
		attributes.Mode = 0o700
	}
	if parent.Mode&syscall.S_ISGID != 0 {
		attributes.GID = parent.GID
	}
	err = change.applyOwnerRules(&c.user, attributes)
	change.mask.Copy(&attributes, &change.values)
	switch kind {
	case model.KindDirectory:
		attributes.Mode |= parent.Mode & syscall.S_ISGID
	case model.KindSymlink:
		attributes.Mode = 0o777
	}
	return attributes, err
}
