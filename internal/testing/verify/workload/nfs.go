package workload

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// NFSName is the workload whose hosts speak NFSv4.1. They use the files of the register, locked and shared workloads,
// and are held to the same rules as mounts. For that they send nothing that makes a draft durable before it is
// published, since a failure would rightly turn that into a conflict copy.
const NFSName = "nfs"

const (
	nfsStepTimeout   = 30 * time.Second
	nfsTransferBytes = 512 << 10
	nfsFileMode      = 0o644
)

// nfsHost is an NFS client with one process. After an error it reboots, and connects to the next gateway.
type nfsHost struct {
	client
	workload     *Workload
	gatewayIndex int
	// session is nil until the next operation connects.
	session *nfsclient.Client
	// ctx ends with the current step.
	ctx context.Context
}

func (w *Workload) addNFSHosts(host int, name string) {
	if len(w.config.NFSAddresses) == 0 {
		w.startErr = errors.New("the nfs workload needs a cluster with nfs_addresses")
		return
	}
	steps := []func(*nfsHost){(*nfsHost).runRegisterStep, (*nfsHost).runSharedStep, (*nfsHost).runLockedStep}
	for index, runStep := range steps {
		h := &nfsHost{
			client: w.newClient(fmt.Sprintf("%s%d-%d/process", name, host, index), history.File), workload: w,
			gatewayIndex: host + index,
		}
		w.loops = append(w.loops, clientLoop{&h.client, func() {
			var cancel context.CancelFunc
			h.openCall = h.recorder.Now()
			h.ctx, cancel = context.WithTimeout(w.lifetime, nfsStepTimeout)
			defer cancel()
			runStep(h)
		}})
	}
}

func (h *nfsHost) connectGateway() error {
	addresses := h.workload.config.NFSAddresses
	conn, err := nfsclient.Dial(h.ctx, addresses[h.gatewayIndex%len(addresses)])
	if err != nil {
		return err
	}
	context.AfterFunc(h.workload.lifetime, conn.Close)
	owner := nfsv4.ClientOwner4{CoOwnerid: []byte(h.workload.config.RootDirectory + "/" + h.name)}
	_, _ = rand.Read(owner.CoVerifier[:]) // never fails
	h.session, err = conn.WithMachineName(path.Dir(h.name)).CreateSession(h.ctx, owner)
	if err != nil {
		conn.Close()
		return err
	}
	_, err = h.session.Call(h.ctx, &nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{})
	return err
}

// finishOperation records operation, and reports whether it has succeeded.
func (h *nfsHost) finishOperation(operation *history.Operation, err error) bool {
	operation.IsErrorDefinite = isAnyError(err, nfsclient.StatusError(nfsv4.NFS4ERR_NOENT),
		nfsclient.StatusError(nfsv4.NFS4ERR_EXIST), nfsclient.StatusError(nfsv4.NFS4ERR_STALE))
	operation.IsIOError = errors.Is(err, nfsclient.StatusError(nfsv4.NFS4ERR_IO))
	if err != nil && h.ctx.Err() != nil {
		operation.Timeout = max(1, nfsStepTimeout-(operation.Call-operation.OpenCall))
	}
	operation.IsSessionLost = err != nil && operation.Timeout == 0 && !operation.IsIOError && !operation.IsErrorDefinite
	h.recorder.RecordOperation(operation, err)
	h.rebootAfter(err)
	return err == nil
}

func (h *nfsHost) rebootAfter(err error) {
	if err == nil {
		return
	}
	if h.session != nil {
		h.session.Close()
	}
	h.session, h.gatewayIndex = nil, h.gatewayIndex+1
	time.Sleep(errorBackoff)
}

func (h *nfsHost) lookupDirectory(filePath string) ([]byte, error) {
	if h.session == nil {
		err := h.connectGateway()
		if err != nil {
			return nil, err
		}
	}
	return h.session.LookupPath(h.ctx, nil, path.Join(h.workload.config.RootDirectory, path.Dir(filePath)))
}

// openFile creates the file exclusively if access is only for writing.
func (h *nfsHost) openFile(filePath string, access uint32) (*nfsclient.File, error) {
	directory, err := h.lookupDirectory(filePath)
	if err != nil {
		return nil, err
	}
	arguments := nfsv4.Open4args{ShareAccess: access, Claim: &nfsv4.OpenClaim4_CLAIM_NULL{File: path.Base(filePath)}}
	if access == nfsv4.OPEN4_SHARE_ACCESS_WRITE {
		attributes := nfsv4.Fattr4{
			Attrmask: []uint32{0, 1 << (nfsv4.FATTR4_MODE - 32)},
			AttrVals: binary.BigEndian.AppendUint32(nil, nfsFileMode),
		}
		arguments.Openhow = &nfsv4.Openflag4_OPEN4_CREATE{How: &nfsv4.Createhow4_GUARDED4{Createattrs: attributes}}
	}
	return h.session.OpenFile(h.ctx, directory, arguments)
}

// readContent reads in several steps with delays between them, so that writes land during the read.
func (h *nfsHost) readContent(file *nfsclient.File) (content []byte, err error) {
	for byteCount := uint32(1 + h.random.IntN(4096)); ; byteCount = nfsTransferBytes {
		data, err := file.ReadBytes(h.ctx, uint64(len(content)), byteCount)
		content = append(content, data...)
		if err != nil || len(data) < int(byteCount) {
			return content, err
		}
		h.sleepUpTo(10 * time.Millisecond)
	}
}

