package nfs

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"runtime/debug"
	"unicode/utf8"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"

	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
)

const (
	minorVersion      = 1
	maxTagBytes       = 1024
	maxOperationCount = 64
	// maxArgumentBytes bounds each operation but WRITE, and so what the generated decoders allocate for it.
	maxArgumentBytes = 16 << 10
)

// compound is one COMPOUND request in progress. An operation appends its results to reply only if it succeeds.
type compound struct {
	ctx    context.Context
	server *Server
	conn   *connection
	call   *oncrpc.Call
	reply  *oncrpc.Buffer
	user   user

	operationIndex, operationCount uint32
	// SEQUENCE sets these. replay is the stored reply if the request is a repetition.
	client    *client
	session   *protocolSession
	slot      *slot
	mustCache bool
	replay    []byte
	// callID and operations, which follow the SEQUENCE, identify the request: see retransmission.go.
	callID     uint64
	operations []byte
	// restartsTakeover replaces the results like a supersession, so that the host reclaims its state again.
	restartsTakeover bool
	// ownReplacement is that which this request finishes, or nil.
	ownReplacement *replacement

	current, saved object
	// hasLookup means that a LOOKUP has set the current file handle.
	hasLookup bool
	// hasWrite means that the request has a WRITE.
	hasWrite bool
	// endsLastLock is set during the publication for an unlock that leaves its view without a lock.
	endsLastLock bool
	// hasLockStateID means that the current change of content names a lock instead of an open.
	hasLockStateID bool
	// failureResults, if not nil, follows the status of the operation that has failed.
	failureResults io.WriterTo
}

func (c *compound) run() rpcv2.AcceptStat {
	input, start := &c.call.Arguments, len(c.reply.Bytes)
	tag, version := input.ReadOpaque(maxTagBytes), input.ReadUint32()
	c.operationCount = input.ReadUint32()
	if input.HasFailed {
		return rpcv2.GARBAGE_ARGS
	}
	isValidTag := utf8.Valid(tag)
	if !isValidTag {
		tag = nil
	}
	c.reply.AppendUint32(0)
	c.reply.AppendString(string(tag))
	c.reply.AppendUint32(0)
	countOffset, result := len(c.reply.Bytes)-4, nfsv4.NFS4_OK
	if version != minorVersion {
		result = nfsv4.NFS4ERR_MINOR_VERS_MISMATCH
	} else if !isValidTag {
		result = nfsv4.NFS4ERR_INVAL
	}
	for ; result == nfsv4.NFS4_OK && c.operationIndex < c.operationCount; c.operationIndex++ {
		result = c.runOperation()
		if c.replay != nil {
			c.reply.Bytes = append(c.reply.Bytes[:start], c.replay...)
			return rpcv2.SUCCESS
		}
	}
	if c.slot != nil && (c.restartsTakeover || c.client.isSuperseded()) {
		result = c.refuseSupersededSession(countOffset + 4)
	}
	c.reply.SetUint32(start, uint32(result))
	c.reply.SetUint32(countOffset, c.operationIndex)
	if c.slot != nil {
		c.finishRequest(c.reply.Bytes[start:], countOffset-start)
	}
	return rpcv2.SUCCESS
}

func (c *compound) runOperation() nfsv4.Nfsstat4 {
	number := nfsv4.OP_ILLEGAL
	if remaining := c.call.Arguments.Bytes; len(remaining) >= 4 {
		number = nfsv4.NfsOpnum4(binary.BigEndian.Uint32(remaining))
	}
	if number < nfsv4.OP_ACCESS || number > nfsv4.OP_RECLAIM_COMPLETE {
		number = nfsv4.OP_ILLEGAL
	}
	c.reply.AppendUint32(uint32(number), 0)
	start := len(c.reply.Bytes)
	err := c.executeOperation(number)
	result := c.convertError(err)
	countOperation(number, result)
	if err == nil {
		return result
	}
	c.reply.Bytes = c.reply.Bytes[:start]
	c.reply.SetUint32(start-4, uint32(result))
	if c.failureResults != nil {
		_ = c.appendResults(c.failureResults) // It has no string that could be invalid.
	} else if number == nfsv4.OP_SETATTR {
		c.reply.AppendUint32(0)
	}
	return result
}

// executeOperation turns a panic into a failure of the request, which its slot stores like any other reply. Otherwise
// the retransmissions of one request would end every gateway.
func (c *compound) executeOperation(number nfsv4.NfsOpnum4) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("an NFS operation panicked", "client", c.conn.address.String(),
				"operation", nfsv4.NfsOpnum4_name[number], "cause", cause, "stack", string(debug.Stack()))
			c.failureResults, err = nil, statusError(nfsv4.NFS4ERR_SERVERFAULT)
		}
	}()
	err = c.checkPosition(number)
	if err == nil {
		err = c.decodeAndRun(number)
	}
	if err != nil {
		return err
	}
	return cmp.Or(c.checkStoredView(), c.checkReplySize(0))
}

