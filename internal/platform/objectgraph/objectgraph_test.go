package objectgraph

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"unique"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

var errSentinel = status.Errorf(status.Fenced, "sentinel")

type vertex struct {
	mutex      sync.Mutex
	name       unique.Handle[string]
	neighbours map[*vertex][]int
	next       atomic.Pointer[vertex]
	data       []byte
	failure    error
	file       int
	cache      func() string
	jobs       []int
}

func newSchema(declarations string) *Schema {
	return &Schema{Declarations: declarations, Sentinels: map[string]error{"sentinel": errSentinel}}
}

const vertexFields = `
objectgraph.vertex keep name neighbours next data failure # a comment
objectgraph.vertex descriptor file
objectgraph.vertex drop cache
objectgraph.vertex idle jobs
`

func copyGraph(t *testing.T, from, to *Schema, source, target any) error {
	graph, unlock, err := from.Encode(source)
	unlock()
	require.NoError(t, err)
	var file bytes.Buffer
	var received Graph
	require.NoError(t, errors.Join(graph.WriteParts(&file), received.ReadParts(&file)))
	for _, descriptor := range graph.Descriptors {
		received.Descriptors = append(received.Descriptors, descriptor+100)
	}
	return to.Decode(received, target)
}

func TestCopyKeepsValuesIdentityAndDroppedFields(t *testing.T) {
	schema := newSchema(vertexFields)
	require.NoError(t, schema.Check(reflect.TypeFor[vertex]()))
	root := &vertex{name: unique.Make("root"), data: []byte{}, file: 0, jobs: []int{}}
	leaf := &vertex{failure: fmt.Errorf("save: %w", errSentinel), neighbours: map[*vertex][]int{}, file: -1}
	root.neighbours = map[*vertex][]int{leaf: {1, -2}}
	root.next.Store(leaf)
	leaf.next.Store(root)
	leaf.data = bytes.Repeat([]byte("long"), minPartBytes)
	copied := &vertex{cache: func() string { return "own" }}
	require.NoError(t, copyGraph(t, schema, schema, root, copied))

	copiedLeaf := copied.next.Load()
	require.NotSame(t, leaf, copiedLeaf)
	require.Same(t, copied, copiedLeaf.next.Load())
	require.Equal(t, []int{1, -2}, copied.neighbours[copiedLeaf])
	require.Equal(t, []any{"root", "own", 100, -1}, []any{
		copied.name.Value(), copied.cache(), copied.file, copiedLeaf.file,
	})
	require.True(t, copied.data != nil && copiedLeaf.neighbours != nil)
	require.Equal(t, leaf.data, copiedLeaf.data)
	require.EqualError(t, copiedLeaf.failure, "save: sentinel")
	require.True(t, errors.Is(copiedLeaf.failure, errSentinel) && status.Is(copiedLeaf.failure, status.Fenced))
}

func TestEncodeRefusesRunningWorkAndKeepsMutexesLocked(t *testing.T) {
	schema, root := newSchema(vertexFields), &vertex{}
	_, unlock, err := schema.Encode(root)
	require.NoError(t, err)
	_, _, err = schema.Encode(root)
	require.ErrorIs(t, err, ErrBusy)
	require.False(t, root.mutex.TryLock())
	unlock()
	root.jobs = []int{1}
	_, unlock, err = schema.Encode(root)
	unlock()
	require.ErrorIs(t, err, ErrBusy)
	require.ErrorContains(t, err, "objectgraph.vertex.jobs is set")
}

func TestCheckNamesEachWrongDeclaration(t *testing.T) {
	schema := newSchema("objectgraph.vertex keep name neighbours next data failure file cache deleted")
	err := schema.Check(reflect.TypeFor[vertex]())
	require.ErrorContains(t, err, `objectgraph.vertex.jobs ([]int) has no declaration: add the line`)
	require.ErrorContains(t, err, "objectgraph.vertex.cache contains a func() string")
	require.ErrorContains(t, err, "objectgraph.vertex.deleted is declared as keep, but no such field")
}

func TestOtherBuildReadsFieldsByName(t *testing.T) {
	type older struct{ count, removed int }
	type newer struct {
		added string
		count uint32
	}
	type changed struct{ count string }
	from := newSchema("objectgraph.older keep count removed")
	const newerFields = "objectgraph.newer keep added count\n"
	copied := newer{added: "default"}
	require.NoError(t, copyGraph(t, from, newSchema(newerFields), &older{count: 1}, &copied))
	require.Equal(t, newer{added: "default", count: 1}, copied)
	require.ErrorContains(t, copyGraph(t, from, newSchema(newerFields), &older{2, 3}, &copied),
		"this build has no field objectgraph.newer.removed")
	require.NoError(t,
		copyGraph(t, from, newSchema(newerFields+"objectgraph.newer retired removed"), &older{4, 5}, &copied))
	require.Equal(t, newer{added: "default", count: 4}, copied)
	require.Error(t,
		copyGraph(t, from, newSchema("objectgraph.changed keep count"), &older{count: 1}, &changed{count: ""}))
}

func TestOptionalFieldIsCopiedOrIgnored(t *testing.T) {
	type older struct{ count int }
	type newer struct {
		added *string
		count int
	}
	schema := newSchema("objectgraph.newer keep count\nobjectgraph.newer optional added")
	source, copied, rolledBack := newer{new("value"), 1}, newer{}, older{}
	require.NoError(t, copyGraph(t, schema, schema, &source, &copied))
	require.Equal(t, source, copied)
	require.NoError(t, copyGraph(t, schema, newSchema("objectgraph.older keep count"), &source, &rolledBack))
	require.Equal(t, older{1}, rolledBack)
}
