package fileagent

import "golang.org/x/sys/unix"

const readSize = 256 << 10

// File is an open descriptor of an Agent.
type File struct {
	agent      *Agent
	path       string
	descriptor int
}

func (f *File) sendRequest(input request) (response, error) {
	input.Path, input.Descriptor = f.path, f.descriptor
	return f.agent.sendRequest(input)
}

func (f *File) executeCall(input request) error {
	_, err := f.sendRequest(input)
	return err
}

// ReadRange calls pread(2) once.
func (f *File) ReadRange(offset, length int64) ([]byte, error) {
	output, err := f.sendRequest(request{Call: callPread, Offset: offset, Length: length})
	return output.Data, err
}

// ReadToEnd reads from offset until a read returns no bytes.
func (f *File) ReadToEnd(offset int64) ([]byte, error) {
	var content []byte
	for {
		data, err := f.ReadRange(offset+int64(len(content)), readSize)
		if err != nil || len(data) == 0 {
			return content, err
		}
		content = append(content, data...)
	}
}

// WriteAll writes data at the file position.
func (f *File) WriteAll(data []byte) error { return f.writeFully(callWrite, 0, data) }

// WriteRange writes data at offset.
func (f *File) WriteRange(offset int64, data []byte) error {
	return f.writeFully(callPwrite, offset, data)
}

func (f *File) writeFully(call systemCall, offset int64, data []byte) error {
	for len(data) > 0 {
		output, err := f.sendRequest(request{Call: call, Offset: offset, Data: data})
		if err != nil {
			return err
		}
		offset, data = offset+int64(output.Result), data[output.Result:]
	}
	return nil
}

// Truncate calls ftruncate(2).
func (f *File) Truncate(size int64) error {
	return f.executeCall(request{Call: callTruncate, Length: size})
}

// Sync calls fsync(2).
func (f *File) Sync() error { return f.executeCall(request{Call: callFsync}) }

// Close calls close(2).
func (f *File) Close() error { return f.executeCall(request{Call: callClose}) }

// LockKind selects the system call of a lock.
type LockKind string

// The kinds of advisory lock on Linux.
const (
	Flock LockKind = "flock"
	POSIX LockKind = "fcntl"
	OFD   LockKind = "ofd"
)

// LockKinds lists every LockKind.
var LockKinds = []LockKind{Flock, POSIX, OFD}

// Lock describes a lock request. The defaults are exclusive, blocking and the whole file.
type Lock struct {
	Kind           LockKind
	IsShared       bool
	IsNonBlocking  bool
	Offset, Length int64
}

// Lock acquires lock. A non-blocking request that conflicts fails with EAGAIN.
func (f *File) Lock(lock Lock) error {
	if lock.IsShared {
		return f.setLock(lock, unix.LOCK_SH, unix.F_RDLCK)
	}
	return f.setLock(lock, unix.LOCK_EX, unix.F_WRLCK)
}

// Unlock releases lock.
func (f *File) Unlock(lock Lock) error { return f.setLock(lock, unix.LOCK_UN, unix.F_UNLCK) }

func (f *File) setLock(lock Lock, flockOperation int, rangeType int16) error {
	call, blocking, nonBlocking := callFlock, flockOperation, flockOperation|unix.LOCK_NB
	switch lock.Kind {
	case POSIX:
		call, blocking, nonBlocking = callFcntl, unix.F_SETLKW, unix.F_SETLK
	case OFD:
		call, blocking, nonBlocking = callFcntl, unix.F_OFD_SETLKW, unix.F_OFD_SETLK
	}
	input := request{
		Call: call, Flags: blocking, Lock: unix.Flock_t{Type: rangeType, Start: lock.Offset, Len: lock.Length},
	}
	if lock.IsNonBlocking {
		input.Flags = nonBlocking
	}
	return f.executeCall(input)
}