// checkPosition fails unless the operation with number may have the current index.
func (c *compound) checkPosition(number nfsv4.NfsOpnum4) error {
	switch number {
	case nfsv4.OP_ILLEGAL:
		return statusError(nfsv4.NFS4ERR_OP_ILLEGAL)
	case nfsv4.OP_SEQUENCE:
		if c.operationIndex > 0 {
			return statusError(nfsv4.NFS4ERR_SEQUENCE_POS)
		}
	case nfsv4.OP_EXCHANGE_ID, nfsv4.OP_CREATE_SESSION, nfsv4.OP_DESTROY_SESSION, nfsv4.OP_DESTROY_CLIENTID:
		if c.session == nil && c.operationCount > 1 {
			return statusError(nfsv4.NFS4ERR_NOT_ONLY_OP)
		}
	case nfsv4.OP_BIND_CONN_TO_SESSION:
		if c.operationCount > 1 {
			return statusError(nfsv4.NFS4ERR_NOT_ONLY_OP)
		}
	default:
		if c.session == nil {
			return statusError(nfsv4.NFS4ERR_OP_NOT_IN_SESSION)
		}
	}
	return nil
}

// checkReplySize fails if the session has no room for the reply with addedBytes more.
func (c *compound) checkReplySize(addedBytes int) error {
	const markBytes = 4
	size := uint32(len(c.reply.Bytes) - markBytes + addedBytes)
	switch {
	case c.session == nil || c.operationIndex == 0:
	case size > c.session.limits.CaMaxresponsesize:
		return statusError(nfsv4.NFS4ERR_REP_TOO_BIG)
	case c.mustCache && size > c.session.limits.CaMaxresponsesizeCached:
		return statusError(nfsv4.NFS4ERR_REP_TOO_BIG_TO_CACHE)
	}
	return nil
}

func (c *compound) appendResults(results io.WriterTo) error {
	_, err := results.WriteTo(c.reply)
	return err
}

func readStateID(input *oncrpc.Decoder) nfsv4.Stateid4 {
	id := nfsv4.Stateid4{Seqid: input.ReadUint32()}
	copy(id.Other[:], input.ReadFixed(len(id.Other)))
	return id
}

// decodeAndRun decodes the frequent operations in place. The generated decoders allocate for each field.
func (c *compound) decodeAndRun(number nfsv4.NfsOpnum4) error {
	input := &c.call.Arguments
	switch number {
	case nfsv4.OP_PUTFH:
		input.ReadUint32()
		return c.putFileHandle(input.ReadOpaque(nfsv4.NFS4_FHSIZE))
	case nfsv4.OP_SEQUENCE:
		input.ReadUint32()
		var arguments nfsv4.Sequence4args
		copy(arguments.SaSessionid[:], input.ReadFixed(len(arguments.SaSessionid)))
		arguments.SaSequenceid, arguments.SaSlotid = input.ReadUint32(), input.ReadUint32()
		arguments.SaHighestSlotid, arguments.SaCachethis = input.ReadUint32(), input.ReadUint32() != 0
		if input.HasFailed {
			return errBadXDR
		}
		return c.beginRequest(&arguments)
	case nfsv4.OP_READ:
		input.ReadUint32()
		arguments := nfsv4.Read4args{Stateid: readStateID(input), Offset: input.ReadUint64(), Count: input.ReadUint32()}
		if input.HasFailed {
			return errBadXDR
		}
		return c.readFile(&arguments)
	case nfsv4.OP_WRITE:
		input.ReadUint32()
		arguments := nfsv4.Write4args{Stateid: readStateID(input)}
		arguments.Offset, arguments.Stable = input.ReadUint64(), nfsv4.StableHow4(input.ReadUint32())
		arguments.Data = input.ReadOpaque(oncrpc.MaxRecordBytes)
		if input.HasFailed {
			return errBadXDR
		}
		return c.writeFile(&arguments)
	}
	limited := oncrpc.Decoder{Bytes: input.Bytes[:min(len(input.Bytes), maxArgumentBytes)]}
	operation, byteCount, err := nfsv4.ReadNfsArgop4(&limited)
	input.ReadFixed(int(byteCount))
	switch {
	case limited.HasFailed:
		return errBadXDR
	case err != nil: // The arguments are complete, but have a name that is not UTF-8, or a value out of range.
		return errInvalid
	}
	return c.dispatchOperation(operation)
}

