package deployment

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleMountsLearnOfAddedGateways(t *testing.T) {
	s, founderGateway := newSite(t)
	var mounts []string
	for index := range 10 { // Only a mount whose lease stays on gateway 1 gets no redirection.
		mounts = append(mounts, s.addHost(fmt.Sprint("host", index)).startMount())
	}
	s.addGateway()
	s.operator, _ = s.addGateway()
	s.waitUntilHealthy()
	time.Sleep(35 * time.Second) // two checks of the topology; any call would end the idle state
	founderGateway.terminate(syscall.SIGKILL)
	for index, mount := range mounts {
		require.NoError(t, os.WriteFile(filepath.Join(mount, fmt.Sprint(index)), getContent(1), 0o644))
	}
}
