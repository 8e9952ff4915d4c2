package namespace_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first random command sequence")
	seedCount = flag.Uint64("seeds", 100, "number of random command sequences")

	boundaryNumbers = []uint64{
		0, 0, 0, 0, 1, 1, 2, 2, 3, 4, 5, 100, 1 << 16, 1 << 50, 1 << 55, math.MaxInt64, math.MaxUint64,
	}
	commonNames     = []string{"a", "b", "c", keymap.EncodeAlias("a")}
	boundaryStrings = append([]string{
		"", "", "/", "a/", "a/b", "a/b/", "a//", "b/", "..", "%", "\xff", "h0",
	}, commonNames...)
)

// commandGenerator makes valid commands, valid ones with a corrupt field, and arbitrary ones.
type commandGenerator struct {
	*simulation
	random     *rand.Rand
	registry   *statemachine.Registry
	operations []statemachine.OperationID
	hosts      []*host
	// known maps a type to the values of it that responses have contained.
	known         map[reflect.Type][]reflect.Value
	directories   []model.InodeID
	isCorrupting  bool
	recentActions []any
}

func pickElement[T any](g *commandGenerator, list []T) T { return list[g.random.IntN(len(list))] }

func newCommandGenerator(t *testing.T, seed uint64) *commandGenerator {
	g := &commandGenerator{
		random: rand.New(rand.NewPCG(seed, 0)), registry: statemachine.NewRegistry(),
		known: map[reflect.Type][]reflect.Value{}, directories: []model.InodeID{root}, isCorrupting: seed%4 > 0,
	}
	state.Register(g.registry)
	chunkref.Register(g.registry)
	g.simulation = newSimulation(t)
	g.hosts = []*host{g.addHost("h0"), g.addHost("h1")}
	states := g.States
	g.Simulator = statemachine.NewSimulator(g.registry, shardCount)
	g.States = states
	for id := range statemachine.OperationID(1024) {
		// A delivery is trusted to come from an outbox. The replica rolls back a forged message that panics.
		if _, err := g.registry.GetHandler(id); err == nil && id != statemachine.Deliver.ID &&
			id != statemachine.DeliverBatch.ID {
			g.operations = append(g.operations, id)
		}
	}
	g.recordValues(reflect.ValueOf(model.RootRef))
	return g
}

// listValues returns value and every exported value that it contains.
func listValues(value reflect.Value) []reflect.Value {
	values := []reflect.Value{value}
	switch kind := value.Kind(); {
	case kind == reflect.Pointer && !value.IsNil():
		values = append(values, listValues(value.Elem())...)
	case kind == reflect.Slice && value.Len() > 0:
		values = append(values, listValues(value.Index(0))...)
	case kind == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() {
				values = append(values, listValues(fieldValue)...)
			}
		}
	}
	return values
}

func (g *commandGenerator) recordValues(response reflect.Value) {
	for _, value := range listValues(response) {
		if value.Type().PkgPath() != "" {
			g.known[value.Type()] = append(g.known[value.Type()], value)
		}
	}
}

func (g *commandGenerator) fillValue(value reflect.Value) {
	value.SetZero()
	switch known, kind := g.known[value.Type()], value.Kind(); {
	case len(known) > 0 && g.random.IntN(4) > 0:
		value.Set(pickElement(g, known))
	case value.CanUint():
		value.SetUint(pickElement(g, boundaryNumbers))
	case value.CanInt():
		value.SetInt(int64(pickElement(g, boundaryNumbers)))
	case kind == reflect.Bool:
		value.SetBool(g.random.IntN(2) == 0)
	case kind == reflect.String:
		value.SetString(pickElement(g, boundaryStrings))
	case kind == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() {
				g.fillValue(fieldValue)
			}
		}
	case kind == reflect.Pointer && g.random.IntN(2) == 0:
		value.Set(reflect.New(value.Type().Elem()))
		g.fillValue(value.Elem())
	case kind == reflect.Slice:
		length := g.random.IntN(3)
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		for index := range length {
			g.fillValue(value.Index(index))
		}
	}
}

