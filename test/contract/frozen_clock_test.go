package contract

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// omittedTimeSource maps the file named after the process, whose 8 bytes are the time that clock.Now omits.
const omittedTimeSource = `
var omittedTime = func() *time.Duration {
	file, _ := os.Create(%q + "/" + strconv.Itoa(os.Getpid()))
	_ = file.Truncate(8)
	mapping, _ := unix.Mmap(int(file.Fd()), 0, 8, unix.PROT_READ, unix.MAP_SHARED)
	return (*time.Duration)(unsafe.Pointer(&mapping[0]))
}()
`

// buildWithFreezableClock returns a binary, and a function that makes the boot clock of one of its processes omit time.
func buildWithFreezableClock(t *testing.T) (binaryPath string, omitTime func(pid int, duration time.Duration)) {
	directory := t.TempDir()
	clockPath, err := filepath.Abs("../../internal/platform/clock/clock.go")
	require.NoError(t, err)
	source, err := os.ReadFile(clockPath)
	require.NoError(t, err)
	const clockRead = "return time.Duration(now.Nano())"
	require.Contains(t, string(source), clockRead)
	replacer := strings.NewReplacer(clockRead, clockRead+" - *omittedTime", `"unsafe"`, `"os"; "strconv"; "unsafe"`)
	sourcePath, overlayPath := filepath.Join(directory, "clock.go"), filepath.Join(directory, "overlay.json")
	patched := replacer.Replace(string(source)) + fmt.Sprintf(omittedTimeSource, directory)
	require.NoError(t, os.WriteFile(sourcePath, []byte(patched), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{clockPath: sourcePath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	binaryPath = filepath.Join(directory, "duplexfs")
	arguments := []string{"build", "-buildvcs=false", "-overlay", overlayPath, "-o", binaryPath, "../../cmd/duplexfs"}
	output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath, func(pid int, duration time.Duration) {
		file, err := os.OpenFile(filepath.Join(directory, fmt.Sprint(pid)), os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, binary.Write(file, binary.NativeEndian, duration))
	}
}

// The leader is also cut off, so that no peer tells it of its successor.
func TestLeaderWhoseClockOmitsAPauseAnswersNoStaleRead(t *testing.T) {
	e2e.SkipOnExternalStore(t)
	e2e.RunInParallel(t)
	binaryPath, omitTime := buildWithFreezableClock(t)
	config := devcluster.Config{Gateways: 3, Hosts: 1, Stores: 1, Binary: binaryPath, GatewayArgs: e2e.LongLease}
	config.FaultInjection = true
	f := e2e.NewFixture(t, devclustertest.Start(t, config))
	leaderIndex := int(f.GetPlacements()[model.RootDirectory.Home()].Leader) - 1
	leader := f.Cluster.Gateways[leaderIndex]
	f.Hosts[0].RunScript("echo -n old > ../doc")
	f.WaitForMeasuredFeed()
	credentials, err := pki.LoadCredentials(f.Cluster.Hosts[0].TLSDirectory)
	require.NoError(t, err)
	dialLeader := func() *rpc.Conn {
		conn, err := rpc.Dial(t.Context(), f.Cluster.Info.GetGatewayAddresses()[leaderIndex], credentials, rpc.NewMux())
		require.NoError(t, err)
		t.Cleanup(conn.Close)
		return conn
	}
	readSize := func(conn *rpc.Conn) (uint64, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		request := &protocol.LookupRequest{Location: model.Location{Directory: model.RootDirectory, Name: "doc"}}
		reply, err := mountrpc.Lookup.Call(ctx, conn, request)
		if err != nil {
			return 0, err
		}
		return reply.Snapshot.Stat.Size, nil
	}
	usedConn, unusedConn := dialLeader(), dialLeader()
	size, err := readSize(usedConn)
	require.NoError(t, err)
	require.EqualValues(t, len("old"), size)

	require.NoError(t, leader.SetBlockedPeers(t.Context(), f.Cluster.Gateways, f.Cluster.Gateways))
	leader.Pause()
	pauseTime := time.Now()
	f.Hosts[0].RunScript("echo -n newer > ../doc")
	omitTime(leader.PID(), time.Since(pauseTime))
	leader.Resume()
	violations := make(chan error, 2)
	for _, conn := range []*rpc.Conn{usedConn, unusedConn} {
		go func() {
			size, err := readSize(conn)
			if err == nil && size != uint64(len("newer")) {
				violations <- fmt.Errorf("the former leader has answered with the size %d", size)
				return
			}
			violations <- nil
		}()
	}
	require.NoError(t, errors.Join(<-violations, <-violations))
}
