// Package admintest is the fixture for the tests of the operator's commands in gateway/admin, gateway/recovery and
// gateway/restore.
package admintest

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

const ConditionTimeout = 60 * time.Second

// Fixture is a cluster that a test drives as an operator would: with a shell and the duplexfs command.
type Fixture struct {
	*devcluster.Cluster
	T      *testing.T
	Bucket *bucket.Client
	// ProgramTimeout is the time after which RunProgram kills its process.
	ProgramTimeout time.Duration
}

func StartFixture(t *testing.T, config devcluster.Config) *Fixture {
	devclustertest.AcquireSlot(t)
	cluster := devclustertest.Start(t, config)
	info := cluster.Info
	client, err := bucket.Open(t.Context(), bucket.Config{
		Endpoint: info.S3Endpoint, Region: info.Region, Bucket: info.Bucket,
		Credentials: credentials.NewStaticCredentialsProvider(info.AccessKey, info.SecretKey, ""),
	})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return &Fixture{cluster, t, client, ConditionTimeout}
}

func (f *Fixture) RunProgram(name string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.T.Context(), f.ProgramTimeout)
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

func (f *Fixture) MakeScriptArguments(host int, script string, arguments ...string) []string {
	return append([]string{"-euo", "pipefail", "-c", `cd "$0"; ` + script, f.Hosts[host].MountPath}, arguments...)
}

// RunScript runs a bash script in the root of a mount and returns its output.
func (f *Fixture) RunScript(host int, script string, arguments ...string) string {
	f.T.Helper()
	output, err := f.RunProgram("bash", f.MakeScriptArguments(host, script, arguments...)...)
	require.NoError(f.T, err)
	return output
}

// HoldLock returns once a process holds an exclusive lock on path. That process runs finalScript,
// with the file as descriptor 3, when finish is called.
func (f *Fixture) HoldLock(host int, path, finalScript string) (finish func() error) {
	return f.holdDescriptor(host, path, "flock 3", finalScript)
}

// StartWaitingChown makes the file at path private, and gives it to uid during an unsaved edit by another process.
func (f *Fixture) StartWaitingChown(path string, uid int) (finishWriter func() error) {
	f.RunScript(0, `chmod 600 "$1"`, path)
	f.RequireCommand("sync", path)
	// The shell would save its write with the close of a duplicate, so it becomes another program.
	finishWriter = f.holdDescriptor(0, path, `exec perl -e 'open my $file, "+<&=3"; syswrite $file, "E"; $| = 1;
		print "\n"; <STDIN>'`, "true")
	f.RunScript(0, `chown "$2" "$1"`, path, fmt.Sprint(uid))
	return finishWriter
}

// holdDescriptor opens path as descriptor 3, runs firstScript, and leaves finalScript to finish.
func (f *Fixture) holdDescriptor(host int, path, firstScript, finalScript string) (finish func() error) {
	command := exec.Command("bash",
		f.MakeScriptArguments(host, `exec 3<>"$1"; `+firstScript+`; echo; read -r || true; `+finalScript, path)...)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(f.T, errors.Join(inputErr, outputErr, command.Start()))
	finish = func() error {
		input.Close()
		return command.Wait()
	}
	f.T.Cleanup(func() { _ = finish() })
	_, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(f.T, err)
	return finish
}

func (f *Fixture) RunCommand(arguments ...string) (string, error) {
	return f.RunProgram(f.Config.Binary, append(arguments, "--cluster", f.InfoPath())...)
}

func (f *Fixture) RequireCommand(arguments ...string) string {
	f.T.Helper()
	output, err := f.RunCommand(arguments...)
	require.NoError(f.T, err, output)
	return output
}

func GetReport[Report any](f *Fixture, arguments ...string) (report Report) {
	f.T.Helper()
	require.NoError(f.T, json.Unmarshal([]byte(f.RequireCommand(append(arguments, "--json")...)), &report))
	return report
}

// WaitForReport repeats a command until its report satisfies isExpected.
func WaitForReport[Report any](f *Fixture, isExpected func(Report) bool, arguments ...string) Report {
	f.T.Helper()
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		report := GetReport[Report](f, arguments...)
		if isExpected(report) {
			return report
		}
		require.Less(f.T, time.Since(start), ConditionTimeout, "last report of %q: %+v", arguments, report)
	}
}

func (f *Fixture) PutObject(key, body string) model.ObjectRef {
	f.T.Helper()
	written, err := f.Bucket.Put(f.T.Context(), key, nil, bucket.Condition{Unconditional: true}, []byte(body))
	require.NoError(f.T, err)
	return written
}

func (f *Fixture) SetStoreFaults(faults control.Faults) {
	f.T.Helper()
	require.NoError(f.T, f.StoreAdmin().SetFaults(f.T.Context(), faults))
}

// CreateConflict saves "first" and then "other" from one base revision of path, and returns the conflict.
// The second close fails, as that of each losing edit in place does.
func (f *Fixture) CreateConflict(path string) admin.Conflict {
	f.T.Helper()
	f.RunScript(0, `mkdir -p "$(dirname "$1")"; echo base >"$1"
		perl -e 'open A, "+<", $ARGV[0] and open B, "+<", $ARGV[0]
			and syswrite A, "first" and syswrite B, "other" and close A and !close B or die $!' "$1"`, path)
	for _, conflict := range GetReport[[]admin.Conflict](f, "conflicts", "list") {
		if conflict.OriginalPath == path && conflict.Kind == admin.KindConflict {
			return conflict
		}
	}
	require.FailNow(f.T, "no conflict copy is listed", path)
	return admin.Conflict{}
}
