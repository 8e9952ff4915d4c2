package nfs

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// maxCreateAttemptCount bounds the retries of an open whose name other hosts keep creating and removing.
const maxCreateAttemptCount = 16

// maxLookupAttemptCount bounds the lookups of an open whose file the host keeps closing.
const maxLookupAttemptCount = 16

// openState is the opens of one view by one owner, which on Linux is one user. The mutex of the openFile guards it.
type openState struct {
	*state
	view  *view
	owner string
	uid   uint32
	mode  openMode
	// hasReadWriteOpen means that mode is more than the union of read-only and write-only opens.
	hasReadWriteOpen bool
	writers          writers
	// mayRead means that an OPEN for reading has passed the check of permissions. It needs no mutex.
	mayRead atomic.Bool
	// files has one File of the core, and another after an upgrade to writing. It is empty if the view is lost.
	files []*session.File
	// hasChanged means that the open has created the file or changed its content since the last publication.
	hasChanged bool
	locks      []*lockState
	// fencedUIDs has the keys under which it counts in client.lostLockCounts.
	fencedUIDs   []uint32
	reservations []*namespace.Reservation
}

// openCall is one OPEN.
type openCall struct {
	*compound
	mode  openMode
	owner string
	// deny is a set of OPEN4_SHARE_DENY bits. reservations has what the call has added for it.
	deny         uint32
	reservations []*namespace.Reservation
	// keepsReservations means that an open has them.
	keepsReservations bool
	// creation is nil unless the open may create the file.
	creation    *attributeChange
	isExclusive bool
	// isReclaim is also set for the repetition of a create that has applied.
	isReclaim bool
	// isByName means that the open shows whether it has O_CREAT. isReopen is set for one that has no name to look up.
	isByName, isReopen bool
	// delegationRequest is one of the values OPEN4_SHARE_ACCESS_WANT_*.
	delegationRequest uint32

	results nfsv4.Open4resok
}

func (c *compound) openFile(arguments *nfsv4.Open4args) error {
	call := &openCall{compound: c, mode: openMode(arguments.ShareAccess & 0xff), owner: string(arguments.Owner.Owner)}
	call.deny = arguments.ShareDeny
	if call.mode == 0 || call.mode > readWriteMode || call.deny > nfsv4.OPEN4_SHARE_DENY_BOTH {
		return errInvalid
	}
	defer call.settleReservations()
	err := cmp.Or(call.parseCreation(arguments.Openhow), c.client.checkStateLimit())
	if err != nil {
		return err
	}
	call.delegationRequest = arguments.ShareAccess & nfsv4.OPEN4_SHARE_ACCESS_WANT_DELEG_MASK
	call.results.Rflags = nfsv4.OPEN4_RESULT_LOCKTYPE_POSIX | nfsv4.OPEN4_RESULT_PRESERVE_UNLINKED |
		nfsv4.OPEN4_RESULT_MAY_NOTIFY_LOCK
	_, isReclaim := arguments.Claim.(*nfsv4.OpenClaim4_CLAIM_PREVIOUS)
	if call.mode.hasWrite() && !isReclaim {
		err = c.authorizeChange()
	}
	if err != nil {
		return err
	}
	c.recordOpener()
	switch claim := arguments.Claim.(type) {
	case *nfsv4.OpenClaim4_CLAIM_NULL:
		call.isByName = true
		return call.openName(claim.File)
	case *nfsv4.OpenClaim4_CLAIM_FH:
		return call.openHandle()
	case *nfsv4.OpenClaim4_CLAIM_PREVIOUS:
		return call.reclaimOpen()
	}
	return errNotSupported // The other claims concern delegations.
}

func (c *openCall) parseCreation(flag nfsv4.Openflag4) (err error) {
	creation, creates := flag.(*nfsv4.Openflag4_OPEN4_CREATE)
	if !creates {
		return nil
	}
	// An exclusive create needs no stored verifier: its slot answers a repetition.
	var attributes nfsv4.Fattr4
	c.isExclusive = true
	switch how := creation.How.(type) {
	case *nfsv4.Createhow4_UNCHECKED4:
		attributes, c.isExclusive = how.Createattrs, false
	case *nfsv4.Createhow4_GUARDED4:
		attributes = how.Createattrs
	case *nfsv4.Createhow4_EXCLUSIVE4_1:
		attributes = how.ChCreateboth.CvaAttrs
	}
	c.creation, err = parseAttributeChange(&attributes)
	return err
}

