package contract

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestSaveToFileThatAnotherHostRemovedBecomesConflictCopy(t *testing.T) {
	for name, test := range map[string]struct {
		script   string
		expected e2e.Tree
	}{
		"unlink":           {"rm d/doc", e2e.Tree{}},
		"replace":          {"printf other > new; mv new d/doc", e2e.Tree{"d/doc": "other"}},
		"remove directory": {"rm -r d", e2e.Tree{}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].RunScript("mkdir d; printf 0123456789 > d/doc")
			file := f.Hosts[0].StartWrite("d/doc", os.O_RDWR, "AAA")
			f.Hosts[1].RunScript(test.script)
			e2e.RequireHandleContent(t, file, "AAA3456789")
			require.NoError(t, errors.Join(file.Sync(), file.WriteAll([]byte("BBB")), file.Close()))
			test.expected["d/doc.conflict"] = "AAABBB6789"
			f.WaitForTree(test.expected)
		})
	}
}

func TestSaveToFileThatItsOwnHostRemovedIsDiscarded(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	unlinked := f.Hosts[0].StartWrite("unlinked", os.O_RDWR|os.O_CREATE, "scratch")
	replaced := f.Hosts[0].StartWrite("replaced", os.O_RDWR|os.O_CREATE, "scratch")
	f.Hosts[0].RunScript("rm unlinked; printf other > new; mv new replaced")
	require.NoError(t, errors.Join(unlinked.Sync(), replaced.Sync()))
	e2e.RequireHandleContent(t, unlinked, "scratch")
	require.NoError(t, errors.Join(unlinked.Close(), replaced.Close()))
	f.WaitForTree(e2e.Tree{"replaced": "other"})
}

func TestSaveAfterRemovalOfItsConflictCopyMakesAnother(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("log", "0")
	log := f.Hosts[0].OpenFile("log", e2e.AppendFlags)
	f.PutObject("log", "object")
	f.WaitForTree(e2e.Tree{"log": "object"})
	require.NoError(t, errors.Join(log.WriteAll([]byte("1")), log.Sync()))
	f.Hosts[0].RunScript("rm log.conflict*")
	require.NoError(t, errors.Join(log.WriteAll([]byte("2")), log.Sync(), log.WriteAll([]byte("3")), log.Close()))
	require.Equal(t, "23", f.Hosts[1].RunScript("cat log.conflict*"))
}

func TestLogRotationKeepsLinesAppendedAtEachStep(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	log := f.Hosts[0].OpenFile("log", e2e.AppendFlags)
	for index, step := range []string{"mv log rotated", "cat rotated > archive", "rm rotated", "true", "true", "true"} {
		require.NoError(t, errors.Join(log.WriteAll(fmt.Appendln(nil, index)), log.Sync()))
		f.Hosts[1].RunScript(step)
	}
	require.NoError(t, log.Close())
	require.Equal(t, "0 1 3 4 5", f.Hosts[2].RunScript("cat * | sort | xargs"))
	require.Contains(t, listReplacedLines(f), "2")
}

func TestLogrotateLosesNoLine(t *testing.T) {
	const lineCount, linesPerOpen = 600, 50
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 4, GatewayArgs: e2e.LongLease})
	rotator, writers := f.Hosts[0], f.Hosts[1:]
	var appenders errgroup.Group
	var expected []string
	for index, writer := range writers {
		for line := range lineCount {
			expected = append(expected, fmt.Sprintf("%d-%d", index, line))
		}
		appenders.Go(func() error {
			_, err := writer.TryScript(fmt.Sprintf(`for ((line = 0; line < %d; line++)); do
				((line %% %d)) || exec >> app.log
				echo %d-$line; sleep 0.01
			done; touch finished-%[3]d`, lineCount, linesPerOpen, index))
			return err
		})
	}
	configuration := t.TempDir() + "/logrotate.conf"
	rules := rotator.Directory + "/app.log {\nrotate 1000\ncompress\nmissingok\ndateext\ndateformat -%s\n}\n"
	require.NoError(t, os.WriteFile(configuration, []byte(rules), 0o600))
	rotator.RunScript(fmt.Sprintf(
		`chmod 755 .; until [ -e finished-0 ]; do sleep 1; logrotate --force --state %s.state %[1]s; done`, configuration))
	require.NoError(t, appenders.Wait())
	visible := strings.Fields(rotator.RunScript("zcat -f app*"))
	require.Subset(t, expected, visible)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(visible))), len(visible), "a line is visible twice")
	require.Subset(t, append(listReplacedLines(f), visible...), expected)
}