// callShard returns nil after an error.
func (g *commandGenerator) callShard(
	shard statemachine.ShardID, id statemachine.OperationID, request wire.Message,
) wire.Message {
	if shard < 1 || shard > shardCount {
		return nil
	}
	if handler, _ := g.registry.GetHandler(id); handler.Apply != nil {
		g.recentActions = append(g.recentActions, []any{handler.Name, shard, request})
	}
	response, err := g.Call(context.Background(), shard, id, request)
	if err != nil {
		return nil
	}
	if result, isResult := response.(*namespace.Result); isResult &&
		result.Reply.Snapshot.Stat.Kind == model.KindDirectory {
		g.directories = append(g.directories, result.Reply.Snapshot.Stat.Inode, root)
	}
	g.recordValues(reflect.ValueOf(response))
	return response
}

func (g *commandGenerator) sendCommand(shard statemachine.ShardID, id statemachine.OperationID, request wire.Message) {
	if g.isCorrupting && g.random.IntN(3) == 0 {
		g.fillValue(pickElement(g, listValues(reflect.ValueOf(request).Elem())))
	}
	g.callShard(shard, id, request)
}

// pickName returns a location, the key of a file there, and what a lookup finds.
func (g *commandGenerator) pickName() (location model.Location, key string, found *protocol.FileReply) {
	location = locate(pickElement(g, g.directories), pickElement(g, commonNames))
	home, found := location.Directory.Home(), &protocol.FileReply{Location: location}
	directoryQuery := &namespace.DirectoryQuery{Request: protocol.ReadDirectoryRequest{Directory: location.Directory}}
	if directory, exists := g.callShard(home, namespace.GetDirectory.ID, directoryQuery).(*namespace.Directory); exists {
		key = directory.GetKey(location.Name, model.KindFile)
	}
	query := &namespace.FileQuery{Origin: namespace.Origin{NamesChecked: true}, File: model.FileRef{Location: location}}
	if result, exists := g.callShard(home, namespace.Lookup.ID, query).(*namespace.Result); exists {
		found = &result.Reply
	} else if known := g.known[reflect.TypeFor[protocol.FileReply]()]; len(known) > 0 {
		found = new(pickElement(g, known).Interface().(protocol.FileReply)) // an outdated handle
	}
	return location, key, found
}

func (g *commandGenerator) sendHostCommand() {
	h := pickElement(g, g.hosts)
	location, _, file := g.pickName()
	origin, home, fileHome := h.origin, location.Directory.Home(), file.Location.Directory.Home()
	origin.PreparedDirectory = file.Snapshot.Stat.Inode
	switch g.random.IntN(7) {
	case 0, 1:
		request := protocol.CreateRequest{
			ID: h.newID(), Location: location, Kind: pickElement(g, []model.Kind{model.KindFile, model.KindDirectory}),
		}
		g.sendCommand(home, namespace.Create.ID, &namespace.CreateCommand{Origin: origin, Request: request})
	case 2:
		request := h.newSave(file, g.random.Uint64N(3), "x")
		if chunk := (&chunkref.Ref{Shard: home, Size: 1}); g.random.IntN(2) == 0 {
			g.callShard(home, chunkref.Create.ID, chunk)
			request.Writes[0].Data, request.Writes[0].Chunk = nil, chunk
		}
		request.Locked = g.random.IntN(2) == 0
		g.sendCommand(fileHome, namespace.Save.ID, &namespace.SaveCommand{Origin: origin, Request: request})
	case 3:
		request := protocol.RemoveRequest{
			ID: h.newID(), Location: location, IsDirectory: file.Snapshot.Stat.Kind == model.KindDirectory,
		}
		g.sendCommand(home, namespace.Remove.ID, &namespace.RemoveCommand{Origin: origin, Request: request})
	case 4, 5:
		target, _, _ := g.pickName()
		g.sendCommand(home, namespace.Rename.ID, &namespace.RenameCommand{
			Origin: origin, Request: protocol.RenameRequest{ID: h.newID(), Source: location, Target: target},
		})
	default:
		request := h.newLock(file, model.LockMode(g.random.IntN(3)), g.random.Uint64N(2), 2+g.random.Uint64N(2))
		request.WaiterID = g.random.Uint64N(2) * h.sequence
		g.sendCommand(fileHome, namespace.SetLock.ID, &namespace.LockCommand{Origin: origin, Request: request})
	}
}

