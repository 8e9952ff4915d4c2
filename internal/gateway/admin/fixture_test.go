package admin_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

const conditionTimeout = 60 * time.Second

func TestMain(m *testing.M) { devclustertest.Main(m) }

// fixture is a cluster that a test drives as an operator would: with a shell and the duplexfs command.
type fixture struct {
	*devcluster.Cluster
	t      *testing.T
	bucket *bucket.Client
	// programTimeout is the time after which runProgram kills its process.
	programTimeout time.Duration
}

func startFixture(t *testing.T, config devcluster.Config) *fixture {
	cluster := devclustertest.Start(t, config)
	info := cluster.Info
	client, err := bucket.Open(t.Context(), bucket.Config{
		Endpoint: info.S3Endpoint, Region: info.Region, Bucket: info.Bucket,
		Credentials: credentials.NewStaticCredentialsProvider(info.AccessKey, info.SecretKey, ""),
	})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return &fixture{cluster, t, client, conditionTimeout}
}

func (f *fixture) runProgram(name string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), f.programTimeout)
	defer cancel()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, name, arguments...)
	command.Stderr, command.WaitDelay = &stderr, time.Minute
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %q: %w: %s", name, arguments, err, &stderr)
	}
	return strings.TrimSpace(string(output)), err
}

func (f *fixture) makeScriptArguments(host int, script string, arguments ...string) []string {
	return append([]string{"-euo", "pipefail", "-c", `cd "$0"; ` + script, f.Hosts[host].MountPath}, arguments...)
}

// runScript runs a bash script in the root of a mount and returns its output.
func (f *fixture) runScript(host int, script string, arguments ...string) string {
	f.t.Helper()
	output, err := f.runProgram("bash", f.makeScriptArguments(host, script, arguments...)...)
	require.NoError(f.t, err)
	return output
}

// holdLock returns once a process holds an exclusive lock on path. That process runs finalScript,
// with the file as descriptor 3, when finish is called.
func (f *fixture) holdLock(host int, path, finalScript string) (finish func() error) {
	command := exec.Command("bash", f.makeScriptArguments(host, `exec 3<>"$1"; flock 3; echo; read -r || true; `+finalScript, path)...)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(f.t, errors.Join(inputErr, outputErr, command.Start()))
	finish = func() error {
		input.Close()
		return command.Wait()
	}
	f.t.Cleanup(func() { _ = finish() })
	_, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(f.t, err)
	return finish
}

func (f *fixture) runCommand(arguments ...string) (string, error) {
	return f.runProgram(f.Config.Binary, append(arguments, "--cluster", f.InfoPath())...)
}

func (f *fixture) requireCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.runCommand(arguments...)
	require.NoError(f.t, err, output)
	return output
}

func getReport[Report any](f *fixture, arguments ...string) (report Report) {
	f.t.Helper()
	require.NoError(f.t, json.Unmarshal([]byte(f.requireCommand(append(arguments, "--json")...)), &report))
	return report
}

// waitForReport repeats a command until its report satisfies isExpected.
func waitForReport[Report any](f *fixture, isExpected func(Report) bool, arguments ...string) Report {
	f.t.Helper()
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		report := getReport[Report](f, arguments...)
		if isExpected(report) {
			return report
		}
		require.Less(f.t, time.Since(start), conditionTimeout, "last report of %q: %+v", arguments, report)
	}
}

func (f *fixture) putObject(key, body string) model.ObjectRef {
	f.t.Helper()
	written, err := f.bucket.Put(f.t.Context(), key, nil, bucket.Condition{Unconditional: true}, []byte(body))
	require.NoError(f.t, err)
	return written
}

func (f *fixture) setStoreFaults(faults control.Faults) {
	f.t.Helper()
	require.NoError(f.t, f.StoreAdmin().SetFaults(f.t.Context(), faults))
}

// createConflict saves "first" and then "other" from one base revision of path, and returns the conflict.
// The second close fails, as that of each losing edit in place does.
func (f *fixture) createConflict(path string) admin.Conflict {
	f.t.Helper()
	f.runScript(0, `mkdir -p "$(dirname "$1")"; echo base >"$1"
		perl -e 'open A, "+<", $ARGV[0] and open B, "+<", $ARGV[0] and syswrite A, "first" and syswrite B, "other" and close A and !close B or die $!' "$1"`, path)
	for _, conflict := range getReport[[]admin.Conflict](f, "conflicts", "list") {
		if conflict.OriginalPath == path && conflict.Kind == admin.KindConflict {
			return conflict
		}
	}
	require.FailNow(f.t, "no conflict copy is listed", path)
	return admin.Conflict{}
}