func (c *openCall) truncates() bool {
	return c.mode.hasWrite() && c.creation != nil && c.creation.size != nil && *c.creation.size == 0
}

func (c *openCall) lacksCreate() bool { return c.isByName && c.creation == nil }

// getStrongestMode returns that of the descriptors of o.
func (o *openState) getStrongestMode() openMode {
	if o.mode == readWriteMode && !o.hasReadWriteOpen {
		return writeMode
	}
	return o.mode
}

func (c *client) getPublicationSequence(inode model.InodeID) *atomic.Uint64 {
	return &c.publicationSequences[uint64(inode)%uint64(len(c.publicationSequences))]
}

// lockAfterLookup is lockForOpen, which it calls for the result of lookup. A host can send a CLOSE after its close has
// returned, beside the next OPEN. The lookup is then repeated, because it can lack what that CLOSE has published.
func (c *openCall) lockAfterLookup(lookup func() (model.InodeID, error)) (*openFile, error) {
	for range maxLookupAttemptCount {
		sequence := c.client.changeCount.Load()
		inode, err := lookup()
		if err != nil {
			return nil, err
		}
		file, err := c.lockForOpen(inode)
		if err != nil || c.client.getPublicationSequence(inode).Load() <= sequence {
			return file, err
		}
		c.client.unlockFile(file)
	}
	return nil, errDelay
}

func (c *openCall) makeLookupOptions() remote.LookupOptions {
	intent := &remote.OpenIntent{IsWriter: c.mode.hasWrite(), IsTruncating: c.truncates(),
		NeedsBytes: c.mode == readMode}
	return remote.LookupOptions{NeedsContent: true, Open: intent}
}

func (c *openCall) makeOpenOptions() session.OpenOptions {
	return session.OpenOptions{
		Write: c.mode.hasWrite(), WriteOnly: c.mode == writeMode, Truncate: c.truncates(),
		CheckAccess: c.checkAccess, CallID: c.callID,
	}
}

// checkAccess lets an owner reclaim any open, such as that with which it has created a read-only file.
func (c *openCall) checkAccess(attributes model.Attributes) error {
	if c.isReclaim && attributes.UID == c.user.uid {
		return nil
	}
	return c.user.checkOpenAccess(attributes, c.mode)
}

func (c *openCall) openName(name string) error {
	location, err := c.resolveName(&c.current, name, model.AccessSearch)
	if err != nil {
		return err
	}
	defer func() { c.client.recordOpenByName(location, c.current.handle) }()
	// Linux takes equal values to mean that the file has existed.
	c.results.Cinfo.Before = getChangeAttribute(c.current.stat)
	c.results.Cinfo.After = c.results.Cinfo.Before
	if c.creation != nil {
		c.finishInterruption(makeOpenKey(c.client.hostName, name))
		err = c.acceptRepeatedCreation(location)
	}
	if err != nil {
		return err
	}
	if c.isExclusive && c.authorizeDirectory(&c.current, model.AccessWrite) == nil {
		return c.createFile(location)
	}
	for range maxCreateAttemptCount {
		err = c.openExisting(location)
		if status.Is(err, status.NotFound) && c.creation != nil {
			err = c.createFile(location)
		}
		if c.isExclusive || !status.Is(err, status.AlreadyExists) {
			return err
		}
	}
	return errDelay
}

// acceptRepeatedCreation makes c an open of the file at location, if its earlier attempt has created that.
func (c *openCall) acceptRepeatedCreation(location model.Location) error {
	created, err := c.findRepeatedCreation(location)
	if created != nil {
		c.results.Cinfo = c.recordEntryChange(&c.current, created.ChangeTime)
		c.results.Attrset = c.creation.listed.listWords()
		c.creation, c.isExclusive, c.isReclaim = nil, false, true
	}
	return err
}

