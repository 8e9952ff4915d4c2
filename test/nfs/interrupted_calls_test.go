package nfs

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

// interruptCall runs source, and moves h to the gateway with gatewayIndex instead of delivering the reply to the
// request that has marker.
func (h *host) interruptCall(source string, marker []byte, gatewayIndex int) {
	isDropped := h.DropRepliesAfter(marker)
	await := h.startSource(source)
	<-isDropped
	h.SetTarget(h.fixture.cluster.Info.NFSAddresses[gatewayIndex])
	await()
}

func TestInterruptedOpenPublishesNothing(t *testing.T) {
	f := newFixture(t)
	f.writeFile("rewritten", "old")
	h := f.mountHost(0)
	h.runSource(defineOpens)
	for index, test := range []struct{ name, expected string }{{"rewritten", "old"}, {"created", ""}} {
		h.interruptCall(fmt.Sprintf(`report = open_rewrite(%q)`, test.name),
			encodeName(test.name, uint32(nfsv4.CLAIM_NULL)), index+1)
		h.runSource(`write_synced(report, b"half")`)
		f.requireContent(test.name, test.expected)
		h.runSource(`os.close(report)`)
		f.requireContent(test.name, "half")
	}
	require.Empty(t, f.listConflictCopies())
}

func TestRewriteOfAnEmptyFileStaysUnpublishedAcrossATakeover(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "")
	h := f.mountHost(0)
	h.runSource(defineOpens + `
		report = open_rewrite("report")`)
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	h.runSource(`write_synced(report, b"half")`)
	f.requireContent("report", "")
	h.runSource(`os.close(report)`)
	f.requireContent("report", "half")
}

func TestIdleLoggerPublishesAfterItsTruncationAndATakeover(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "old,")
	h := f.mountHost(0)
	h.runSource(defineOpens + `
		log = open_log("log")
		run_shell("truncate -s 0 log")`)
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	h.runSource(`write_synced(log, b"a,")`)
	f.requireContent("log", "a,")
}

func TestInterruptedLockPublishesNothing(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "old")
	h := f.mountHost(0)
	h.runSource(defineOpens + `
		report = os.open("report", os.O_RDWR)
		write_synced(report, b"h")`)
	marker := []byte{0, 0, 0, byte(nfsv4.OP_LOCK), 0, 0, 0, byte(nfsv4.WRITE_LT), 0, 0, 0, 0}
	h.interruptCall(`fcntl.flock(report, fcntl.LOCK_EX | fcntl.LOCK_NB)`, marker, 1)
	f.requireContent("report", "old")
	h.runSource(`fcntl.flock(report, fcntl.LOCK_UN)`)
	f.requireContent("report", "hld")
}

func TestAppendsArePublishedAfterAnInterruptedWrite(t *testing.T) {
	f, h := newLogFixture(t)
	h.interruptCall(`write_synced(log, b"interrupted,")`, []byte("interrupted,"), 1)
	h.runSource(`write_synced(log, b"b,")`)
	f.requireContent("log", "old,a,interrupted,b,")
}

func TestTakeoverKeepsAnExplicitTime(t *testing.T) {
	f := newFixture(t)
	h := f.mountHost(0)
	h.runSource(defineOpens + `
		report = open_rewrite("report")
		os.write(report, b"content")
		os.utime(report, (1000, 1000))`)
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	h.runSource(`os.stat("."); os.close(report)`)
	f.requireContent("report", "content")
	f.requireModifyTime("report", 1000)
}

func TestListingContinuesAtAnotherGatewayWithoutItsLastEntry(t *testing.T) {
	f := newFixture(t)
	for index := range 300 {
		require.NoError(t, os.Symlink("target", f.getPath(fmt.Sprintf("%0200d", index))))
	}
	h := f.mountWithOptions(0, "rsize=4096")
	h.runSource(`
		import ctypes, re
		directory, buffer = os.open(".", os.O_RDONLY), ctypes.create_string_buffer(8192)
		def read_names():
			byte_count = ctypes.CDLL(None).getdents64(directory, buffer, len(buffer))
			assert byte_count >= 0
			return re.findall(rb"([0-9]{200})\0", buffer.raw[:byte_count])
		names = read_names()
		for name in names:
			os.unlink(name)`)
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	h.runSource(`
		while batch := read_names():
			names += batch
		assert_equal(sorted(map(int, names)), list(range(300)))`)
}

