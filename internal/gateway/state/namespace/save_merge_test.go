package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

func TestSaveUnderAnotherFilesLockMergesWithExclusiveHolder(t *testing.T) {
	h := newSimulation(t).addHost("h1")
	base := h.createFile(scan, "....")
	require.NoError(t, h.setLock(base, model.LockExclusive, 0, model.LockEnd))
	for _, save := range []protocol.SaveRequest{h.newSave(base, 0, "11"), h.newSave(base, 2, "22")} {
		save.Locked = true
		h.saveFile(save)
	}
	require.Equal(t, "1122", h.readFile(scan))
}

func TestUnfinishedSaveWithdrawsItsProvisionalTruncation(t *testing.T) {
	simulation := newSimulation(t)
	writer, reader := simulation.addHost("h1"), simulation.addHost("h2")
	base := writer.createFile(scan, "....")
	truncation, unfinished := writer.newSave(base, 0, "1"), writer.newSave(base, 0, "1")
	truncation.Provisional, truncation.Writes, truncation.Retained, truncation.Size = true, nil, 0, 0
	unfinished.Unfinished, unfinished.Retained, unfinished.Size = true, 0, 1
	writer.saveFile(truncation)
	reply := writer.saveFile(unfinished)
	writer.expireLease()
	require.Equal(t, "....", reader.readFile(scan))
	require.Equal(t, "1", reader.readFile(reply.Location))
}
