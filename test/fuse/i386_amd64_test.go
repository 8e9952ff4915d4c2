package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// i386Definitions makes system calls of the i386 ABI, which needs no 32-bit C library.
const i386Definitions = `
import ctypes, mmap, struct
MAP_32BIT = 0x40
low_memory = mmap.mmap(-1, 4 << 20, mmap.MAP_PRIVATE | MAP_32BIT, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)

def store_bytes(offset, content):
    low_memory[offset:offset + len(content)] = content
    return ctypes.addressof(ctypes.c_char.from_buffer(low_memory, offset))

# push rbx; mov eax, edi; mov ebx, esi; xchg ecx, edx; int 0x80; pop rbx; ret
call_i386 = ctypes.CFUNCTYPE(*[ctypes.c_int] * 5)(store_bytes(0, bytes.fromhex("53 89f8 89f3 87ca cd80 5b c3")))
`

func TestAppendOfI386ProgramIsNotSplit(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	t.Run("write", func(t *testing.T) {
		require.NoError(t, e2e.UseSharedCluster(t).CheckConcurrentAppends([]int{0, 0}, 2<<20, 6, i386Definitions+`
def append_record(descriptor, letter):
    return call_i386(4, descriptor, store_bytes(4096, letter * (2 << 20)), 2 << 20)`))
	})
	t.Run("writev", func(t *testing.T) {
		require.NoError(t, e2e.UseSharedCluster(t).CheckConcurrentAppends([]int{0, 0}, 12000, 100, i386Definitions+`
def append_record(descriptor, letter):
    return call_i386(146, descriptor, store_bytes(8192, struct.pack("II", store_bytes(4096, letter * 20), 20) * 600),
        600)`))
	})
}

func TestOneI386ProgramWinsTheRenameOfADirectory(t *testing.T) {
	raceDirectoryRenames(e2e.StartDistantCluster(t), i386Definitions+`
def rename_directory(source, target):
    offset = 4096 if source.startswith(local) else 16384
    return call_i386(38, store_bytes(offset, source.encode() + b"\0"),
        store_bytes(offset + 4096, target.encode() + b"\0"), 0)`)
}