func (c *openCall) openExisting(location model.Location) error {
	var entry session.Entry
	file, err := c.lockAfterLookup(func() (_ model.InodeID, err error) {
		entry, err = c.client.core.LookupName(location, c.makeLookupOptions())
		switch {
		case err != nil:
			return 0, err
		case c.isExclusive:
			return 0, statusError(nfsv4.NFS4ERR_EXIST)
		case isEndpoint(entry.Stat.Kind): // Linux then looks the name up. It reports NFS4ERR_WRONG_TYPE as EIO.
			return 0, statusError(nfsv4.NFS4ERR_SYMLINK)
		}
		return entry.Stat.Inode, checkRegularKind(entry.Stat.Kind)
	})
	if err != nil {
		return err
	}
	defer c.client.unlockFile(file)
	if c.truncates() {
		c.results.Attrset = listAttributes(nfsv4.FATTR4_SIZE).listWords()
	}
	if joined := file.findJoinedView(c, c.truncates(), &entry.Snapshot.Stat); joined != nil {
		return c.joinView(file, joined)
	}
	if c.truncates() && c.checkAccess(entry.Stat.Attributes) == nil {
		c.publishEarlierAppends(&view{handle: fileHandle{inode: file.inode}})
	}
	opened, err := c.openEntry(location, &entry)
	if err != nil {
		return err
	}
	stat := opened.GetStat()
	added := &view{handle: c.client.makeHandle(location, &stat), file: opened}
	added.usage.lacksCreate = c.lacksCreate() && !c.isReclaim
	added.usage.mayBeRewrite = added.usage.lacksCreate && c.mode == writeMode && stat.Size == 0
	if added.usage.mayBeRewrite || c.truncates() && entry.Stat.Size == 0 {
		added.handle.viewNumber = emptyRewriteFlag
	}
	added.handle = numberHandle(file.views, added.handle)
	return c.finishOpen(file, added, opened, c.truncates())
}

func (c *openCall) openEntry(location model.Location, entry *session.Entry) (*session.File, error) {
	if c.mode == readMode && slices.ContainsFunc(c.client.listViews(entry.Stat.Inode), (*view).isAwaitingFlush) {
		return nil, errUnflushed
	}
	if entry.Stat.Revision == 0 {
		resumed, err := c.resumeCreation(entry.Stat.Inode)
		if resumed != nil || isTimeout(err) {
			return resumed, err
		}
	}
	options := c.makeOpenOptions()
	options.Entry = entry
	if entry.HasExtents && !c.mode.hasWrite() {
		options.Fallback = entry.Snapshot
	}
	return c.client.core.OpenFile(c.user.getCaller(), model.FileRef{Location: location, Inode: entry.Stat.Inode},
		options)
}

func (c *openCall) createFile(location model.Location) error {
	attributes, err := c.prepareCreation(c.creation, model.KindFile)
	if err != nil {
		return err
	}
	options := c.makeOpenOptions()
	options.Exclusive = c.isExclusive
	opened, err := c.client.core.CreateFile(c.user.getCaller(), location, attributes, options)
	if err != nil {
		return err
	}
	if size := c.creation.size; size != nil && *size > 0 {
		err = opened.SetSize(c.user.getCaller(), *size)
	}
	if err != nil {
		opened.Close()
		return err
	}
	stat := opened.GetStat()
	c.results.Cinfo, c.results.Attrset = c.recordEntryChange(&c.current, stat.ChangeTime), c.creation.listed.listWords()
	file, err := c.lockForOpen(stat.Inode)
	if err != nil {
		opened.Close()
		return err
	}
	defer c.client.unlockFile(file)
	handle := numberHandle(file.views, c.client.makeHandle(location, &stat))
	created := &view{handle: handle, file: opened, usage: usage{hasOverwritten: c.isExclusive}}
	return c.finishOpen(file, created, opened, true)
}

