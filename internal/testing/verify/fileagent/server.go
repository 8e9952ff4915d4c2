// Package fileagent makes file system calls on a mount from a child process.
//
// Locks, fencing and publication at close depend on the calling process, so each simulated program
// needs its own. The parent also stays responsive when a mount is paused: it holds no descriptor
// on the mount that a fork would have to flush.
package fileagent

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

const agentArgument = "file-agent"

type systemCall string

const (
	callAttach   systemCall = "attach"
	callOpen     systemCall = "open"
	callClose    systemCall = "close"
	callPread    systemCall = "pread"
	callPwrite   systemCall = "pwrite"
	callWrite    systemCall = "write"
	callTruncate systemCall = "ftruncate"
	callFsync    systemCall = "fsync"
	callFlock    systemCall = "flock"
	callFcntl    systemCall = "fcntl"
	callRename   systemCall = "rename"
	callLink     systemCall = "link"
	callUnlink   systemCall = "unlink"
	callMkdir    systemCall = "mkdir"
	callChmod    systemCall = "chmod"
	callStat     systemCall = "stat"
	callReaddir  systemCall = "readdir"
	callMmap     systemCall = "mmap"
	callMsync    systemCall = "msync"
	callInsert   systemCall = "insert"
)

type request struct {
	Call           systemCall
	Path, NewPath  string
	Descriptor     int
	Flags          int
	Offset, Length int64
	Data           []byte
	Lock           unix.Flock_t
	RowIDs         []payload.WriteID
}

type response struct {
	Errno        unix.Errno
	Result       int
	Data         []byte
	Stat         unix.Stat_t
	Entries      []Entry
	Transactions []Transaction
}

// Entry is one name in a directory.
type Entry struct {
	Name        string
	IsDirectory bool
}

// ServeIfRequested must be called first by every executable that calls Start. In a process that
// Start created, it executes the requests on standard input until that is closed, and then exits.
func ServeIfRequested() {
	if !slices.Equal(os.Args[1:], []string{agentArgument}) {
		return
	}
	if err := serveRequests(); err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

func serveRequests() error {
	runtime.LockOSThread() // A lock advances and saves the handles that its own thread uses.
	unix.Umask(0o022)
	decoder, encoder := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	state := server{root: -1, mappings: map[int][]byte{}}
	for {
		var input request
		if err := decoder.Decode(&input); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("decode request: %w", err)
		}
		var output response
		if err := state.executeRequest(&input, &output); err != nil && !errors.As(err, &output.Errno) {
			return err
		}
		if err := encoder.Encode(&output); err != nil {
			return fmt.Errorf("encode response: %w", err)
		}
	}
}

// server resolves every path from a descriptor of the mount's root. After the mount process dies,
// calls therefore fail with ENOTCONN, and never reach the directory below the mount point.
type server struct {
	root int
	// mappings is indexed by descriptor.
	mappings map[int][]byte
	threads  []*databaseThread
}

func (s *server) executeRequest(input *request, output *response) (err error) {
	switch input.Call {
	case callAttach:
		err = s.attachMount(input.Path)
	case callOpen:
		output.Result, err = unix.Openat(s.root, input.Path, input.Flags, 0o644)
	case callMmap:
		err = s.storeMapped(input.Descriptor, input.Data)
	case callMsync:
		err = unix.Msync(s.mappings[input.Descriptor], unix.MS_SYNC)
	case callInsert:
		output.Transactions = s.insertRows(input.Path, input.RowIDs)
	case callClose:
		s.removeMapping(input.Descriptor)
		err = unix.Close(input.Descriptor)
	case callPread:
		buffer := make([]byte, input.Length)
		output.Result, err = unix.Pread(input.Descriptor, buffer, input.Offset)
		output.Data = buffer[:max(output.Result, 0)]
	case callPwrite:
		output.Result, err = unix.Pwrite(input.Descriptor, input.Data, input.Offset)
	case callWrite:
		output.Result, err = unix.Write(input.Descriptor, input.Data)
	case callTruncate:
		err = unix.Ftruncate(input.Descriptor, input.Length)
	case callFsync:
		err = unix.Fsync(input.Descriptor)
	case callFlock:
		err = unix.Flock(input.Descriptor, input.Flags)
	case callFcntl:
		err = unix.FcntlFlock(uintptr(input.Descriptor), input.Flags, &input.Lock)
	case callRename:
		err = unix.Renameat(s.root, input.Path, s.root, input.NewPath)
	case callLink:
		err = unix.Linkat(s.root, input.Path, s.root, input.NewPath, 0)
	case callUnlink:
		err = unix.Unlinkat(s.root, input.Path, input.Flags)
	case callMkdir:
		err = unix.Mkdirat(s.root, input.Path, 0o755)
	case callChmod:
		err = unix.Fchmodat(s.root, input.Path, uint32(input.Flags), 0)
	case callStat:
		err = unix.Fstatat(s.root, input.Path, &output.Stat, unix.AT_SYMLINK_NOFOLLOW)
	case callReaddir:
		output.Entries, err = s.readDirectory(input.Path)
	default:
		err = fmt.Errorf("unknown system call %q", input.Call)
	}
	return err
}

func (s *server) attachMount(mountPath string) error {
	root, err := unix.Open(mountPath, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	var fileSystem unix.Statfs_t
	if err = unix.Fstatfs(root, &fileSystem); err == nil && fileSystem.Type != unix.FUSE_SUPER_MAGIC {
		err = unix.ENOTCONN
	}
	if err == nil {
		root, s.root = s.root, root
	}
	_ = unix.Close(root)
	return err
}

func (s *server) readDirectory(path string) ([]Entry, error) {
	descriptor, err := unix.Openat(s.root, path, unix.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	directory := os.NewFile(uintptr(descriptor), path)
	defer directory.Close()
	children, err := directory.ReadDir(-1)
	entries := make([]Entry, len(children))
	for index, child := range children {
		entries[index] = Entry{Name: child.Name(), IsDirectory: child.IsDir()}
	}
	return entries, err
}
