package nfs

import (
	"bytes"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
)

var comparesRequests = flag.Bool("equal-requests", false, "run TestProgramsSendEqualRequests")

// programPair has two programs that need different results. Each step starts with the index of its process,
// or with F if the FUSE host writes the rest to the file.
type programPair struct {
	content       string
	first, second []string
	// losesLock begins both with host.loseLock.
	losesLock bool
}

var programPairsByName = map[string]programPair{
	"unlock after the edit of the holder, or of another process": {
		content: "old",
		first: []string{`0 lock = open_rewrite("lock"); fcntl.flock(lock, fcntl.LOCK_EX)`,
			`0 write_synced(os.open("f", os.O_RDWR), b"h")`, `0 fcntl.flock(lock, fcntl.LOCK_UN)`},
		second: []string{`0 lock = open_rewrite("lock"); fcntl.flock(lock, fcntl.LOCK_EX)`,
			`1 write_synced(os.open("f", os.O_RDWR), b"h")`, `0 fcntl.flock(lock, fcntl.LOCK_UN)`},
	},
	"lock after the close of the other reader, or beside it": {
		content: "old",
		first: []string{`0 f = os.open("f", os.O_RDONLY); os.read(f, 1)`, `1 f = os.open("f", os.O_RDONLY)`,
			`0 os.close(f)`, `1 fcntl.flock(f, fcntl.LOCK_SH)`},
		second: []string{`0 f = os.open("f", os.O_RDONLY); os.read(f, 1)`, `1 f = os.open("f", os.O_RDONLY)`,
			`1 fcntl.flock(f, fcntl.LOCK_SH)`},
	},
	"rename of an empty file, or of one with cached writes": {
		content: "old",
		first:   []string{`0 t = open_rewrite("t"); os.rename("t", "f")`},
		second:  []string{`0 t = open_rewrite("t"); os.write(t, b"new"); os.rename("t", "f")`},
	},
	"two appenders of an empty file, or two writers from its start": {
		first: []string{`0 f = open_log("f")`, `1 f = open_log("f")`, `0 os.write(f, b"bbbb")`,
			`1 write_synced(f, b"aaaa")`},
		second: []string{`0 f = os.open("f", os.O_WRONLY | os.O_CREAT)`, `1 f = os.open("f", os.O_WRONLY | os.O_CREAT)`,
			`0 os.write(f, b"aaaaaaaa")`, `1 write_synced(f, b"bbbb")`},
	},
	"append after truncate(1), or half of a rewrite after ftruncate": {
		content: "old,",
		first: []string{`0 log = open_log("f"); write_synced(log, b"a,")`,
			`1 f = os.open("f", os.O_WRONLY | os.O_CREAT); os.ftruncate(f, 0); os.close(f)`,
			`0 write_synced(log, b"half")`},
		second: []string{`0 log = open_log("f"); write_synced(log, b"a,")`,
			`1 f = os.open("f", os.O_WRONLY | os.O_CREAT); os.ftruncate(f, 0)`, `1 write_synced(f, b"half")`},
	},
	"lock through a second open of the holder, or of another process": {
		content: "old",
		first: []string{`0 fcntl.lockf(os.open("f", os.O_RDONLY), fcntl.LOCK_SH)`,
			`0 get_errno(fcntl.lockf, os.open("f", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)`},
		second: []string{`0 fcntl.lockf(os.open("f", os.O_RDONLY), fcntl.LOCK_SH)`,
			`1 get_errno(fcntl.lockf, os.open("f", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)`},
	},
	"short write after a truncation by name, or one that has the old end": {
		content: "1234\n",
		first: []string{`0 f = os.open("f", os.O_RDWR); fcntl.flock(f, fcntl.LOCK_EX); os.pread(f, 9, 0)`,
			`0 os.close(open_rewrite("f")); get_errno(write_synced, f, b"99\n")`},
		second: []string{`0 f = os.open("f", os.O_RDWR); fcntl.flock(f, fcntl.LOCK_EX); os.pread(f, 9, 0)`,
			`0 os.close(open_rewrite("f")); get_errno(write_synced, f, b"99\n4\n")`},
	},
	"write by the holder after setuid, or by another user": {
		content: "old",
		first:   []string{`0 fcntl.flock(open_log("lock"), fcntl.LOCK_EX)`, `0 set_user(1000); write_file("f", "new")`},
		second:  []string{`0 fcntl.flock(open_log("lock"), fcntl.LOCK_EX)`, `1 set_user(1000); write_file("f", "new")`},
	},
	"close of the child that fills a temporary file, or its fsync": {
		first: []string{`0 t = os.open("t", os.O_RDWR | os.O_CREAT | os.O_EXCL)`, `1 write_file("t", "half")`},
		second: []string{`0 t = os.open("t", os.O_RDWR | os.O_CREAT | os.O_EXCL)`,
			`1 write_synced(open_rewrite("t"), b"half")`},
	},
	"closed truncation beside an idle open, or a rewrite with cached writes": {
		content: "old",
		first:   []string{`0 idle = os.open("f", os.O_RDWR)`, `1 open("f", "w+").close()`},
		second:  []string{`0 idle = os.open("f", os.O_RDWR)`, `1 f = open("f", "w+"); os.write(f.fileno(), b"half")`},
	},
	"rewrite by the holder, or by a job that has yet to lock": {
		content: "old",
		first:   []string{`0 fcntl.flock(open_log("lock"), fcntl.LOCK_EX)`, `0 open_rewrite("f")`},
		second:  []string{`0 fcntl.flock(open_log("lock"), fcntl.LOCK_EX)`, `1 open_rewrite("f")`},
	},
	"ftruncate to the cached size, or futimens": {
		content: "old",
		first:   []string{`0 os.ftruncate(os.open("f", os.O_RDWR), 3)`},
		second: []string{`0 import ctypes; times = (ctypes.c_long * 4)(0, (1 << 30) - 2, 0, (1 << 30) - 1)`,
			`0 ctypes.CDLL(None).futimens(os.open("f", os.O_RDWR), times)`},
	},
	"write beside a record that the host has not seen, or over it with zeros": {
		first: []string{`0 f = os.open("f", os.O_RDWR)`, `F abc`, `0 fcntl.lockf(f, fcntl.LOCK_EX); write_synced(f, b"A")`,
			`0 os.lseek(f, 2, 0); write_synced(f, b"C")`},
		second: []string{`0 f = os.open("f", os.O_RDWR)`, `F abc`, `0 fcntl.lockf(f, fcntl.LOCK_EX); write_synced(f, b"A")`,
			`0 write_synced(f, b"\0C")`},
	},
	"append at an outdated end, or after a hole": {
		content: strings.Repeat("a", 8192),
		first: []string{`0 f = os.open("f", os.O_RDWR)`, `F a`, `0 fcntl.lockf(f, fcntl.LOCK_EX); os.write(f, b"A" * 4096)`,
			`0 os.lseek(f, 0, os.SEEK_END); write_synced(f, b"B")`},
		second: []string{`0 f = os.open("f", os.O_RDWR)`, `F a`, `0 fcntl.lockf(f, fcntl.LOCK_EX); os.write(f, b"A" * 4096)`,
			`0 os.lseek(f, 8192, 0); write_synced(f, b"B")`},
	},
	"ftruncate to the end of a cached write, or to the real size after fsync": {
		content: "1",
		first: []string{`0 f = os.open("f", os.O_RDWR)`, `F abc`, `0 fcntl.flock(f, fcntl.LOCK_EX); os.write(f, b"A")`,
			`0 get_errno(os.ftruncate, f, 1)`},
		second: []string{`0 f = os.open("f", os.O_RDWR)`, `F abc`, `0 fcntl.flock(f, fcntl.LOCK_EX); write_synced(f, b"A")`,
			`0 get_errno(os.ftruncate, f, 3)`},
	},
	"close, or kill": {
		content: "old",
		first:   []string{`0 run_shell("exec >f; printf half")`},
		second:  []string{`0 subprocess.run(["bash", "-c", "exec >f; printf half; kill -9 $$"])`},
	},
	"close of a lost lock beside an idle open, or no close": {
		losesLock: true, first: []string{`0 get_errno(os.close, lock)`}, second: []string{`0 pass`},
	},
}