func TestLargeListingHasEachEntryOnceAndFollowsAChange(t *testing.T) {
	const entryCount = 5000
	f := newFixture(t)
	client := f.connectClient(f.cluster.Info.NFSAddresses[0])
	directory := nfsclient.PutHandle(f.lookupPath(client, f.name))
	var creations sync.WaitGroup
	for index := range entryCount {
		creations.Go(func() {
			arguments := nfsv4.Create4args{Objtype: &nfsv4.Createtype4_NF4FIFO{}, Objname: fmt.Sprint(index)}
			_, err := client.Call(t.Context(), directory, &nfsv4.NfsArgop4_OP_CREATE{Opcreate: arguments})
			assert.NoError(t, err)
		})
	}
	creations.Wait()
	listNames := func(cookie uint64) (names []string, cookies []uint64) {
		for isAtEnd := false; !isAtEnd; {
			listing := &nfsv4.NfsArgop4_OP_READDIR{Opreaddir: nfsv4.Readdir4args{Cookie: cookie, Maxcount: 32 << 10}}
			results, err := client.Call(t.Context(), directory, listing)
			require.NoError(t, err)
			page := results[1].(*nfsv4.NfsResop4_OP_READDIR).Opreaddir.(*nfsv4.Readdir4res_NFS4_OK).Resok4.Reply
			for entry := page.Entries; entry != nil; entry = entry.Nextentry {
				names, cookies, cookie = append(names, entry.Name), append(cookies, entry.Cookie), entry.Cookie
			}
			isAtEnd = page.Eof
		}
		return names, cookies
	}
	names, cookies := listNames(0)
	require.Len(t, names, entryCount)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(names))), entryCount)
	_, err := client.Call(t.Context(), directory, makeRemoval(names[entryCount-1]))
	require.NoError(t, err)
	remaining, _ := listNames(cookies[0])
	require.Equal(t, names[1:entryCount-1], remaining)
}

// The cookie is one of a listing by name. Linux takes NFS4ERR_BAD_COOKIE for the end of the directory.
func TestListingFailsIfItCannotContinue(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.cluster.Info.NFSAddresses[0])
	listing := &nfsv4.NfsArgop4_OP_READDIR{Opreaddir: nfsv4.Readdir4args{Cookie: 12345, Maxcount: 4096}}
	_, err := client.Call(t.Context(), nfsclient.PutHandle(f.lookupPath(client, f.name)), listing)
	requireStatus(t, nfsv4.NFS4ERR_IO, err)
}

func TestRetransmissionOfARunningRequestGetsItsReply(t *testing.T) {
	f := newFixture(t)
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
	directory := nfsclient.PutHandle(f.lookupPath(client, f.name))
	for round := range 20 {
		arguments := nfsv4.Create4args{Objtype: &nfsv4.Createtype4_NF4DIR{}, Objname: fmt.Sprint(round)}
		request := &nfsv4.Compound4args{Minorversion: 1, Argarray: []nfsv4.NfsArgop4{
			client.TakeSlot(), directory, &nfsv4.NfsArgop4_OP_CREATE{Opcreate: arguments},
		}}
		var attempts sync.WaitGroup
		for range 2 {
			attempts.Go(func() {
				_, err := client.SendEncoded(ctx, request)
				assert.NoError(t, err)
			})
		}
		attempts.Wait()
	}
}

