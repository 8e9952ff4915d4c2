package claims

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func newTestConfig() *Config {
	return &Config{
		Cluster:  &devcluster.Info{Mounts: make([]devcluster.MountInfo, 2)},
		FileLoad: 1, ObjectLoad: 1, Duration: 20 * time.Second, Seed: 7, DocumentCount: 10_000, SizeDivisor: 64,
		GeneratorCount: 1,
	}
}

func TestScheduleHasPeakRates(t *testing.T) {
	var operationCount int64
	var counts [actionKindCount]float64
	for next := range generateSchedule(newTestConfig()) {
		counts[next.kind]++
		operationCount += actionDefinitions[next.kind].callCount
	}
	require.InEpsilon(t, 20*60_000, operationCount, 0.01)
	require.InEpsilon(t, 20*15_000, counts[putNewAction]+counts[overwriteAction], 0.01)
	require.InEpsilon(t, 20*3_750, counts[getAction], 0.02)
	require.InEpsilon(t, 0.001, counts[raceAction]/(counts[editAction]+counts[createAction]+counts[replaceAction]), 0.4)
}

func TestVariantsChangeOnlyTheChoiceOfDocuments(t *testing.T) {
	// measureSchedule returns the shares of stats in the previous claim of their host, and on the most popular document.
	measureSchedule := func(config *Config) (sameClaimShare, topShare float64) {
		keys, claims := newKeyspace(config), map[int]string{}
		var statCount float64
		for next := range generateSchedule(config) {
			switch next.kind {
			case editAction:
				require.Equal(t, editedClass, next.rank%classCount)
			case replaceAction:
				require.Equal(t, replacedClass, next.rank%classCount)
			case statAction:
				statCount++
				if next.rank == 0 {
					topShare++
				}
				if claims[next.hostIndex] == keys.getDirectory(next.rank) {
					sameClaimShare++
				}
				claims[next.hostIndex] = keys.getDirectory(next.rank)
			}
		}
		require.InEpsilon(t, 0.6*peakActionRate*config.Duration.Seconds(), statCount, 0.02)
		return sameClaimShare / statCount, topShare / statCount
	}
	config := newTestConfig()
	config.Duration, config.DocumentCount = time.Second, 10_003
	sameClaimShare, topShare := measureSchedule(config)
	require.Less(t, sameClaimShare, 0.1)
	require.Greater(t, topShare, 0.1)
	config.HasUniformKeys = true
	_, topShare = measureSchedule(config)
	require.Less(t, topShare, 0.001)
	config.HasHostAffinity = true
	sameClaimShare, _ = measureSchedule(config)
	require.InDelta(t, 0.95, sameClaimShare, 0.02)
}

func TestRanksMapToDistinctKeysOfBaseLayer(t *testing.T) {
	config := newTestConfig()
	for _, count := range []int{10_000, 25_001, 2_000_000_000} {
		config.Cluster.BaseLayer = simdata.Layer{Count: count, SizeDivisor: 64}
		keys, indexes := newKeyspace(config), map[int]bool{}
		for rank := range config.DocumentCount {
			index, exists := config.Cluster.BaseLayer.FindIndex(keys.getKey(rank))
			require.True(t, exists)
			indexes[index] = true
		}
		require.Len(t, indexes, config.DocumentCount)
	}
}

func TestReadCheckDetectsStaleAndMixedContent(t *testing.T) {
	history := newHistory(1<<runIDShift, classCount, 10)
	e := &execution{
		generator: &generator{history: history, results: newResults(newTestConfig())}, action: action{rank: overwrittenClass},
	}
	countViolations := func(content []byte) int64 {
		e.results.Problems.Violations = 0
		_, _ = e.checkRead(fileSide, "key", content, history.getFloor(e.rank, fileSide))
		return e.results.Problems.Violations
	}
	first, concurrent := history.beginWrite(), history.beginWrite()
	history.endWrite(first)
	history.endWrite(concurrent)
	later := history.beginWrite()

	require.Zero(t, countViolations(simdata.NewDocument(concurrent, 100)))
	require.Zero(t, countViolations(simdata.NewDocument(first, 100)), "concurrent writes have no order")
	require.NotZero(t, countViolations(simdata.NewDocument(simdata.Header{}, 100)), "the base document is older")
	require.Zero(t, countViolations(simdata.NewDocument(later, 100)))
	require.NotZero(t, countViolations(simdata.NewDocument(first, 100)))
	require.NotZero(t,
		countViolations(append(simdata.NewDocument(later, 100)[:50], simdata.NewDocument(first, 100)[50:]...)))
}

func TestMergeCombinesGeneratorsAndDetectsLostEdits(t *testing.T) {
	var parts []*Results
	for index, latency := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		config := newTestConfig()
		config.GeneratorIndex, config.GeneratorCount = index, 2
		results := newResults(config)
		results.recordSave(0, latency, 100)
		results.addEdits(map[int]EditRange{0: {First: 1, Last: 3, Count: 2}})
		encoded, err := json.Marshal(results)
		require.NoError(t, err)
		parts = append(parts, &Results{})
		require.NoError(t, json.Unmarshal(encoded, parts[index]))
	}
	require.True(t, parts[0].BuildReport().WithinLimits)
	_, err := MergeResults(parts[:1])
	require.ErrorContains(t, err, "expected 2")

	total, err := MergeResults(parts)
	require.NoError(t, err)
	report := total.BuildReport()
	require.EqualValues(t, 2, report.Save.Count)
	require.Contains(t, report.MissedLimits[0], "save p99_ms")
	require.ErrorContains(t, report.Err(), "violation of P5")
}

func TestEachDirectoryAndFileIsAssignedToOneGenerator(t *testing.T) {
	config := newTestConfig()
	config.GeneratorIndex, config.GeneratorCount = 2, 4
	g := &generator{
		config: *config, keys: newKeyspace(config), results: newResults(config), directories: []string{intakeDirectory},
	}
	for rank := range 99 {
		g.directories = append(g.directories, g.keys.getDirectory(rank))
	}
	for number := range uint32(1000) {
		g.newFiles[number%3%2].addFile(newFile{directoryIndex: number % 100, number: number})
	}
	g.racedRanks.Store(5, true)

	var total directoryCounts
	numbers, isCounted := map[uint32]bool{}, map[string]bool{}
	for _, part := range g.partitionExpectations([]int{5, 5000}) {
		require.NotEmpty(t, part.Files)
		for directory, counts := range part.Counts {
			require.False(t, isCounted[directory])
			isCounted[directory] = true
			total = directoryCounts{total.NewFiles + counts.NewFiles, total.ConflictCopies + counts.ConflictCopies, 0}
		}
		for _, files := range part.Files {
			for _, file := range files {
				numbers[file.Number] = true
			}
		}
	}
	require.Equal(t, directoryCounts{1000, 1, 0}, total)
	require.Len(t, numbers, 1000)
	require.True(t, isCounted[g.keys.getDirectory(5000)])
}