// The differences in docs/nfs.md rest on these pairs. A writeback or a late CLOSE can change a trace, so the test is
// meant for a quiet machine.
func TestProgramsSendEqualRequests(t *testing.T) {
	if !*comparesRequests {
		t.Skip("-equal-requests is not set")
	}
	for name, pair := range programPairsByName {
		t.Run(name, func(t *testing.T) {
			first := newFixture(t)
			expected := first.traceProgram(pair, pair.first)
			t.Log(strings.Join(expected, "\n"))
			require.Equal(t, expected, addDirectory(t, first.cluster).traceProgram(pair, pair.second))
		})
	}
}

func (f *fixture) traceProgram(pair programPair, steps []string) []string {
	f.writeFile("f", pair.content)
	h := f.mountHost(0)
	processes := []*process{h.process, h.startProcess()}
	for _, p := range processes {
		p.runSource(defineOpens)
	}
	if pair.losesLock {
		f.writeFile("lock", "1")
		processes[1].runSource(`idle = os.open("lock", os.O_RDWR)`)
		h.loseLock()
	}
	stop := h.StartRecording()
	for _, step := range steps {
		if step[0] == 'F' {
			f.writeFile("f", step[2:])
		} else {
			processes[step[0]-'0'].runSource(step[2:])
		}
	}
	return f.describeRequests(stop())
}

