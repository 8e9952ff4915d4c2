package claims

import (
	"strconv"
	"sync"
)

// newFile is a document that this generator created.
type newFile struct {
	directoryIndex uint32
	// number is unique within the generator, and changes with each rename.
	number   uint32
	sequence uint32
	// mountHash is the hashMount of the mount that has saved it.
	mountHash uint32
}

const documentSuffix = ".pdf"

func (g *generator) makeNewKey(directory string, generatorIndex int, number uint32, suffix string) string {
	return directory + "/" + g.runPrefix + strconv.Itoa(generatorIndex) + "-" + strconv.Itoa(int(number)) + suffix
}

func (g *generator) getNewFileKey(file newFile) string {
	return g.makeNewKey(g.directories[file.directoryIndex], g.config.GeneratorIndex, file.number, documentSuffix)
}

func (g *generator) describeNewFile(creator side, file newFile) expectedFile {
	return expectedFile{uint16(g.config.GeneratorIndex), creator, file.number, file.sequence}
}

// fileSet holds the new files that must exist and that no action is using.
type fileSet struct {
	mutex sync.Mutex
	files []newFile
}

func (s *fileSet) addFile(file newFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = append(s.files, file)
}

// takeFile removes the file that random selects. It returns false if the set is empty.
func (s *fileSet) takeFile(random uint64) (newFile, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.files) == 0 {
		return newFile{}, false
	}
	index, lastIndex := random%uint64(len(s.files)), len(s.files)-1
	file := s.files[index]
	s.files[index], s.files = s.files[lastIndex], s.files[:lastIndex]
	return file, true
}
