package process

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadLogStaysEmptyAfterItHasExceededItsLimit(t *testing.T) {
	mountDirectory, reader := t.TempDir(), Thread(os.Getpid())
	var registry ReaderRegistry
	reopenRegistry := func() map[Thread][]byte {
		registry = ReaderRegistry{}
		logsByReader, err := registry.Open(mountDirectory)
		require.NoError(t, err)
		return logsByReader
	}
	require.Empty(t, reopenRegistry())
	defer registry.RemoveReader(reader)
	registry.AppendToLog(reader, []byte("first"))
	require.Equal(t, map[Thread][]byte{reader: []byte("first")}, reopenRegistry())
	registry.AppendToLog(reader, make([]byte, maxReadLogBytes))
	for range 2 {
		registry.AppendToLog(reader, []byte("later"))
		require.Equal(t, map[Thread][]byte{reader: {}}, reopenRegistry())
	}
}
