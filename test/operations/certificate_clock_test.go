package operations

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/testbuild"
)

func TestCertificatesOfAClockJumpAreValidAfterIt(t *testing.T) {
	f, clockDirectory := e2e.StartClusterWithSettableClocks(t, devcluster.Config{Gateways: 1, Stores: 1})
	gateway := f.Cluster.Gateways[0]
	credentials, err := pki.LoadCredentials(gateway.TLSDirectory)
	require.NoError(t, err)
	serial := credentials.Identity().Serial
	require.NoError(t, f.Cluster.Authority.Save(gateway.TLSDirectory))
	require.NoError(t, testbuild.SetClockOffset(clockDirectory, gateway.PID(), 250*24*time.Hour))
	f.WaitUntil(func() error {
		if credentials.Identity().Serial == serial {
			return errors.New("the gateway has not renewed its certificate")
		}
		return nil
	})
	require.NoError(t, testbuild.SetClockOffset(clockDirectory, gateway.PID(), 0))
	require.Equal(t, pki.DefaultValidity, pki.GetValidity(credentials.Certificate().Leaf))
	f.RunTool("node", "list")

	require.NoError(t, testbuild.SetClockOffset(clockDirectory, gateway.PID(), -1000*24*time.Hour))
	f.RunTool("node", "list")
}
