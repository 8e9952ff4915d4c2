package namespace_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const raceWindow = 15 * time.Minute

var temporaryFile = locate(root, "tmp")

// newRaceHost returns a host of a cluster whose commands have clusterVersion.
func newRaceHost(t *testing.T, clusterVersion int) *host {
	s := newSimulation(t)
	s.ClusterVersion = clusterVersion
	mustCall(s, namespace.StartRounds.Operation, root.Home(), &wire.Empty{})
	mustCall(s, namespace.SetRaceWindow.Operation, root.Home(), &namespace.RaceWindow{Fixed: raceWindow})
	return s.addHost("h0")
}

func (s *simulation) advanceClock(duration time.Duration) {
	s.Time += int64(duration)
	s.Uptime += int64(duration)
}

// importObject imports a PUT of the key of document that landed delay ago.
func (s *simulation) importObject(delay time.Duration) {
	s.advanceClock(time.Millisecond)
	reply := mustCall(s, keytable.GetRecord.Operation, root.Home(), &keytable.KeyQuery{Key: document.Name})
	version := keytable.Version{ID: model.VersionID(fmt.Sprint("v", s.Time)), ETag: fmt.Sprint(s.Time), Size: 6}
	request := &keytable.Import{
		Directory: root, Version: version, Kind: model.KindFile, WriteTime: s.Time - int64(delay), StoreTime: s.Time,
	}
	transition := keytable.Transition{Key: document.Name, Sequence: reply.Record.Sequence, Import: request}
	batch := &keytable.TransitionBatch{Transitions: []keytable.Transition{transition}}
	require.Equal(s.t, []bool{true}, mustCall(s, keytable.Apply.Operation, root.Home(), batch).Applied)
	s.advanceClock(time.Millisecond)
}

// listCopies returns the kind and the cause of each copy that the commands have made.
func (s *simulation) listCopies() (copies []string) {
	for _, event := range s.Events {
		switch event := event.(type) {
		case namespace.ConflictInfo:
			copies = append(copies, "conflict "+event.Conflict.Cause)
		case namespace.CopyRetained:
			copies = append(copies, "retained "+event.Conflict.Cause)
		}
	}
	return copies
}

func (h *host) unlinkDocument(read protocol.LastRead) {
	request := protocol.RemoveRequest{ID: h.newID(), Location: document, LastRead: read}
	_, err := runMutation(h, namespace.Remove, namespace.RemoveCommand{Request: request})
	require.NoError(h.t, err)
}

func (h *host) newTruncation() protocol.SaveRequest {
	request := h.newSave(h.openFile(document), 0, "")
	request.Retained, request.Size, request.Writes = 0, 0, nil
	return request
}

func TestUnlinkRetainsARecentPutOnlyIfReadsMayBeForgotten(t *testing.T) {
	forgotten := protocol.LastRead{MayBeForgotten: true}
	for name, test := range map[string]struct {
		age      time.Duration
		read     protocol.LastRead
		expected []string
	}{
		"remembered":       {0, protocol.LastRead{}, nil},
		"forgotten":        {raceWindow - time.Second, forgotten, []string{"retained unread-object"}},
		"after the window": {raceWindow, forgotten, nil},
		"stale":            {raceWindow, protocol.LastRead{Exists: true}, []string{"conflict unseen-object"}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newRaceHost(t, 4)
			h.importObject(0)
			h.advanceClock(test.age)
			h.unlinkDocument(test.read)
			require.Equal(t, test.expected, h.listCopies())
		})
	}
}

func TestRaceWindowOfAnImportRestartsWithTheTerm(t *testing.T) {
	retained := []string{"retained unread-object"}
	for termAge, expected := range map[time.Duration][]string{raceWindow - time.Second: retained, raceWindow: nil} {
		h := newRaceHost(t, 4)
		h.importObject(0)
		h.advanceClock(time.Hour)
		h.Term++
		mustCall(h.simulation, namespace.SetRaceWindow.Operation, root.Home(), &namespace.RaceWindow{Fixed: raceWindow})
		h.advanceClock(termAge)
		h.saveFile(h.newTruncation())
		require.Equal(t, expected, h.listCopies(), "term age %v", termAge)
	}
}

func TestTruncationRetainsAnUnreadSaveOnceItIsPublished(t *testing.T) {
	for name, finish := range map[string]func(*host){
		"last close":   func(h *host) { h.saveFile(h.newTruncation()) },
		"end of lease": func(h *host) { h.expireLease(); h.DeliverAll() },
	} {
		t.Run(name, func(t *testing.T) {
			h := newRaceHost(t, 4)
			h.createFile(document, "saved")
			request := h.newTruncation()
			request.Provisional = true
			h.saveFile(request)
			require.Empty(t, h.listCopies())
			finish(h)
			require.Equal(t, []string{"retained unread-save"}, h.listCopies())
			pending := namespace.ListRetainedCopies(h.States[root.Home()], "", 2)
			require.Equal(t, "saved", string(pending[0].Source.Snapshot.Extents[0].Data))
		})
	}
}

