package devcluster

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPortOfPreviousRunIsNotSharedWithAnotherCluster(t *testing.T) {
	reserveAddress := func(ports map[string]int) string {
		c := &Cluster{state: &savedState{Ports: ports}}
		address, err := c.ReserveAddress("s3")
		require.NoError(t, err)
		t.Cleanup(func() {
			for _, socket := range c.reservedSockets {
				unix.Close(socket)
			}
		})
		return address
	}
	ports := map[string]int{}
	first := reserveAddress(ports)
	require.NotEqual(t, first, reserveAddress(maps.Clone(ports)))
}