// listReplacedLines returns the lines of all versions and retained copies.
func listReplacedLines(f *e2e.Fixture) (lines []string) {
	f.T.Helper()
	f.RunTool("sync", f.Directory)
	retained, err := f.ReadRetainedCopies()
	require.NoError(f.T, err)
	for _, bodiesByPath := range []map[string][]string{retained, f.ReadAllVersions()} {
		for _, bodies := range bodiesByPath {
			lines = append(lines, strings.Fields(strings.Join(bodies, "\n"))...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(lines)))
}

func TestWriteAfterTruncationOfFileThatAnotherHostRemovedIsKept(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("doc", "base")
	file := f.Hosts[0].OpenFile("doc", os.O_WRONLY|os.O_TRUNC)
	require.NoError(t, f.Hosts[1].Unlink("doc"))
	require.NoError(t, errors.Join(file.Sync(), file.WriteAll([]byte("kept")), file.Close()))
	f.WaitForTree(e2e.Tree{"doc.conflict": "kept"})
}

func TestWritesToARemovedFileBeatAnExportedTruncation(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("doc", "0123456789")
	file := f.Hosts[0].StartWrite("doc", os.O_RDWR, "AAA")
	f.Hosts[0].RunScript("truncate -s 5 doc")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("rm doc")
	require.NoError(t, file.Close())
	f.RequireRetainedCopies(e2e.RetainedCopies{"doc": {"AAA3456789"}})
}

func waitForAppends(f *e2e.Fixture, reader *fileagent.File, expected string) {
	f.T.Helper()
	f.WaitUntil(func() error {
		content, err := reader.ReadToEnd(0)
		return errors.Join(err, e2e.CompareContent(expected, content))
	})
}

func TestReaderOfRemovedFileGetsTheLastAppend(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.HoldExports("unexported")
	for _, name := range []string{"exported", "unexported"} {
		for _, removal := range []string{
			"rm $name", "echo other > other; mv other $name; rm $name", "mkdir old; mv $name old; rm -r old",
		} {
			f.Hosts[1].MustWriteFile(name, "first\n")
			reader := f.Hosts[0].OpenFile(name, os.O_RDONLY)
			e2e.RequireHandleContent(t, reader, "first\n")
			if f.Hosts[1].RunScript("echo last >> " + name); name == "exported" {
				f.RunTool("sync", f.Directory+"/exported")
			}
			f.Hosts[1].RunScript("name=" + name + "; " + removal)
			waitForAppends(f, reader, "first\nlast\n")
		}
	}
}

func TestReaderOfRemovedFileGetsLargeUnexportedAppend(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.HoldExports("log")
	for _, length := range []int{100 << 10, 1 << 20, 9 << 20} {
		f.Hosts[1].MustWriteFile("log", "first\n")
		reader := f.Hosts[0].OpenFile("log", os.O_RDONLY)
		f.Hosts[1].RunScript(fmt.Sprintf("head -c %d <(yes) >> log; rm log", length))
		waitForAppends(f, reader, "first\n"+strings.Repeat("y\n", length/2))
	}
}

func TestReaderOfRemovedFileGetsNoAppendAfterRewriteOrOutsideItsPrefix(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir west east; printf first | tee west/{appended,rewritten,moved}")
	west := f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/west/"})
	appended := west.OpenFile("appended", os.O_RDONLY)
	rewritten := west.OpenFile("rewritten", os.O_RDONLY)
	moved := west.OpenFile("moved", os.O_RDONLY)
	f.Hosts[0].RunScript(
		"printf other > west/rewritten; mv west/moved east; printf ' last' | tee -a */*; rm */*; sleep 0.1")
	waitForAppends(f, appended, "first last")
	e2e.RequireHandleContent(t, rewritten, "first")
	e2e.RequireHandleContent(t, moved, "first")
}