// openHandle opens the current file handle if its name still has the file, and its view suits the open.
func (c *openCall) openHandle() error {
	handle := c.current.handle
	if c.creation != nil {
		return errInvalid
	}
	if handle.kind != model.KindFile {
		return checkRegularKind(handle.kind)
	}
	err := c.classifyAttempt()
	if err != nil {
		return err
	}
	var location model.Location
	var entry session.Entry
	var lookupErr error
	file, err := c.lockAfterLookup(func() (model.InodeID, error) {
		location, entry, lookupErr = c.client.lookupHandle(handle, c.makeLookupOptions())
		switch {
		case !isUnreachable(lookupErr):
			return handle.inode, lookupErr
		case c.isReopen:
			return handle.inode, nil
		}
		return 0, c.redirectOpen()
	})
	if err != nil {
		return err
	}
	defer c.client.unlockFile(file)
	existing := findView(file.views, handle)
	if existing != nil && c.canReopen(existing) {
		return c.joinView(file, existing)
	}
	if lookupErr != nil {
		return c.redirectOpen()
	}
	newest := &entry.Snapshot.Stat
	// Only an open by name shows whether it truncates.
	switch {
	case existing != nil && existing.accepts(c, true, newest):
		return c.joinView(file, existing)
	case existing != nil:
		return c.redirectOpen()
	case c.mode.hasWrite() && handle.incarnation != c.client.getIncarnation():
		// The client can be resuming a view whose committed writes have become a conflict copy.
		return c.redirectOpen()
	case c.isReopen: // The root of a bind mount keeps its handle across revisions.
	case file.findJoinedView(c, false, newest) != nil, !c.canStartFrom(newest), c.mode.hasWrite() && newest.Size == 0:
		return c.redirectOpen()
	}
	opened, err := c.openEntry(location, &entry)
	if err == nil && (c.isReopen || c.canStartFrom(new(opened.GetStat()))) {
		return c.finishOpen(file, &view{handle: handle, file: opened}, opened, false)
	}
	if err == nil {
		opened.Close()
	} else if !remote.IsGone(err) {
		return err
	}
	return c.redirectOpen()
}

// canReopen reports whether c is another open of v, as through /dev/stdout. No writer changes the snapshot of a reader.
func (c *openCall) canReopen(v *view) bool {
	return c.isReopen && v.getContent() != nil && (v.getMode().hasWrite() || !c.mode.hasWrite())
}

// canStartFrom reports whether the open can make stat the view of the current file handle. A takeover needs the handle
// of a writer to name the very revision that it has opened.
func (c *openCall) canStartFrom(stat *model.Stat) bool {
	handle := &c.current.handle
	return handle.isExtendedBy(stat) && (!c.mode.hasWrite() || stat.Revision == handle.revision)
}

func (c *openCall) joinView(file *openFile, joined *view) error {
	if c.isReopen && !joined.getMode().hasWrite() {
		c.client.refreshView(joined)
	}
	opened, err := joined.file.Reopen(c.user.getCaller(), c.makeOpenOptions())
	if err != nil {
		return err
	}
	return c.finishOpen(file, joined, opened, c.truncates())
}

// finishOpen adds opened, which is nil for a lost view, to the open of the owner, and appends the results.
func (c *openCall) finishOpen(file *openFile, v *view, opened *session.File, hasChanged bool) error {
	err := c.prepareDraft(v, opened)
	if err != nil {
		return err
	}
	if len(v.opens) == 0 {
		c.client.setViews(file, append(slices.Clip(file.views), v))
	}
	index := slices.IndexFunc(v.opens, func(other *openState) bool { return other.owner == c.owner })
	if index < 0 {
		added := &openState{view: v, owner: c.owner, uid: c.user.uid}
		added.state = c.client.addState(&state{open: added})
		index, v.opens = len(v.opens), append(v.opens, added)
	}
	open := v.opens[index]
	open.addFile(opened, c.mode)
	if c.deny&^open.getDeny() != 0 {
		open.reservations, c.keepsReservations = append(open.reservations, c.reservations...), true
	}
	open.recordWriter(c)
	open.hasReadWriteOpen = open.hasReadWriteOpen || c.mode == readWriteMode
	open.mode, open.hasChanged = open.mode|c.mode, open.hasChanged || hasChanged || c.reclaimsDraft(v)
	open.mayRead.Store(open.mode.hasRead())
	v.updateMode()
	c.current = object{handle: v.handle}
	c.advanceState(open.state)
	_ = c.appendResults(&c.results.Cinfo) // A buffer does not fail.
	c.reply.AppendUint32(c.results.Rflags)
	makeBitmap(c.results.Attrset).appendTo(c.reply)
	switch c.delegationRequest {
	case nfsv4.OPEN4_SHARE_ACCESS_WANT_NO_PREFERENCE:
		c.reply.AppendUint32(uint32(nfsv4.OPEN_DELEGATE_NONE))
	case nfsv4.OPEN4_SHARE_ACCESS_WANT_NO_DELEG:
		c.reply.AppendUint32(uint32(nfsv4.OPEN_DELEGATE_NONE_EXT), uint32(nfsv4.WND4_NOT_WANTED))
	default:
		c.reply.AppendUint32(uint32(nfsv4.OPEN_DELEGATE_NONE_EXT), uint32(nfsv4.WND4_NOT_SUPP_FTYPE))
	}
	return nil
}

