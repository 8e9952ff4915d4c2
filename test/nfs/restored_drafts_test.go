package nfs

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

// changeRandomly makes one durable change of file, whose content is expected, and returns the new content.
func (f *fixture) changeRandomly(random *rand.Rand, file *nfsclient.File, expected []byte) []byte {
	offset := random.IntN(len(expected) + 1000)
	if random.IntN(4) == 0 {
		offset *= random.IntN(2)
		size := nfsv4.Fattr4{
			Attrmask: []uint32{1 << nfsv4.FATTR4_SIZE}, AttrVals: binary.BigEndian.AppendUint64(nil, uint64(offset)),
		}
		resize := nfsv4.Setattr4args{Stateid: file.StateID, ObjAttributes: size}
		_, err := file.Call(f.Context(), &nfsv4.NfsArgop4_OP_SETATTR{Opsetattr: resize})
		require.NoError(f, err)
		return append(expected, make([]byte, offset)...)[:offset]
	}
	data := slices.Repeat([]byte{byte(1 + random.IntN(255))}, 1+random.IntN([]int{100, 200_000}[random.IntN(2)]))
	require.NoError(f, file.WriteBytes(f.Context(), data, uint64(offset)))
	expected = append(expected, make([]byte, max(0, offset+len(data)-len(expected)))...)
	copy(expected[offset:], data)
	return expected
}

func TestRandomDraftSurvivesTakeoversAndRenames(t *testing.T) {
	f := newFixture(t)
	ctx, owner, random := t.Context(), nfsv4.ClientOwner4{CoOwnerid: []byte(f.name)}, rand.New(rand.NewPCG(2, 2))
	path, saved := "file", strings.Repeat("0123456789", 30_000)
	f.importObject(path, saved)
	client := f.moveClient(nil, owner, 0)
	file, err := client.OpenFile(ctx, f.lookupPath(client, f.name), makeOpen(path, nfsv4.OPEN4_SHARE_ACCESS_BOTH))
	require.NoError(t, err)
	require.NoError(t, file.WriteBytes(ctx, []byte("x"), 0))
	expected := []byte("x" + saved[1:])
	reclaim := nfsv4.Open4args{ShareAccess: nfsv4.OPEN4_SHARE_ACCESS_BOTH, Claim: &nfsv4.OpenClaim4_CLAIM_PREVIOUS{}}
	for round := 1; round <= 20; round++ {
		for range random.IntN(3) {
			expected = f.changeRandomly(random, file, expected)
		}
		if round%4 == 0 { // Each directory can be on another shard.
			directory := fmt.Sprint("directory", round)
			require.NoError(t, os.Mkdir(f.getPath(directory), 0o777))
			require.NoError(t, os.Rename(f.getPath(path), f.getPath(directory+"/file")))
			path = directory + "/file"
		}
		client = f.moveClient(client, owner, round%3)
		file, err = client.OpenFile(ctx, file.Handle, reclaim)
		require.NoError(t, err)
		_, err = client.Call(ctx, &nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{})
		require.NoError(t, err)
		content, err := file.ReadBytes(ctx, 0, 1<<20)
		require.NoError(t, compareContent(string(expected[:min(len(expected), 1<<20)]), content, err), "round %d", round)
	}
	f.requireContent(path, saved)
	require.NoError(t, file.Close(ctx))
	f.requireContent(path, string(expected))
	f.waitForObject(path, string(expected))
	keys, err := f.bucket.ListVersions(ctx)
	require.NoError(t, err)
	for key := range keys {
		require.NotContains(t, key, ".conflict-")
	}
}

func TestUnlinkedFileDoesNotReturnToAnEarlierDraft(t *testing.T) {
	f := newFixture(t)
	writer := f.mountHost(0)
	writer.runSource(`
		scratch = os.open("scratch", os.O_RDWR | os.O_CREAT)
		os.pwrite(scratch, b"old", 0)
		os.fsync(scratch)
		os.unlink("scratch")
		os.pwrite(scratch, b"new", 0)
		os.fsync(scratch)
		os.posix_fadvise(scratch, 0, 0, os.POSIX_FADV_DONTNEED)`)
	writer.SetTarget(f.cluster.Info.NFSAddresses[1])
	writer.runSource(`assert get_errno(os.pread, scratch, 3, 0) in ("EIO", "ESTALE")`)
}
