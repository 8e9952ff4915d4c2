package claims

import (
	"iter"
	"math/rand/v2"
	"time"
)

const zipfExponent = 1.1

type actionKind uint8

const (
	statAction actionKind = iota
	readAction
	listAction
	editAction
	raceAction
	createAction
	replaceAction
	renameAction
	unlinkAction
	putNewAction
	overwriteAction
	getAction
	actionKindCount
)

// raceShare is 0.1% of the saves, which are 11% of the actions.
const raceShare = 0.001 * 0.11

var actionDefinitions = [actionKindCount]struct {
	name string
	// The rate is fileShare of the rate of file actions, or putShare of the rate of PUTs.
	fileShare, putShare float64
	// callCount is the number of file operations. A readdir loop or a read loop counts as one.
	callCount int64
}{
	statAction:      {name: "stat", fileShare: 0.60, callCount: 1},
	readAction:      {name: "read", fileShare: 0.22, callCount: 3},
	listAction:      {name: "list", fileShare: 0.03, callCount: 3},
	editAction:      {name: "edit", fileShare: 0.05 - raceShare, callCount: 6},
	raceAction:      {name: "raced_edit", fileShare: raceShare, callCount: 6},
	createAction:    {name: "create", fileShare: 0.04, callCount: 4},
	replaceAction:   {name: "replace", fileShare: 0.02, callCount: 5},
	renameAction:    {name: "rename", fileShare: 0.02, callCount: 1},
	unlinkAction:    {name: "unlink", fileShare: 0.02, callCount: 1},
	putNewAction:    {name: "put_new", putShare: 0.70},
	overwriteAction: {name: "put_overwrite", putShare: 0.30},
	getAction:       {name: "get", putShare: 0.25},
}

// ListActionNames returns the keys of Config.ActionRates.
func ListActionNames() (names []string) {
	for _, definition := range actionDefinitions {
		names = append(names, definition.name)
	}
	return names
}

// action is one scheduled unit of work.
type action struct {
	kind actionKind
	// offset is the scheduled start, relative to the start of the run.
	offset time.Duration
	// rank selects the document by popularity, or is noRank.
	rank int
	// hostIndex selects the host of the file calls.
	hostIndex int
	// random seeds the choice of size and directory.
	random uint64
}

const noRank = -1

// newIndexSource returns a function that draws from 0 to count-1, by popularity.
func newIndexSource(config *Config, random *rand.Rand, count int) func() int {
	if config.HasUniformKeys {
		return func() int { return random.IntN(count) }
	}
	zipf := rand.NewZipf(random, zipfExponent, 1, uint64(count-1))
	return func() int { return int(zipf.Uint64()) }
}

// generateSchedule yields the same Poisson arrivals each time that it is iterated.
func generateSchedule(config *Config) iter.Seq[action] {
	return func(yield func(action) bool) {
		random := rand.New(rand.NewPCG(config.Seed, uint64(config.GeneratorIndex)))
		classSize, setCount := config.DocumentCount/classCount, config.getSetCount()
		drawReadIndex := newIndexSource(config, random, classSize/setCount*classCount)
		drawWriteIndex := newIndexSource(config, random, classSize/setCount)
		// The sets are interleaved, so that a low rank is popular with any number of sets.
		drawRank := func(indexInSet, class int) int { return (indexInSet*setCount+random.IntN(setCount))*classCount + class }
		drawReadRank := func() int {
			rankInSet := drawReadIndex()
			return drawRank(rankInSet/classCount, rankInSet%classCount)
		}
		affinity := newHostAffinity(config, random, drawReadRank)
		rates, totalRate := config.getRates(), config.estimateActionCount()/config.Duration.Seconds()
		raceIndex := config.GeneratorIndex
		for seconds := random.ExpFloat64() / totalRate; seconds <
			config.Duration.Seconds(); seconds += random.ExpFloat64() / totalRate {
			next := action{offset: time.Duration(seconds * float64(time.Second)), rank: noRank, random: random.Uint64()}
			next.hostIndex = int(next.random >> 32 % uint64(config.getHostCount()))
			for remainder := random.Float64() * totalRate; next.kind < actionKindCount-1 &&
				remainder >= rates[next.kind]; next.kind++ {
				remainder -= rates[next.kind]
			}
			if config.Surge.omitsAction(next, random) {
				continue
			}
			switch next.kind {
			case statAction, readAction, listAction, getAction:
				next.rank = drawReadRank()
			case editAction:
				next.rank = drawRank(drawWriteIndex(), editedClass)
			case replaceAction:
				next.rank = drawRank(drawWriteIndex(), replacedClass)
			case overwriteAction:
				next.rank = drawRank(drawWriteIndex(), overwrittenClass)
			case raceAction:
				// Each race has its own document: a second edit could replace the first before its export.
				next.rank = (classSize-1-raceIndex%classSize)*classCount + overwrittenClass
				raceIndex += config.GeneratorCount
			}
			if config.HasHostAffinity {
				next.rank = affinity.selectRank(next)
			}
			if !yield(next) {
				return
			}
		}
	}
}