func (g *commandGenerator) sendSyncCommand() {
	location, key, file := g.pickName()
	home, shard := location.Directory.Home(), keytable.GetShard(key, shardCount)
	version := keytable.Version{ID: pickElement(g, []model.VersionID{"", "v1", "v2"}), Size: 1}
	stored, exists := g.callShard(shard, keytable.GetRecord.ID, &keytable.KeyQuery{Key: key}).(*keytable.RecordReply)
	if key == "" || !exists {
		return
	}
	record := &stored.Record
	transition := keytable.Transition{Key: key, Sequence: record.Sequence, Generation: stored.Generation}
	switch choice := g.random.IntN(8); {
	case choice == 0:
		g.sendCommand(home, bucketsync.AddSubdirectories.ID, &bucketsync.SubdirectoryBatch{
			Subdirectories: []bucketsync.Subdirectory{{Parent: location.Directory, Prefix: key + "/"}},
		})
	case choice == 1:
		listing := bucketsync.Listing{
			Directory: location.Directory, Objects: []bucketsync.ListedObject{{Component: "b", Version: version}},
			IsLast: g.random.IntN(2) == 0,
		}
		g.sendCommand(home, bucketsync.ApplyListings.ID, &bucketsync.ListingBatch{
			Listings: []bucketsync.Listing{listing}, Generation: stored.Generation,
		})
	case choice == 2:
		g.sendCommand(home, bucketsync.AdvanceWalks.ID, &bucketsync.WalkPosition{})
		g.sendCommand(home, namespace.CheckEmptyDirectories.ID, &namespace.DirectoryList{
			Directories: []model.InodeID{location.Directory},
		})
	case record.Intent != nil:
		transition.Outcome = &keytable.Outcome{Applied: choice > 3, Version: version, Nonce: record.Intent.Nonce}
	case record.Mark != nil && choice > 4:
		transition.Intent = &keytable.Intent{
			ID: string(version.ID), MarkCount: record.Mark.Count, File: getRef(file), Change: g.random.Uint64N(4),
			Revision: file.Snapshot.Stat.Revision,
		}
	default:
		transition.Import = &keytable.Import{
			Directory: location.Directory, Mode: keytable.ImportMode(g.random.IntN(6)), Version: version, Kind: model.KindFile,
		}
	}
	g.sendCommand(shard, keytable.Apply.ID, &keytable.TransitionBatch{Transitions: []keytable.Transition{transition}})
}

func (g *commandGenerator) runStep() {
	shard := statemachine.ShardID(1 + g.random.IntN(shardCount))
	switch choice := g.random.IntN(100); {
	case choice < 40:
		if links := g.ListLinks(); len(links) > 0 {
			link := pickElement(g, links)
			g.recentActions = append(g.recentActions, link)
			g.DeliverNext(link)
		}
	case choice == 40:
		h := pickElement(g, g.hosts)
		h.expireLease()
		h.epoch = mustCall(g.simulation, namespace.AcquireLease.Operation, shard, &namespace.LeaseRecord{
			Host: h.origin.Host, HasDeadlines: true,
		}).Epoch
	case choice < 70:
		g.sendHostCommand()
	case choice < 85 || !g.isCorrupting:
		g.sendSyncCommand()
	default:
		id := pickElement(g, g.operations)
		handler, _ := g.registry.GetHandler(id)
		request := handler.NewRequest()
		g.fillValue(reflect.ValueOf(request).Elem())
		g.callShard(shard, id, request)
	}
}

func TestNoCommandSequencePanicsInApply(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := newCommandGenerator(t, seed)
			defer func() {
				if cause := recover(); cause != nil {
					actions, _ := json.Marshal(g.recentActions[max(0, len(g.recentActions)-3):])
					require.Failf(t, "panic", "%v after %s\n%s", cause, actions, debug.Stack())
				}
			}()
			for range 1000 {
				g.runStep()
			}
			g.DeliverAll()
		})
	}
}
