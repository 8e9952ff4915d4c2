package test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenHandlesContinueAfterACopyInPlace(t *testing.T) {
	for name, variant := range map[string]struct{ flags, copyCount int }{"appender": {os.O_APPEND, 2}, "sequential writer": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			writer := f.hosts[0].startWrite("log", os.O_WRONLY|os.O_CREATE|variant.flags, "1")
			require.NoError(t, writer.Sync())
			follower := f.hosts[1].openFile("log", os.O_RDONLY)
			f.waitForObject("log", "1")
			for range variant.copyCount {
				f.copyInPlace("log")
			}
			require.NoError(t, errors.Join(writer.WriteRange(1, []byte("2")), writer.Sync(), writer.WriteRange(2, []byte("3")), writer.Close()))
			f.waitForAppends(follower, "123")
			f.waitForTree(tree{"log": "123"})
		})
	}
}
