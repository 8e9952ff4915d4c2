package sessionhost

import (
	"cmp"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// Each method makes the calls of the client core that a mount makes for the same system calls, including the lookups
// that the kernel sends first.

var (
	userID, groupID = uint32(os.Getuid()), uint32(os.Getgid())
	lastTaskID      atomic.Uint64
	// neverInterrupted makes a lock request wait.
	neverInterrupted = make(chan struct{})
)

// newCaller returns a new thread of the host's program.
func newCaller() session.Caller {
	return session.Caller{Actor: 1, Task: session.TaskID(lastTaskID.Add(1)), User: model.MakeUser(userID)}
}

func (h *Host) wrapError(operation, key string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: h.GetRoot() + key, Err: err}
}

func (h *Host) lookupKey(key string, intent *remote.OpenIntent) (model.Location, session.Entry, error) {
	location, err := h.resolveParent(key)
	if err != nil {
		return location, session.Entry{}, err
	}
	entry, err := h.session.LookupName(location, remote.LookupOptions{Open: intent})
	return location, entry, err
}

// lookupTarget is the lookup of a name that may be absent.
func (h *Host) lookupTarget(key string) (model.Location, error) {
	location, err := h.resolveParent(key)
	if err != nil {
		return location, err
	}
	_, err = h.session.LookupName(location, remote.LookupOptions{})
	return location, remote.IgnoreGone(err)
}

// GetFileSize implements bench.Host.
func (h *Host) GetFileSize(key string) (int64, error) {
	_, entry, err := h.lookupKey(key, nil)
	return int64(entry.Stat.Size), h.wrapError("stat", key, err)
}

// ReadFile implements bench.Host.
func (h *Host) ReadFile(key string, buffer []byte) ([]byte, error) {
	err := h.useExistingFile(key, false, func(file bench.OpenFile) (err error) {
		buffer, err = file.ReadAll(buffer)
		return err
	})
	return buffer, h.wrapError("read", key, err)
}

// EditFile implements bench.Host.
func (h *Host) EditFile(key string, use func(bench.OpenFile) error) error {
	return h.wrapError("edit", key, h.useExistingFile(key, true, use))
}

// useExistingFile repeats an open whose file has lost its name since the lookup, as the kernel does after ESTALE.
func (h *Host) useExistingFile(key string, isWriter bool, use func(bench.OpenFile) error) error {
	file := openFile{caller: newCaller()}
	for {
		location, entry, err := h.lookupKey(key, &remote.OpenIntent{IsWriter: isWriter, NeedsBytes: true})
		if err != nil {
			return err
		}
		ref := model.FileRef{Location: location, Inode: entry.Stat.Inode}
		file.File, err = h.session.OpenFile(file.caller, ref, session.OpenOptions{Write: isWriter, Entry: &entry})
		if err == nil {
			return file.useAndClose(use)
		}
		if !remote.IsGone(err) {
			return err
		}
	}
}

// CreateFile implements bench.Host.
func (h *Host) CreateFile(key string, use func(bench.OpenFile) error) error {
	file, now := openFile{caller: newCaller()}, time.Now().UnixNano()
	location, err := h.lookupTarget(key)
	if err == nil {
		attributes := model.Attributes{Mode: 0o644, UID: userID, GID: groupID, ModifyTime: now, AccessTime: now}
		options := session.OpenOptions{Write: true, WriteOnly: true, Exclusive: true}
		file.File, err = h.session.CreateFile(file.caller, location, attributes, options)
	}
	if err == nil {
		err = file.useAndClose(use)
	}
	return h.wrapError("create", key, err)
}

// ListDirectory implements bench.Host.
func (h *Host) ListDirectory(key string) (names []string, err error) {
	last, err := h.resolveParent(strings.TrimSuffix(key, "/") + "/")
	if err != nil {
		return nil, h.wrapError("list", key, err)
	}
	for client := h.session.Remote(); ; {
		page, err := client.ReadDirectory(client.NewCallContext(), &protocol.ReadDirectoryRequest{
			Directory: last.Directory, After: last.Name, Limit: protocol.MaxListedEntryCount, AcceptsEmptyPage: true,
		})
		if err != nil {
			return nil, h.wrapError("list", key, err)
		}
		for _, entry := range page.Entries {
			names, last.Name = append(names, entry.Name), entry.Name
		}
		if !page.More {
			return names, nil
		}
	}
}

// RenameFile implements bench.Host.
func (h *Host) RenameFile(oldKey, newKey string) (err error) {
	request := &protocol.RenameRequest{}
	request.Source, _, err = h.lookupKey(oldKey, nil)
	if err == nil {
		request.Target, err = h.lookupTarget(newKey)
	}
	if err == nil {
		_, err = h.session.RenameEntry(newCaller(), request)
	}
	return h.wrapError("rename", oldKey, err)
}

// RemoveFile implements bench.Host.
func (h *Host) RemoveFile(key string) error {
	location, _, err := h.lookupKey(key, nil)
	if err == nil {
		_, err = h.session.RemoveEntry(newCaller(), &protocol.RemoveRequest{Location: location})
	}
	return h.wrapError("unlink", key, err)
}

// openFile implements bench.OpenFile.
type openFile struct {
	*session.File
	caller session.Caller
}

func (f openFile) useAndClose(use func(bench.OpenFile) error) error {
	defer f.Close()
	err := use(f)
	return cmp.Or(err, f.Flush(f.caller, session.FlushOptions{}))
}

func (f openFile) Lock() error {
	lock := model.Lock{Owner: uint64(f.caller.Task), Flock: true, Mode: model.LockExclusive, End: model.LockEnd}
	locker := f.caller
	locker.LockOwner = lock.Owner
	return f.SetLock(locker, lock, session.LockOptions{Interrupt: neverInterrupted})
}

func (f openFile) ReadAll(buffer []byte) ([]byte, error) {
	for buffer = buffer[:0]; ; {
		buffer = slices.Grow(buffer, bench.ReadSize)
		count, err := f.ReadAt(f.caller, buffer[len(buffer):len(buffer)+bench.ReadSize], uint64(len(buffer)))
		buffer = buffer[:len(buffer)+count]
		if count < bench.ReadSize {
			return buffer, err
		}
	}
}

func (f openFile) Save(data []byte, offset int64) error {
	err := f.WriteAt(f.caller, data, uint64(offset))
	if err != nil {
		return err
	}
	return f.Sync(f.caller)
}
