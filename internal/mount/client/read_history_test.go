package client

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

func TestFullReadHistoryForgetsNoName(t *testing.T) {
	var history readHistory
	reader := process.Thread(os.Getpid())
	for index := range maxExactReadCount + 1 {
		history.recordRead(reader, model.Location{Name: strconv.Itoa(index)}, 7)
	}
	require.Equal(t, protocol.LastRead{Exists: true}, history.getLastRead(reader, model.Location{Name: "0"}))
	require.Equal(t, protocol.LastRead{Exists: true, ImportIndex: 7}, history.getLastRead(reader, model.Location{Name: strconv.Itoa(maxExactReadCount)}))
	require.Zero(t, history.getLastRead(reader+1, model.Location{Name: "0"}))
}