// describeRequests lists the operations in stream but those on sessions and those that read attributes or names. It
// replaces each handle, stateid and owner by the order of its first use.
func (f *fixture) describeRequests(stream []byte) (lines []string) {
	const maxAuthBytes, callHeaderBytes = 400, 4 * 4
	indexes := map[string]int{}
	getIndex := func(id []byte) int {
		if indexes[string(id)] == 0 {
			indexes[string(id)] = len(indexes) + 1
		}
		return indexes[string(id)]
	}
	for reader := bytes.NewReader(stream); reader.Len() > 0; {
		var record oncrpc.Buffer
		require.NoError(f, oncrpc.ReadRecord(reader, &record))
		input := &oncrpc.Decoder{Bytes: record.Bytes}
		input.ReadUint32() // the call id
		if isReply := input.ReadUint32() != 0; isReply {
			continue
		}
		input.ReadFixed(callHeaderBytes)
		for range 2 { // the credentials and the verifier
			input.ReadUint32()
			input.ReadOpaque(maxAuthBytes)
		}
		var arguments nfsv4.Compound4args
		_, err := arguments.ReadFrom(input)
		require.NoError(f, err)
		var handle []byte
		for _, operation := range arguments.Argarray {
			if put, isPut := operation.(*nfsv4.NfsArgop4_OP_PUTFH); isPut {
				handle = put.Opputfh.Object
			} else if details, isListed := describeOperation(operation, getIndex); isListed {
				name := nfsv4.NfsOpnum4_name[operation.GetArgop()]
				lines = append(lines, fmt.Sprintf("%s handle %d %s", name, getIndex(handle), details))
			}
		}
	}
	return lines
}

func describeOperation(operation nfsv4.NfsArgop4, getIndex func(id []byte) int) (details string, isListed bool) {
	switch typed := operation.(type) {
	case *nfsv4.NfsArgop4_OP_OPEN:
		open := &typed.Opopen
		return fmt.Sprintf("owner %d access %d create %d claim %d", getIndex(open.Owner.Owner), open.ShareAccess,
			open.Openhow.GetOpentype(), open.Claim.GetClaim()), true
	case *nfsv4.NfsArgop4_OP_READ:
		return fmt.Sprintf("state %d offset %d", getIndex(typed.Opread.Stateid.Other[:]), typed.Opread.Offset), true
	case *nfsv4.NfsArgop4_OP_WRITE:
		write := &typed.Opwrite
		return fmt.Sprintf("state %d offset %d stable %d %q", getIndex(write.Stateid.Other[:]), write.Offset,
			write.Stable, write.Data), true
	case *nfsv4.NfsArgop4_OP_SETATTR:
		return fmt.Sprintf("state %d %x", getIndex(typed.Opsetattr.Stateid.Other[:]), typed.Opsetattr.ObjAttributes), true
	case *nfsv4.NfsArgop4_OP_LOCK:
		if locker, isNew := typed.Oplock.Locker.(*nfsv4.Locker4_TRUE); isNew {
			details = fmt.Sprintf(" owner %d", getIndex(locker.OpenOwner.LockOwner.Owner))
		}
		return fmt.Sprint("type ", typed.Oplock.Locktype, details), true
	case *nfsv4.NfsArgop4_OP_CLOSE, *nfsv4.NfsArgop4_OP_OPEN_DOWNGRADE, *nfsv4.NfsArgop4_OP_COMMIT,
		*nfsv4.NfsArgop4_OP_LOCKU, *nfsv4.NfsArgop4_OP_RENAME, *nfsv4.NfsArgop4_OP_REMOVE:
		return "", true
	}
	return "", false
}
