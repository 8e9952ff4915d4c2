package claims

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"path"
)

// directoryCounts is what a run has added to a directory.
type directoryCounts struct {
	NewFiles, ConflictCopies int
	// OptionalCopies counts the failed saves that raced with a PUT.
	OptionalCopies int
}

// checkCounts returns an error unless found agrees with expected.
func (expected directoryCounts) checkCounts(directory string, found directoryCounts) error {
	extraCopyCount := found.ConflictCopies - expected.ConflictCopies
	if found.NewFiles != expected.NewFiles || extraCopyCount < 0 || extraCopyCount > expected.OptionalCopies {
		return fmt.Errorf("%s has %+v, expected %+v", directory, found, expected)
	}
	return nil
}

// expectedFile is a new file that must exist after the run.
type expectedFile struct {
	GeneratorIndex   uint16
	Creator          side
	Number, Sequence uint32
}

// expectations is one generator's part of the final comparison. Counts and Files are by directory.
type expectations struct {
	Counts map[string]directoryCounts
	Files  map[string][]expectedFile
	// OptionalFiles has the directory and the getStem of each file that a failed action may have left behind.
	OptionalFiles map[string]bool
	// IsIncomplete says that the part of a generator is missing, which is a failure of the run.
	IsIncomplete bool
}

func newExpectations() expectations {
	return expectations{
		Counts: map[string]directoryCounts{}, Files: map[string][]expectedFile{}, OptionalFiles: map[string]bool{},
	}
}

func (x expectations) addCounts(directory string, added directoryCounts) {
	counts := x.Counts[directory]
	x.Counts[directory] = directoryCounts{
		counts.NewFiles + added.NewFiles, counts.ConflictCopies + added.ConflictCopies,
		counts.OptionalCopies + added.OptionalCopies,
	}
}

// partitionExpectations assigns each changed directory to one generator, so that it is listed once,
// and its files are read through a mount that has already resolved it.
func (g *generator) partitionExpectations(writtenRanks []int) []expectations {
	parts := make([]expectations, g.config.GeneratorCount)
	for index := range parts {
		parts[index] = newExpectations()
	}
	getPart := func(directory string) expectations {
		return parts[crc32.ChecksumIEEE([]byte(directory))%uint32(len(parts))]
	}
	for _, rank := range writtenRanks {
		directory, counts := g.keys.getDirectory(rank), directoryCounts{}
		if isSaved, wasRaced := g.racedRanks.Load(rank); wasRaced && isSaved.(bool) {
			counts.ConflictCopies++
		} else if wasRaced {
			counts.OptionalCopies++
		}
		getPart(directory).addCounts(directory, counts)
	}
	for _, file := range g.failedActions.files {
		directory := g.directories[file.directoryIndex]
		getPart(directory).addCounts(directory, directoryCounts{})
		getPart(directory).OptionalFiles[directory+"/"+getStem(path.Base(g.getNewFileKey(file)))] = true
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
	total.IsIncomplete = err != nil
	for _, part := range parts {
		maps.Copy(total.OptionalFiles, part.OptionalFiles)
		for directory, counts := range part.Counts {
			total.addCounts(directory, counts)
		}
		for directory, files := range part.Files {
			total.Files[directory] = append(total.Files[directory], files...)
		}
	}
	return total
}
