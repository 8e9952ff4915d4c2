package workload

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

const (
	visibilityTimeout      = 4 * time.Second
	visibilityPollInterval = 50 * time.Millisecond
)

// clientGroup has two clients of each side, the file clients on different hosts. It runs
// scenarios, each on new paths.
type clientGroup struct {
	name string
	// host is the host of files[0].
	host          int
	files         [2]*fileClient
	objects       [2]*objectClient
	scenarioCount int
}

// allocatePath returns an unused path in a random subdirectory of workload.
func (g *clientGroup) allocatePath(workload history.Workload) string {
	g.scenarioCount++
	return fmt.Sprintf("%s/%s-%d.dat", drawSubdirectory(g.files[0].random, workload), g.name, g.scenarioCount)
}

// mutationKind is a way to change a document. An empty method is a delete.
type mutationKind struct {
	side   history.Side
	method history.Method
}

var (
	fileCreation  = mutationKind{history.File, history.Create}
	objectPut     = mutationKind{history.Object, history.Put}
	mutationKinds = []mutationKind{
		{history.File, history.Truncate}, {history.File, history.Edit}, {history.File, history.Replace}, {history.File, ""},
		objectPut, {history.Object, history.Multipart}, {history.Object, ""},
	}
)

// interleaving is the order of the two mutations of a race.
type interleaving int

const (
	// nested runs the second mutation between the start and the save of the first.
	nested interleaving = iota
	sequential
	concurrent
	// afterStaleRead lets the process of the first mutation read the document, then runs the second
	// mutation, and then the first.
	afterStaleRead
)

type race struct {
	// initial creates the document, unless it is nil.
	initial       *mutationKind
	first, second mutationKind
	interleaving  interleaving
	// waitsForVisibility delays each step until the other side shows the preceding write.
	waitsForVisibility bool
	variant            raceVariant
}

// requiredRaces start every run, so that even a short one has a stale save and a shadowed upload.
var requiredRaces = []race{
	{&objectPut, mutationKind{history.File, history.Edit}, objectPut, nested, false, raceVariant{}},
	{
		&objectPut, mutationKind{history.Object, history.Multipart}, mutationKind{history.File, history.Replace}, nested,
		true, raceVariant{},
	},
}

func (g *clientGroup) drawRace() race {
	random := g.files[0].random
	scenario := race{
		chooseElement(random, nil, &fileCreation, &fileCreation, &objectPut, &objectPut),
		chooseElement(random, mutationKinds...), chooseElement(random, mutationKinds...),
		chooseElement(random, nested, nested, sequential, concurrent, afterStaleRead), random.IntN(3) == 0, raceVariant{},
	}
	for _, kind := range []*mutationKind{&scenario.first, &scenario.second} {
		if scenario.initial == nil && (kind.method == history.Truncate || kind.method == history.Edit) {
			*kind = fileCreation
		}
	}
	return scenario
}

func (g *clientGroup) runNextRace() {
	if g.scenarioCount < len(requiredRaces) {
		g.runRace(requiredRaces[g.scenarioCount])
	} else {
		g.runRace(g.drawRace())
	}
}

// newRaceStep returns a step that races a write with one of methods against any other mutation.
func newRaceStep(side history.Side, methods ...history.Method) func(*clientGroup) {
	return func(g *clientGroup) {
		random, scenario := g.files[0].random, g.drawRace()
		scenario.initial = cmp.Or(scenario.initial, &objectPut)
		*chooseElement(random, &scenario.first, &scenario.first, &scenario.second) = mutationKind{
			side, chooseElement(random, methods...),
		}
		g.runRace(scenario)
	}
}

func (g *clientGroup) runRace(scenario race) {
	target := newTarget(g.allocatePath(history.Race))
	target.temporaryDirectory = chooseElement(g.files[0].random, "", "race")
	target.variant = scenario.variant
	runStep := func(clientIndex int, kind mutationKind) {
		mutation := g.runMutation(clientIndex, kind, target, g.files[clientIndex].delaySave)
		if scenario.waitsForVisibility {
			g.waitUntilVisible(target, mutation)
		}
	}
	if scenario.initial != nil {
		creation := g.runMutation(1, *scenario.initial, target, func() {})
		if scenario.waitsForVisibility || creation == nil || creation.Side == history.Object {
			g.waitUntilVisible(target, creation)
		}
	}
	switch scenario.interleaving {
	case nested:
		g.runMutation(0, scenario.first, target, func() { runStep(1, scenario.second) })
	case sequential:
		runStep(0, scenario.first)
		g.runMutation(1, scenario.second, target, g.files[1].delaySave)
	case afterStaleRead:
		g.files[0].readDocument(target)
		runStep(1, scenario.second)
		g.runMutation(0, scenario.first, target, g.files[0].delaySave)
	case concurrent:
		var group sync.WaitGroup
		group.Go(func() { g.runMutation(0, scenario.first, target, g.files[0].delaySave) })
		g.runMutation(1, scenario.second, target, g.files[1].delaySave)
		group.Wait()
	}
	g.files[1].readDocument(target)
	g.objects[1].readDocument(target)
}

func (g *clientGroup) runMutation(
	clientIndex int, kind mutationKind, target target, beforeSave func(),
) *history.Operation {
	var writer documentClient = g.files[clientIndex]
	if kind.side == history.Object {
		writer = g.objects[clientIndex]
	}
	if kind.method == "" {
		beforeSave()
		return writer.deleteDocument(target)
	}
	return writer.writeDocument(target, kind.method, beforeSave)
}

// waitUntilVisible reads target on the other side until it shows write, and reports whether that
// happened within visibilityTimeout.
func (g *clientGroup) waitUntilVisible(target target, write *history.Operation) bool {
	if !isSuccessful(write) || write.Kind != history.Write {
		return false
	}
	var reader documentClient = g.files[1]
	if write.Side == history.File {
		reader = g.objects[1]
	}
	for start := time.Now(); time.Since(start) < visibilityTimeout; time.Sleep(visibilityPollInterval) {
		if reader.readDocument(target).Value == write.Value {
			return true
		}
	}
	return false
}

func isSuccessful(operation *history.Operation) bool {
	return operation != nil && operation.IsAcknowledged()
}