func TestFileIsTemporaryForTenSecondsBeforeThePutLands(t *testing.T) {
	lost, replaced := []string{"conflict object-write"}, []string{"retained unread-object"}
	for name, test := range map[string]struct {
		importTime, delay time.Duration
		expected          []string
	}{
		"early PUT":             {9 * time.Second, 0, lost},
		"late PUT":              {12 * time.Second, 0, replaced},
		"early PUT, late event": {time.Minute, 51 * time.Second, lost},
		"late PUT, late event":  {time.Minute, 48 * time.Second, replaced},
	} {
		t.Run(name, func(t *testing.T) {
			h := newRaceHost(t, 4)
			h.importObject(0)
			inode := h.createFile(temporaryFile, "file").Snapshot.Stat.Inode
			h.advanceClock(test.importTime)
			h.importObject(test.delay)
			h.advanceClock(time.Hour)
			require.NoError(t, h.renameEntry(temporaryFile, document))
			require.Equal(t, test.expected, h.listCopies())
			require.Equal(t, inode, h.openFile(document).Snapshot.Stat.Inode)
		})
	}
}

func TestLogOfVersionThreeReplaysUnderItsOwnRules(t *testing.T) {
	h := newRaceHost(t, 3)
	backup := h.createFile(temporaryFile, "file").Snapshot.Stat.Inode
	h.advanceClock(time.Hour)
	h.importObject(0)
	require.NoError(t, h.renameEntry(temporaryFile, document))
	require.NotEqual(t, backup, h.openFile(document).Snapshot.Stat.Inode)
	h.saveFile(h.newSave(h.openFile(document), 0, "edited"))
	h.unlinkDocument(protocol.LastRead{})
	require.Equal(t, []string{"conflict object-write"}, h.listCopies())
}

func TestFinishedCopyLeavesNoRecord(t *testing.T) {
	h := newRaceHost(t, 4)
	h.createFile(document, "saved")
	h.unlinkDocument(protocol.LastRead{})
	state := h.States[root.Home()]
	query := &keytable.KeyQuery{Key: namespace.ListRetainedCopies(state, "", 1)[0].Key}
	require.Equal(t, root.Home(), keytable.GetShard(query.Key, shardCount))
	for range 2 {
		mustCall(h.simulation, namespace.FinishRetainedCopy.Operation, root.Home(), query)
	}
	state.Scan([]byte{0}, []byte{0xff}, func(key, _ []byte) bool {
		require.NotContains(t, string(key), query.Key)
		return true
	})
	totals := mustCall(h.simulation, namespace.GetRetentionTotals.Operation, root.Home(), &wire.Empty{})
	require.Equal(t, namespace.RetentionAmount{Count: 1, Bytes: 5}, totals.Total)
}

func TestStampsOfVersionThreeEqualTheLoggedOnes(t *testing.T) {
	h := newRaceHost(t, 3)
	h.importObject(time.Second)
	logged := namespace.LoadEntry(h.States[root.Home()], document).Imported
	require.Zero(t, logged.MaxAge, "the stamps in a logged WriteOrder lack this field")
}

func TestStaleReaderThatSavesThroughABackupMakesOneCopy(t *testing.T) {
	h := newRaceHost(t, 4)
	h.importObject(0)
	stat := h.openFile(document).Snapshot.Stat
	read := protocol.LastRead{Exists: true, ImportIndex: stat.ImportIndex, Inode: stat.Inode, Revision: stat.Revision}
	h.importObject(0)
	require.NoError(t, h.renameEntry(document, temporaryFile))
	creation := protocol.CreateRequest{ID: h.newID(), Location: document, Kind: model.KindFile, LastRead: read}
	_, err := runMutation(h, namespace.Create, namespace.CreateCommand{Request: creation})
	require.NoError(t, err)
	removal := protocol.RemoveRequest{ID: h.newID(), Location: temporaryFile, LastRead: read}
	_, err = runMutation(h, namespace.Remove, namespace.RemoveCommand{Request: removal})
	require.NoError(t, err)
	require.Equal(t, []string{"conflict unseen-object"}, h.listCopies())
}