// writeContent leaves write to be published by the next request.
func (h *nfsHost) writeContent(file *nfsclient.File, write *history.Operation, data []byte) (err error) {
	for offset := 0; offset < len(data) && err == nil; offset += nfsTransferBytes {
		_, err = file.Call(h.ctx, &nfsv4.NfsArgop4_OP_WRITE{Opwrite: nfsv4.Write4args{
			Stateid: file.StateID, Offset: uint64(offset), Data: data[offset:min(len(data), offset+nfsTransferBytes)],
		}})
	}
	if err == nil {
		h.delaySave()
		write.SaveCall = h.recorder.Now()
	}
	return err
}

// startEdit is startWrite for content that covers previous, because a truncation would make the draft durable.
func (h *nfsHost) startEdit(target target, previous []byte) (*history.Operation, []byte) {
	target.size = max(len(previous), h.drawSize())
	return h.startWrite(target, history.Edit)
}

func (h *nfsHost) readDocument(target target) {
	read := h.startOperation(history.Read, target)
	file, err := h.openFile(target.path, nfsv4.OPEN4_SHARE_ACCESS_READ)
	if errors.Is(err, nfsclient.StatusError(nfsv4.NFS4ERR_NOENT)) {
		read.Value = history.Absent
		h.finishOperation(read, nil)
		return
	}
	var content []byte
	if err == nil {
		content, err = h.readContent(file)
		setReadResult(read, content)
	}
	if h.finishOperation(read, err) {
		h.rebootAfter(file.Close(h.ctx))
	}
}

func (h *nfsHost) runRegisterStep() {
	target := drawDocumentTarget(h.random, history.Register)
	if h.random.IntN(2) == 0 {
		h.readDocument(target)
		return
	}
	write, data := h.startWrite(target, history.Replace)
	h.finishOperation(write, h.replaceFile(write, data))
}

func (h *nfsHost) replaceFile(write *history.Operation, data []byte) error {
	temporaryPath := fmt.Sprintf("%s.tmp%d", write.Path, write.Value)
	file, err := h.openFile(temporaryPath, nfsv4.OPEN4_SHARE_ACCESS_WRITE)
	if err != nil {
		return err
	}
	write.Acquired = h.recorder.Now()
	err = h.writeContent(file, write, data)
	if err == nil {
		err = file.Close(h.ctx)
	}
	if err != nil {
		return err
	}
	write.SaveReturn = h.recorder.Now()
	directory, err := h.lookupDirectory(write.Path)
	if err != nil {
		return err
	}
	write.RenameCall = h.recorder.Now()
	arguments := nfsv4.Rename4args{Oldname: path.Base(temporaryPath), Newname: path.Base(write.Path)}
	_, err = h.session.Call(h.ctx, nfsclient.PutHandle(directory), &nfsv4.NfsArgop4_OP_SAVEFH{},
		&nfsv4.NfsArgop4_OP_RENAME{Oprename: arguments})
	return err
}

func (h *nfsHost) runSharedStep() {
	target := drawDocumentTarget(h.random, history.Shared)
	if h.random.IntN(5) > 0 {
		h.readDocument(target)
		return
	}
	read := h.startOperation(history.Read, target)
	file, err := h.openFile(target.path, nfsv4.OPEN4_SHARE_ACCESS_BOTH)
	if errors.Is(err, nfsclient.StatusError(nfsv4.NFS4ERR_NOENT)) {
		return // The object side has deleted it.
	}
	acquired := h.recorder.Now()
	var previous []byte
	if err == nil {
		previous, err = h.readContent(file)
		setReadResult(read, previous)
	}
	if !h.finishOperation(read, err) {
		return
	}
	if read.Value <= 0 { // Its creator has not saved it yet.
		h.rebootAfter(file.Close(h.ctx))
		return
	}
	write, data := h.startEdit(target, previous)
	write.Call, write.Acquired, write.Base = read.Call, acquired, read.Value
	err = h.writeContent(file, write, data)
	if err == nil {
		err = file.Close(h.ctx)
	}
	h.finishOperation(write, err)
}

// runLockedStep edits a file that mounts guard with flock, or with fcntl. It does not wait for the lock.
func (h *nfsHost) runLockedStep() {
	target := chooseElement(h.random, lockedFiles[:3]...).target
	lock := h.startOperation(history.Lock, target)
	lock.Method = history.ExclusiveLock
	file, err := h.openFile(target.path, nfsv4.OPEN4_SHARE_ACCESS_BOTH)
	var lockID nfsv4.Stateid4
	if err == nil {
		lockID, err = file.LockFile(h.ctx)
	}
	switch {
	case err == nil:
		lock.Acquired = h.recorder.Now()
		h.editUnderLock(file, target, lock, lockID)
	case errors.Is(err, nfsclient.StatusError(nfsv4.NFS4ERR_DENIED)):
		err = nil
	}
	if h.finishOperation(lock, err) && h.session != nil {
		h.rebootAfter(file.Close(h.ctx))
	}
}

func (h *nfsHost) editUnderLock(file *nfsclient.File, target target, lock *history.Operation, lockID nfsv4.Stateid4) {
	read := h.startOperation(history.Read, target)
	previous, err := h.readContent(file)
	setReadResult(read, previous)
	if !h.finishOperation(read, err) {
		return
	}
	write, data := h.startEdit(target, previous)
	write.Base, write.Lock = read.Value, lock
	err = h.writeContent(file, write, data)
	if err == nil {
		arguments := nfsv4.Locku4args{Locktype: nfsv4.WRITE_LT, LockStateid: lockID, Length: math.MaxUint64}
		_, err = file.Call(h.ctx, &nfsv4.NfsArgop4_OP_LOCKU{Oplocku: arguments})
	}
	if h.finishOperation(write, err) {
		lock.SaveCall = write.SaveCall
	}
}
