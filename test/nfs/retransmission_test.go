package nfs

import (
	"encoding/binary"
	"errors"
	"os"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

// encodeName returns the XDR encoding of words followed by name.
func encodeName(name string, words ...uint32) (encoded []byte) {
	for _, word := range append(words, uint32(len(name))) {
		encoded = binary.BigEndian.AppendUint32(encoded, word)
	}
	return append(encoded, name...)
}

func TestChangeOfANameWhoseReplyWasLostRunsOnce(t *testing.T) {
	f := newFixture(t)
	f.writeFile("source", "content")
	h, gatewayIndex := f.mountHost(0), 0
	loseReply := func(source string, marker []byte, checkChange func() error) {
		h.DropRepliesAfter(marker)
		await := h.startSource(source)
		f.waitUntil(checkChange)
		gatewayIndex = (gatewayIndex + 1) % len(f.cluster.Gateways)
		h.SetTarget(f.cluster.Info.NFSAddresses[gatewayIndex])
		await()
	}
	checkPresence := func(name string) func() error {
		return func() error {
			_, err := os.Lstat(f.getPath(name))
			return err
		}
	}
	h.runSource(`os.chown("source", 1000, 1000); set_user(1000)`)
	loseReply(`os.mkdir("directory")`, encodeName("directory", uint32(nfsv4.OP_CREATE), uint32(nfsv4.NF4DIR)),
		checkPresence("directory"))
	loseReply(`os.link("source", "link")`, encodeName("link", uint32(nfsv4.OP_LINK)), checkPresence("link"))
	loseReply(`created = os.open("created", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o444)`,
		encodeName("created", uint32(nfsv4.CLAIM_NULL)), checkPresence("created"))
	h.runSource(`os.write(created, b"new"); os.close(created)`)
	f.requireContent("created", "new")

	// The repetition of an unlink must spare the next file of that name.
	loseReply(`os.unlink("created")`, encodeName("created", uint32(nfsv4.OP_REMOVE)), func() error {
		file, err := os.OpenFile(f.getPath("created"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err != nil {
			return err
		}
		_, err = file.WriteString("successor")
		return errors.Join(err, file.Close())
	})
	f.requireContent("created", "successor")
	require.Empty(t, f.listConflictCopies())
}

// A directory can serve as a lock, which a second process of the host must not get.
func TestRetransmittedMkdirThatHasNotAppliedFails(t *testing.T) {
	f := newFixture(t)
	ctx, owner := t.Context(), nfsv4.ClientOwner4{CoOwnerid: []byte(f.name)}
	earlier := f.moveClient(nil, owner, 0)
	arguments := nfsv4.Create4args{Objtype: &nfsv4.Createtype4_NF4DIR{}, Objname: "lock"}
	request := []nfsv4.NfsArgop4{
		nfsclient.PutHandle(f.lookupPath(earlier, f.name)), &nfsv4.NfsArgop4_OP_CREATE{Opcreate: arguments},
	}
	_, err := earlier.Call(ctx, request...)
	require.NoError(t, err)
	later := f.moveClient(earlier, owner, 1)
	_, err = later.Call(ctx, &nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{})
	require.NoError(t, err)
	_, err = later.Send(ctx, append([]nfsv4.NfsArgop4{earlier.TakeSlot()}, request...)...)
	requireStatus(t, nfsv4.NFS4ERR_BADSESSION, err)
	_, err = later.Call(ctx, request...)
	requireStatus(t, nfsv4.NFS4ERR_EXIST, err)
}