// prepareDraft makes the truncation of the open durable, so that a takeover does not apply later writes to the previous
// content. If it fails, it closes opened.
func (c *openCall) prepareDraft(v *view, opened *session.File) error {
	if opened == nil || !c.mode.hasWrite() {
		return nil
	}
	opened.SetDraftLabel(makeDraftLabel(v.handle))
	if !c.truncates() {
		return nil
	}
	c.client.recordRewrite(v, &c.user)
	if len(v.opens) == 0 && opened.GetStat().Revision == 0 {
		return nil
	}
	err := opened.StageDraft(c.user.getCaller())
	if err != nil && len(v.opens) == 0 {
		err = cmp.Or(err, opened.AbandonDraft(c.user.getCaller()))
	}
	if err != nil {
		opened.Close()
	}
	return err
}

// addFile keeps opened only if it adds something to the Files that o has.
func (o *openState) addFile(opened *session.File, mode openMode) {
	switch {
	case opened == nil:
	case len(o.files) == 0, len(o.files) == 1 && mode.hasWrite() && !o.mode.hasWrite():
		o.files = append(o.files, opened)
	default:
		opened.Close()
	}
}

func (c *client) setViews(file *openFile, views []*view) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file.views = views
}

func (c *compound) downgradeOpen(arguments *nfsv4.OpenDowngrade4args) error {
	defer c.client.unlockFile(c.client.lockFile(c.current.handle.inode))
	open, err := c.findOpen(arguments.OpenStateid)
	if err != nil {
		return err
	}
	mode := openMode(arguments.ShareAccess & 0xff)
	if mode == 0 || mode&^open.mode != 0 || arguments.ShareDeny&^open.getDeny() != 0 {
		return errInvalid
	}
	// The downgrade stands in any case, because the descriptor is closed. The CLOSE repeats a failed publication.
	c.convertError(cmp.Or(c.lowerMode(open, mode), c.client.lowerDeny(open, arguments.ShareDeny)))
	c.advanceState(open.state)
	return nil
}

// lowerMode follows the close of a descriptor. It publishes what the open has changed, or what the last writer leaves.
func (c *compound) lowerMode(open *openState, mode openMode) error {
	v, wasWriter := open.view, open.mode.hasWrite()
	wasReadWrite := open.hasReadWriteOpen
	isReaderClose := mode.hasWrite() && !wasReadWrite
	open.mode, open.hasReadWriteOpen = mode, open.hasReadWriteOpen && mode == readWriteMode
	if !mode.hasWrite() {
		open.writers = writers{}
	}
	v.updateMode()
	if v.file == nil || isReaderClose || !open.hasChanged && (!wasWriter || v.getMode().hasWrite()) {
		return nil
	}
	if !wasReadWrite && v.awaitsEditor(open) { // Read-write opens share their content, so any close publishes it.
		return v.file.StageDraft(c.user.getCaller())
	}
	err := c.publishOpenView(v)
	open.hasChanged = err != nil
	return err
}

// closeFile ends the open also if it fails. The core then goes on trying, or keeps the changes as a conflict copy.
func (c *compound) closeFile(id nfsv4.Stateid4) error {
	file := c.client.lockFile(c.current.handle.inode)
	defer c.client.unlockFile(file)
	open, err := c.findOpen(id)
	if err != nil {
		return err
	}
	err = cmp.Or(c.lowerMode(open, 0), c.client.lowerDeny(open, nfsv4.OPEN4_SHARE_DENY_NONE))
	for len(open.locks) > 0 {
		c.client.removeLockState(open.locks[0])
	}
	for _, opened := range open.files {
		opened.Close()
	}
	c.client.removeState(open.state)
	c.client.endLostClaims(open)
	v := open.view
	v.opens = slices.DeleteFunc(v.opens, func(other *openState) bool { return other == open })
	if len(v.opens) == 0 {
		c.client.forgetDraft(v)
		c.client.setViews(file,
			slices.DeleteFunc(slices.Clone(file.views), func(other *view) bool { return other == v }))
	}
	c.current.stat, c.current.stateID = nil, &invalidStateID
	return cmp.Or(err, c.appendResults(&invalidStateID))
}