func TestRequestThatRetainsWaitsForTheCurrentPrefixOfItsDirectory(t *testing.T) {
	h := newRaceHost(t, 4)
	directory := h.createRemoteDirectory()
	older, saved := locate(directory, "older"), locate(directory, "saved")
	h.createFile(older, "older")
	h.createFile(saved, "saved")
	origin := h.origin
	origin.CanRefreshPrefix = true
	removal := protocol.RemoveRequest{ID: h.newID(), Location: saved}
	result := mustCall(h.simulation, namespace.Remove.Operation, directory.Home(),
		&namespace.RemoveCommand{Origin: origin, Request: removal})
	require.Equal(t, directory, result.UncheckedDirectory)
	rename := protocol.RenameRequest{ID: h.newID(), Source: older, Target: saved}
	mustCall(h.simulation, namespace.Rename.Operation, directory.Home(), &namespace.RenameCommand{Origin: origin,
		Request: rename})
	result = mustCall(h.simulation, namespace.AwaitResult.Operation, directory.Home(), &rename.ID)
	require.Equal(t, directory, result.UncheckedDirectory)
	require.Equal(t, "older saved", h.readFile(older)+" "+h.readFile(saved))
	require.Empty(t, namespace.ListRetainedCopies(h.States[directory.Home()], "", 1))
}

func TestUnprovenCopyInPlaceHasItsOwnRaceWindowAfterARename(t *testing.T) {
	h := newRaceHost(t, 5)
	h.importDocument("old", keytable.Import{})
	h.advanceClock(time.Hour)
	sequence := mustCall(h.simulation, keytable.GetRecord.Operation, root.Home(),
		&keytable.KeyQuery{Key: document.Name}).Record.Sequence
	upload := &keytable.Import{
		Directory: root, Kind: model.KindFile, HasSameBytes: true,
		Version: keytable.Version{ID: "upload", ETag: "other-2", Size: 1},
	}
	mustCall(h.simulation, keytable.Apply.Operation, root.Home(), &keytable.TransitionBatch{
		Transitions: []keytable.Transition{{Key: document.Name, Sequence: sequence, Import: upload}},
	})
	require.NoError(t, h.renameEntry(document, temporaryFile))
	truncation := h.newSave(h.openFile(temporaryFile), 0, "")
	truncation.Retained, truncation.Size, truncation.Writes = 0, 0, nil
	h.saveFile(truncation)
	require.Equal(t, []string{"retained unread-object"}, h.listCopies())
}

func TestUnreadPutWithTheMetadataOfAnExportIsRetained(t *testing.T) {
	h := newRaceHost(t, 5)
	h.importDocument("put", keytable.Import{Writer: keytable.WriterGateway, WriteTime: h.Time, StoreTime: h.Time})
	h.saveFile(h.newTruncation())
	require.Equal(t, []string{"retained unread-object"}, h.listCopies())
}

func TestStepOfTheWallClockDoesNotEndTheMemoryOfAnUnlinkedPut(t *testing.T) {
	h := newRaceHost(t, 5)
	h.importObject(0)
	h.unlinkDocument(protocol.LastRead{})
	h.Time += int64(time.Hour)
	for _, version := range []model.VersionID{"", "second"} { // the gateway's delete, and a PUT
		h.importDocument(version, keytable.Import{})
	}
	require.NotNil(t, h.getDocument().Superseded)
	truncation := h.newTruncation()
	truncation.LastRead.Exists = true
	h.saveFile(truncation)
	require.Equal(t, []string{"conflict unseen-object", "conflict unseen-object"}, h.listCopies())
}

// removePuts imports and unlinks putCount PUTs of document. It returns what a process has read of the last.
func (h *host) removePuts(putCount int) (read protocol.LastRead) {
	for range putCount {
		h.importObject(0)
		read = protocol.LastRead{Exists: true, ImportIndex: h.getDocument().Stat.ImportIndex}
		h.unlinkDocument(read)
		h.importDocument("", keytable.Import{}) // the gateway's delete
	}
	return read
}

func (h *host) createDocumentAfter(read protocol.LastRead) {
	creation := protocol.CreateRequest{ID: h.newID(), Location: document, Kind: model.KindFile, LastRead: read}
	_, err := runMutation(h, namespace.Create, namespace.CreateCommand{Request: creation})
	require.NoError(h.t, err)
}

func TestStaleWriterGetsACopyOfEachRemovedPutSinceItsRead(t *testing.T) {
	conflicts := slices.Repeat([]string{"conflict unseen-object"}, 4)
	retained := slices.Repeat([]string{"retained unread-object"}, 3)
	for clusterVersion, expected := range map[int][]string{4: conflicts, 5: slices.Concat(conflicts, retained)} {
		h := newRaceHost(t, clusterVersion)
		read := h.removePuts(6)
		h.removePuts(7)
		require.Empty(t, h.listCopies(), "a process that reads each PUT causes no copy")
		h.createDocumentAfter(read)
		require.Equal(t, expected, h.listCopies(), "cluster version %d", clusterVersion)
	}
}

// See journal/bugs/bounded-memory-of-races.md.
func TestKnownBugStaleWriterGetsABoundedNumberOfCopies(t *testing.T) {
	const putCount = 4 + 1024 + 1
	h := newRaceHost(t, 5)
	h.removePuts(putCount)
	h.createDocumentAfter(protocol.LastRead{Exists: true})
	require.Len(t, h.listCopies(), putCount-1, "the known bug did not show")
}
