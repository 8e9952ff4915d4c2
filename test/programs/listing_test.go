package programs

import (
	"encoding/binary"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestListings(t *testing.T) {
	runScenarios(t, map[string]func(scenario){"offsets-survive-changes": checkOffsetsSurviveChanges})
}

// readEntries returns the names from offset to the end, and what telldir returns after each of them.
func (s scenario) readEntries(directory *os.File, offset int64) (names []string, nextOffsets []int64) {
	_, err := unix.Seek(int(directory.Fd()), offset, io.SeekStart)
	require.NoError(s, err)
	buffer := make([]byte, 32<<10)
	for {
		byteCount, err := unix.Getdents(int(directory.Fd()), buffer)
		require.NoError(s, err)
		if byteCount == 0 {
			return names, nextOffsets
		}
		for records := buffer[:byteCount]; len(records) > 0; records = records[binary.NativeEndian.Uint16(records[16:]):] {
			names = append(names, unix.ByteSliceToString(records[19:]))
			nextOffsets = append(nextOffsets, int64(binary.NativeEndian.Uint64(records[8:])))
		}
	}
}

func checkOffsetsSurviveChanges(s scenario) {
	s.runScript(`cd $H0; ln -s target/{1000..3499} .`)
	directory := s.openFile(s.directories[1], os.O_RDONLY)
	names, nextOffsets := s.readEntries(directory, 0)
	require.Len(s, names, 2502)
	s.runScript(`cd $H0; rm {1000..1009}`)
	for _, index := range []int{11, 2400, 1025, 1024, 1500} {
		rest, _ := s.readEntries(directory, nextOffsets[index])
		require.Equal(s, names[index+1:], rest)
	}
	rewound, _ := s.readEntries(directory, 0)
	require.Equal(s, names[12:], rewound[2:])
}
