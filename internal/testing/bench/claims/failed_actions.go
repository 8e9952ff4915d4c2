package claims

import (
	"errors"
	"fmt"
	"strings"
	"sync"
)

// failedActions records what each failed action may have changed, so that the final comparison excuses nothing else.
type failedActions struct {
	mutex sync.Mutex
	// files may exist or not.
	files []newFile
	// renames has the old and the new name of each file that must have exactly one of them.
	renames [][2]newFile
}

func (f *failedActions) addFile(file newFile) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.files = append(f.files, file)
}

func (f *failedActions) addRename(source, target newFile) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.files, f.renames = append(f.files, source, target), append(f.renames, [2]newFile{source, target})
}

// getStem returns the part of a new file's name that is unique, and that its conflict copies share.
func getStem(name string) string {
	stem, _, _ := strings.Cut(name, ".")
	return stem
}

// listRenameChecks returns a check for each failed rename.
func (g *generator) listRenameChecks() (checks []finalCheck) {
	for _, names := range g.failedActions.renames {
		checks = append(checks, finalCheck{g.getNewFileKey(names[0]), func(e *execution) error {
			return errors.Join(e.checkFailedRename(fileSide, names), e.checkFailedRename(objectSide, names))
		}})
	}
	return checks
}

func (e *execution) checkFailedRename(side side, names [2]newFile) error {
	var errs [2]error
	for index, file := range names {
		errs[index] = e.checkNewFile(side, e.directories[file.directoryIndex], e.describeNewFile(fileSide, file))
	}
	if errs[0] == nil && errs[1] == nil {
		return fmt.Errorf("the %s has both %s and %s after a failed rename", side, e.getNewFileKey(names[0]),
			e.getNewFileKey(names[1]))
	}
	if errs[0] != nil && errs[1] != nil {
		return fmt.Errorf("a failed rename has lost its file: %w", errors.Join(errs[:]...))
	}
	return nil
}