func (c *compound) dispatchOperation(operation nfsv4.NfsArgop4) error {
	switch operation := operation.(type) {
	case *nfsv4.NfsArgop4_OP_EXCHANGE_ID:
		return c.exchangeID(&operation.OpexchangeId)
	case *nfsv4.NfsArgop4_OP_DESTROY_CLIENTID:
		return c.destroyClient(operation.OpdestroyClientid.DcaClientid)
	case *nfsv4.NfsArgop4_OP_CREATE_SESSION:
		return c.createSession(&operation.OpcreateSession)
	case *nfsv4.NfsArgop4_OP_DESTROY_SESSION:
		return c.destroySession(operation.OpdestroySession.DsaSessionid)
	case *nfsv4.NfsArgop4_OP_BIND_CONN_TO_SESSION:
		return c.bindConnection(&operation.OpbindConnToSession)
	case *nfsv4.NfsArgop4_OP_BACKCHANNEL_CTL:
		c.session.backchannel.setProgram(operation.OpbackchannelCtl.BcaCbProgram,
			operation.OpbackchannelCtl.BcaSecParms)
		return nil
	case *nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE:
		return c.completeReclaim(operation.OpreclaimComplete.RcaOneFs)
	case *nfsv4.NfsArgop4_OP_TEST_STATEID:
		return c.testStateIDs(operation.OptestStateid.TsStateids)
	case *nfsv4.NfsArgop4_OP_FREE_STATEID:
		return c.freeStateID(operation.OpfreeStateid.FsaStateid)
	case *nfsv4.NfsArgop4_OP_PUTROOTFH, *nfsv4.NfsArgop4_OP_PUTPUBFH:
		c.current = object{handle: rootHandle}
		return nil
	case *nfsv4.NfsArgop4_OP_RESTOREFH:
		c.current = c.saved
		return c.current.checkPresence()
	}
	err := c.current.checkPresence()
	if err == nil && canAddEntry(operation) {
		err = c.restoreCurrentDirectory()
	}
	if err != nil {
		return err
	}
	return c.dispatchFileOperation(operation)
}

func canAddEntry(operation nfsv4.NfsArgop4) bool {
	switch operation := operation.(type) {
	case *nfsv4.NfsArgop4_OP_CREATE, *nfsv4.NfsArgop4_OP_RENAME:
		return true
	case *nfsv4.NfsArgop4_OP_OPEN:
		return operation.Opopen.Openhow.GetOpentype() == nfsv4.OPEN4_CREATE
	}
	return false
}

// dispatchFileOperation requires a current file handle.
func (c *compound) dispatchFileOperation(operation nfsv4.NfsArgop4) error {
	switch operation := operation.(type) {
	case *nfsv4.NfsArgop4_OP_SAVEFH:
		c.saved = c.current
		return nil
	case *nfsv4.NfsArgop4_OP_GETFH:
		c.current.handle.appendTo(c.reply, c.client.clusterID)
		return nil
	case *nfsv4.NfsArgop4_OP_LOOKUP:
		return c.lookupName(operation.Oplookup.Objname)
	case *nfsv4.NfsArgop4_OP_LOOKUPP:
		return c.lookupParent()
	case *nfsv4.NfsArgop4_OP_SECINFO:
		return c.describeSecurity(c.lookupName(operation.Opsecinfo.Name))
	case *nfsv4.NfsArgop4_OP_SECINFO_NO_NAME:
		if operation.OpsecinfoNoName == nfsv4.SECINFO_STYLE4_PARENT {
			return c.describeSecurity(c.lookupParent())
		}
		return c.describeSecurity(nil)
	case *nfsv4.NfsArgop4_OP_ACCESS:
		return c.describeAccess(operation.Opaccess.Access)
	case *nfsv4.NfsArgop4_OP_GETATTR:
		return c.getAttributes(makeBitmap(operation.Opgetattr.AttrRequest))
	case *nfsv4.NfsArgop4_OP_VERIFY:
		return c.verifyAttributes(&operation.Opverify.ObjAttributes, true)
	case *nfsv4.NfsArgop4_OP_NVERIFY:
		return c.verifyAttributes(&operation.Opnverify.ObjAttributes, false)
	case *nfsv4.NfsArgop4_OP_SETATTR:
		return c.setAttributes(&operation.Opsetattr)
	case *nfsv4.NfsArgop4_OP_READDIR:
		return c.readDirectory(&operation.Opreaddir)
	case *nfsv4.NfsArgop4_OP_READLINK:
		return c.readSymlink()
	case *nfsv4.NfsArgop4_OP_OPEN:
		return c.openFile(&operation.Opopen)
	case *nfsv4.NfsArgop4_OP_OPEN_DOWNGRADE:
		return c.downgradeOpen(&operation.OpopenDowngrade)
	case *nfsv4.NfsArgop4_OP_CLOSE:
		return c.closeFile(operation.Opclose.OpenStateid)
	case *nfsv4.NfsArgop4_OP_COMMIT:
		return c.commitFile()
	case *nfsv4.NfsArgop4_OP_LOCK:
		return c.lockRange(&operation.Oplock)
	case *nfsv4.NfsArgop4_OP_LOCKT:
		return c.testRange(&operation.Oplockt)
	case *nfsv4.NfsArgop4_OP_LOCKU:
		return c.unlockRange(&operation.Oplocku)
	case *nfsv4.NfsArgop4_OP_CREATE:
		return c.createEntry(&operation.Opcreate)
	case *nfsv4.NfsArgop4_OP_REMOVE:
		return c.removeEntry(operation.Opremove.Target)
	case *nfsv4.NfsArgop4_OP_RENAME:
		return c.renameEntry(&operation.Oprename)
	case *nfsv4.NfsArgop4_OP_LINK:
		return c.linkFile(operation.Oplink.Newname)
	}
	return errNotSupported
}