// Linux sends a CLOSE after its close has returned if a read-ahead is in progress, and so beside the next OPEN.
func TestOpenBesideACloseHasWhatThatPublishes(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "")
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
	directory, file := f.lookupPath(client, f.name), f.openRemoteFile(client, "report", "0")
	for size := 1; size <= 100; size++ {
		attributes := nfsv4.Fattr4{
			Attrmask: []uint32{1 << nfsv4.FATTR4_SIZE}, AttrVals: binary.BigEndian.AppendUint64(nil, uint64(size)),
		}
		resize := nfsv4.Setattr4args{Stateid: file.StateID, ObjAttributes: attributes}
		_, err := file.Call(ctx, &nfsv4.NfsArgop4_OP_SETATTR{Opsetattr: resize})
		require.NoError(t, err)
		closeResult := make(chan error)
		go func(closed *nfsclient.File) { closeResult <- closed.Close(ctx) }(file)
		arguments := makeOpen("report", nfsv4.OPEN4_SHARE_ACCESS_BOTH)
		arguments.Owner.Owner = fmt.Append(nil, size)
		file, err = client.OpenFile(ctx, directory, arguments)
		require.NoError(t, err)
		require.NoError(t, <-closeResult)
		content, err := file.ReadBytes(ctx, 0, 1000)
		require.NoError(t, err)
		require.Len(t, content, size)
	}
}

func TestReopenBesideAReadAheadHasTheSizeOfItsTruncation(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", string(make([]byte, 100_000)))
	f.mountWithOptions(1, "lookupcache=all,rsize=8192").runSource(`
		report = os.open("report", os.O_RDWR)
		for size in range(100_001, 100_041):
			os.ftruncate(report, size)
			os.posix_fadvise(report, 0, 0, os.POSIX_FADV_DONTNEED)
			os.posix_fadvise(report, 0, 8192, os.POSIX_FADV_WILLNEED)
			os.close(report)
			report = os.open("report", os.O_RDWR)
			assert_equal((size, os.pread(report, 2, size - 1)), (size, b"\0"))`)
}

func TestFIFOOpensWithoutALookupAndKeepsItsHandleAcrossLeases(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, unix.Mkfifo(f.getPath("commands"), 0o666))
	f.mountHost(0).runSource(`os.close(os.open("commands", os.O_RDWR))`)
	address, path := f.cluster.Info.NFSAddresses[0], f.name+"/commands"
	require.Equal(t, f.lookupPath(f.connectClient(address), path), f.lookupPath(f.connectClient(address), path))
}

// Linux uses one connection for all servers of one owner, and gives up its locks if the scope of its server changes.
func TestClustersHaveTheirOwnServerOwnersAndTheScopeOfVersion4(t *testing.T) {
	f := newFixture(t)
	other := devclustertest.Start(t, devcluster.Config{Gateways: 1, Stores: 1, NFSExport: devcluster.LoopbackExport})
	fetchOwner := func(address string) string {
		conn, err := nfsclient.Dial(t.Context(), address)
		require.NoError(t, err)
		defer conn.Close()
		exchange := nfsv4.ExchangeId4args{
			EiaClientowner: nfsv4.ClientOwner4{CoOwnerid: []byte(f.name)}, EiaStateProtect: &nfsv4.StateProtect4A_SP4_NONE{},
		}
		results, err := conn.Send(t.Context(), &nfsv4.NfsArgop4_OP_EXCHANGE_ID{OpexchangeId: exchange})
		require.NoError(t, err)
		identity := results[0].(*nfsv4.NfsResop4_OP_EXCHANGE_ID).OpexchangeId.(*nfsv4.ExchangeId4res_NFS4_OK).EirResok4
		require.Equal(t, "duplexfs", string(identity.EirServerScope))
		return string(identity.EirServerOwner.SoMajorId)
	}
	owner := fetchOwner(f.cluster.Info.NFSAddresses[0])
	require.Equal(t, owner, fetchOwner(f.cluster.Info.NFSAddresses[1]))
	require.NotEqual(t, owner, fetchOwner(other.Info.NFSAddresses[0]))
}
