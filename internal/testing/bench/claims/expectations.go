package claims

import (
	"context"
	"hash/crc32"
)

// directoryCounts is what a run has added to a directory.
type directoryCounts struct{ NewFiles, ConflictCopies int }

// expectedFile is a new file that must exist after the run.
type expectedFile struct {
	GeneratorIndex   uint16
	Creator          side
	Number, Sequence uint32
}

// expectations is one generator's part of the final comparison. Both maps are by directory.
type expectations struct {
	Counts map[string]directoryCounts
	Files  map[string][]expectedFile
	// HasProblems says that the counts are unknown: a failed operation may have left a file behind.
	HasProblems bool
}

func newExpectations() expectations {
	return expectations{Counts: map[string]directoryCounts{}, Files: map[string][]expectedFile{}}
}

func (x expectations) addCounts(directory string, added directoryCounts) {
	counts := x.Counts[directory]
	x.Counts[directory] = directoryCounts{counts.NewFiles + added.NewFiles, counts.ConflictCopies + added.ConflictCopies}
}

// partitionExpectations assigns each changed directory to one generator, so that it is listed once,
// and its files are read through a mount that has already resolved it.
func (g *generator) partitionExpectations(writtenRanks []int) []expectations {
	parts := make([]expectations, g.config.GeneratorCount)
	for index := range parts {
		parts[index] = newExpectations()
		parts[index].HasProblems = g.results.Problems.Err() != nil
	}
	getPart := func(directory string) expectations {
		return parts[crc32.ChecksumIEEE([]byte(directory))%uint32(len(parts))]
	}
	for _, rank := range writtenRanks {
		directory, counts := g.keys.getDirectory(rank), directoryCounts{}
		if _, wasRaced := g.racedRanks.Load(rank); wasRaced {
			counts.ConflictCopies++
		}
		getPart(directory).addCounts(directory, counts)
	}
	for creator := range g.newFiles {
		for _, file := range g.newFiles[creator].files {
			directory := g.directories[file.directoryIndex]
			part := getPart(directory)
			part.addCounts(directory, directoryCounts{NewFiles: 1})
			if directory == intakeDirectory { // too many files for one generator
				part = parts[g.config.GeneratorIndex]
			}
			part.Files[directory] = append(part.Files[directory], g.describeNewFile(side(creator), file))
		}
	}
	return parts
}

// collectExpectations returns what all generators expect of the directories that this one compares.
func (g *generator) collectExpectations(ctx context.Context, writtenRanks []int) expectations {
	parts, err := exchangeMessages(ctx, g, "expectations", g.partitionExpectations(writtenRanks))
	g.results.Problems.AddFailure(err)
	total := newExpectations()
	total.HasProblems = err != nil
	for _, part := range parts {
		total.HasProblems = total.HasProblems || part.HasProblems
		for directory, counts := range part.Counts {
			total.addCounts(directory, counts)
		}
		for directory, files := range part.Files {
			total.Files[directory] = append(total.Files[directory], files...)
		}
	}
	return total
}
