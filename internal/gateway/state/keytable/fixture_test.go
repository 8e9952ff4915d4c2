package keytable_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	shardCount = 2
	key        = "claims/scan.pdf"
)

var (
	keyShard        = keytable.GetShard(key, shardCount)
	localDirectory  = model.MakeInodeID(keyShard, keyShard, 7)
	remoteDirectory = model.MakeInodeID(keyShard%shardCount+1, keyShard, 8)
	noticeCommand   = statemachine.NewCommand[keytable.Notice, wire.Empty](399, "test.send_notice")
)

// fixture is a key table and a keytable.Namespace that records what it receives.
type fixture struct {
	*statemachine.Simulator
	t              *testing.T
	refusesImports bool
	imports        []keytable.Import
	exports        []keytable.Export
}

func newFixture(t *testing.T) *fixture {
	f, registry := &fixture{t: t}, statemachine.NewRegistry()
	keytable.Register(registry, f)
	noticeCommand.Handle(registry, func(txn *statemachine.Txn, notice *keytable.Notice) (*wire.Empty, error) {
		keytable.SendNotices(txn, *notice)
		return nil, nil
	})
	f.Simulator = statemachine.NewSimulator(registry, shardCount)
	return f
}

func (f *fixture) ApplyImport(_ *statemachine.Txn, request *keytable.Import) bool {
	if !f.refusesImports {
		f.imports = append(f.imports, *request)
	}
	return !f.refusesImports
}

func (f *fixture) ApplyExport(_ *statemachine.Txn, export *keytable.Export) []keytable.Notice {
	f.exports = append(f.exports, *export)
	return nil
}

func mustCall[Request, Response any](
	f *fixture, operation statemachine.Operation[Request, Response], request *Request,
) *Response {
	response, err := operation.Call(f.t.Context(), f, keyShard, request)
	require.NoError(f.t, err)
	return response
}

func makeVersion(id model.VersionID) keytable.Version {
	if id == "" {
		return keytable.Version{}
	}
	return keytable.Version{ID: id, ETag: "etag-" + string(id), Size: 1}
}

func (f *fixture) getRecord() *keytable.Record {
	return keytable.InspectRecord(f.States[keyShard], key)
}

func (f *fixture) getStatistics() *keytable.Statistics {
	return mustCall(f, keytable.GetStatistics.Operation, &wire.Empty{})
}

// prepareTransition reads the record now, and returns a function that reports whether transition applies.
func (f *fixture) prepareTransition(transition keytable.Transition) func() bool {
	transition.Key, transition.Sequence, transition.Generation = key, f.getRecord().Sequence, f.getStatistics().Generation
	return func() bool {
		return mustCall(f, keytable.Apply.Operation, &keytable.TransitionBatch{
			Transitions: []keytable.Transition{transition},
		}).Applied[0]
	}
}

func (f *fixture) applyTransition(transition keytable.Transition) bool {
	return f.prepareTransition(transition)()
}

func makeImport(directory model.InodeID, id model.VersionID) keytable.Transition {
	return keytable.Transition{
		Import: &keytable.Import{Directory: directory, Kind: model.KindFile, Version: makeVersion(id)},
	}
}

func makeIntent(nonce uint64) keytable.Transition {
	file := model.FileRef{Location: model.Location{Directory: localDirectory, Name: "scan.pdf"}, Inode: 9}
	return keytable.Transition{
		Intent: &keytable.Intent{ID: "export", MarkCount: 1, File: file, Nonce: nonce, Save: &keytable.ExportedSave{}},
	}
}

func makeOutcome(nonce uint64, id model.VersionID) keytable.Transition {
	return keytable.Transition{Outcome: &keytable.Outcome{Applied: true, Nonce: nonce, Version: makeVersion(id)}}
}

func (f *fixture) sendNotice(notice keytable.Notice) {
	mustCall(f, noticeCommand.Operation, &notice)
}

func (f *fixture) beginExport(nonce uint64) {
	f.sendNotice(keytable.Notice{Key: key})
	require.True(f.t, f.applyTransition(makeIntent(nonce)))
}

func (f *fixture) advanceGeneration() {
	mustCall(f, keytable.Reclaim.Operation, &keytable.Reclamation{Generation: f.getStatistics().Generation + 1})
}
