package guards

import (
	"flag"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

var (
	seed         = flag.Uint64("seed", 1, "seed of the random requests")
	requestCount = flag.Int("requests", 3000, "number of random requests")
)

// generator builds requests from existing inodes and boundary values, so that many pass validation.
type generator struct {
	*host
	random *rand.Rand
	// known maps a type to values of it that the gateway has returned.
	known map[reflect.Type][]reflect.Value
}

func (g *generator) addKnown(values ...any) {
	for _, value := range values {
		kind := reflect.TypeOf(value)
		if list := g.known[kind]; len(list) < 16 {
			g.known[kind] = append(list, reflect.ValueOf(value))
		} else {
			list[2+g.random.IntN(len(list)-2)] = reflect.ValueOf(value) // the first values, such as the root, stay
		}
	}
}

func (g *generator) fillValue(value reflect.Value) {
	// Large values must be invalid as file sizes: the gateway exports a sparse file in full.
	numbers := []uint64{0, 0, 0, 0, 1, 1, 2, 2, 3, 4, 100, 100, 1 << 16, 1 << 50, math.MaxInt64, math.MaxUint64}
	number := numbers[g.random.IntN(len(numbers))]
	switch known := g.known[value.Type()]; {
	case value.Type() == reflect.TypeFor[model.RequestID]() && g.random.IntN(200) > 0:
		value.Set(reflect.ValueOf(g.nextID()))
	case len(known) > 0 && g.random.IntN(8) > 0:
		value.Set(known[g.random.IntN(len(known))])
	case value.CanUint():
		value.SetUint(number)
	case value.CanInt():
		value.SetInt(int64(number))
	case value.Kind() == reflect.Bool:
		value.SetBool(g.random.IntN(3) == 0)
	case value.Kind() == reflect.String:
		names := []string{"a", "b", "c", "d", "file", "user.name", "", "a/"}
		value.SetString(names[g.random.IntN(len(names))])
	case value.Kind() == reflect.Struct:
		for _, field := range value.Fields() {
			g.fillValue(field)
		}
	case value.Kind() == reflect.Pointer && g.random.IntN(3) == 0:
		value.Set(reflect.New(value.Type().Elem()))
		g.fillValue(value.Elem())
	case value.Kind() == reflect.Slice && g.random.IntN(2) == 0:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		g.fillValue(value.Index(0))
	}
}

func newSender[Request, Response any](g *generator, method rpc.Method[Request, Response]) func() any {
	return func() any {
		request := new(Request)
		g.fillValue(reflect.ValueOf(request).Elem())
		response, _ := callGateway(g.host, 100*time.Millisecond, method, request) // some requests wait by design
		if reply, ok := any(response).(*protocol.FileReply); ok && reply != nil && reply.Snapshot.Stat.Inode != 0 {
			stat := reply.Snapshot.Stat
			g.addKnown(model.FileRef{Location: reply.Location, Inode: stat.Inode}, stat.Revision)
			if stat.Kind == model.KindDirectory {
				g.addKnown(stat.Inode)
			}
		}
		return request
	}
}

// A command that panics is in the log, so it would stop every replica at every start.
func TestRandomRequestsDoNotStopTheGateway(t *testing.T) {
	c := startCluster(t)
	g := &generator{
		newHost(t, c, pki.Identity{Name: "host"}), rand.New(rand.NewPCG(*seed, 0)), map[reflect.Type][]reflect.Value{},
	}
	directory, file := g.createTree("tree")
	chunk := mustCall(g.host, mountrpc.WriteChunk, &protocol.WriteChunkRequest{
		Directory: directory.Inode, Data: []byte("data"),
	})
	g.addKnown(model.RootRef, model.RootDirectory, model.RootParent, directory, directory.Inode, file, file.Inode, *chunk,
		model.Extent{Length: 4, Chunk: chunk}, model.Extent{Offset: 1, Length: 1, Data: []byte("x")})
	senders := []func() any{
		newSender(g, mountrpc.Create), newSender(g, mountrpc.Create), newSender(g, mountrpc.Save),
		newSender(g, mountrpc.Save),
		newSender(g, mountrpc.SetAttributes), newSender(g, mountrpc.Remove), newSender(g, mountrpc.Rename),
		newSender(g, mountrpc.SetLock),
		newSender(g, mountrpc.TestLock), newSender(g, mountrpc.Lookup), newSender(g, mountrpc.GetFile),
		newSender(g, mountrpc.ReadDirectory),
		newSender(g, mountrpc.ReadExtent), newSender(g, mountrpc.PinChunks),
	}
	for index := range *requestCount {
		request := senders[g.random.IntN(len(senders))]()
		require.True(t, c.Gateways[0].IsRunning(), "seed %d, request %d: %#v", *seed, index, request)
	}
	newHost(t, c, pki.Identity{Name: "other"}).createTree("after")
}
