package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// startSuspendedPython is startSuspendedScript for a Python program, which waits at its call of suspend_program.
func (f *fixture) startSuspendedPython(program string) *suspendedScript {
	return f.startSuspendedScript("python3 - . . <<'END'" + pythonPrelude + `
def suspend_program():
    signals = os.environ["signals"]
    write_file(signals + "/suspended", b"")
    while os.path.isdir(signals) and not os.path.exists(signals + "/resumed"):
        time.sleep(0.1)

def get_errno(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
` + program + "\nEND")
}

// startClusterWithShortTimeout makes the mount of addHostWithShortTimeout f.hosts[0]. setPartitioned separates it from the gateway.
func startClusterWithShortTimeout(t *testing.T, gatewayArgs []string) (f *fixture, setPartitioned func(bool)) {
	f = startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: gatewayArgs})
	f.hosts = []*process{f.addHostWithShortTimeout(), f.hosts[0]}
	return f, func(isPartitioned bool) {
		var blocked []*devcluster.Process
		if isPartitioned {
			blocked = f.cluster.Gateways
		}
		require.NoError(t, f.cluster.Hosts[1].SetBlockedPeers(t.Context(), blocked, blocked))
	}
}
