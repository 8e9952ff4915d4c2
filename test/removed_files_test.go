package test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const appendFlags = os.O_WRONLY | os.O_CREATE | os.O_APPEND

func TestSaveToFileThatAnotherHostRemovedBecomesConflictCopy(t *testing.T) {
	for name, test := range map[string]struct {
		script   string
		expected tree
	}{
		"unlink":           {"rm d/doc", tree{}},
		"replace":          {"printf other > new; mv new d/doc", tree{"d/doc": "other"}},
		"remove directory": {"rm -r d", tree{}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.hosts[0].runScript("mkdir d; printf 0123456789 > d/doc")
			file := f.hosts[0].startWrite("d/doc", os.O_RDWR, "AAA")
			f.hosts[1].runScript(test.script)
			requireHandleContent(t, file, "AAA3456789")
			require.NoError(t, errors.Join(file.Sync(), file.WriteAll([]byte("BBB")), file.Close()))
			test.expected["d/doc.conflict"] = "AAABBB6789"
			f.waitForTree(test.expected)
		})
	}
}

func TestSaveToFileThatItsOwnHostRemovedIsDiscarded(t *testing.T) {
	f := useSharedCluster(t)
	unlinked := f.hosts[0].startWrite("unlinked", os.O_RDWR|os.O_CREATE, "scratch")
	replaced := f.hosts[0].startWrite("replaced", os.O_RDWR|os.O_CREATE, "scratch")
	f.hosts[0].runScript("rm unlinked; printf other > new; mv new replaced")
	require.NoError(t, errors.Join(unlinked.Sync(), replaced.Sync()))
	requireHandleContent(t, unlinked, "scratch")
	require.NoError(t, errors.Join(unlinked.Close(), replaced.Close()))
	f.waitForTree(tree{"replaced": "other"})
}

func TestSaveAfterRemovalOfItsConflictCopyMakesAnother(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("log", "0")
	log := f.hosts[0].openFile("log", appendFlags)
	f.putObject("log", "object")
	f.waitForTree(tree{"log": "object"})
	require.NoError(t, errors.Join(log.WriteAll([]byte("1")), log.Sync()))
	f.hosts[0].runScript("rm log.conflict*")
	require.NoError(t, errors.Join(log.WriteAll([]byte("2")), log.Sync(), log.WriteAll([]byte("3")), log.Close()))
	require.Equal(t, "23", f.hosts[1].runScript("cat log.conflict*"))
}

func TestLogRotationKeepsLinesAppendedAtEachStep(t *testing.T) {
	f := useSharedCluster(t)
	log := f.hosts[0].openFile("log", appendFlags)
	for index, step := range []string{"mv log rotated", "cat rotated > archive", "rm rotated", "true", "true", "true"} {
		require.NoError(t, errors.Join(log.WriteAll(fmt.Appendln(nil, index)), log.Sync()))
		f.hosts[1].runScript(step)
	}
	require.NoError(t, log.Close())
	require.Equal(t, "0 1 3 4 5", f.hosts[2].runScript("cat * | sort | xargs"))
	require.Contains(t, f.listReplacedLines(), "2")
}

func TestLogrotateLosesNoLine(t *testing.T) {
	const lineCount, linesPerOpen = 600, 50
	f := startPrivateCluster(t, devcluster.Config{Hosts: 4, GatewayArgs: longLease})
	rotator, writers := f.hosts[0], f.hosts[1:]
	var appenders errgroup.Group
	var expected []string
	for index, writer := range writers {
		for line := range lineCount {
			expected = append(expected, fmt.Sprintf("%d-%d", index, line))
		}
		appenders.Go(func() error {
			_, err := writer.tryScript(fmt.Sprintf(`for ((line = 0; line < %d; line++)); do
				((line %% %d)) || exec >> app.log
				echo %d-$line; sleep 0.01
			done; touch finished-%[3]d`, lineCount, linesPerOpen, index))
			return err
		})
	}
	configuration := t.TempDir() + "/logrotate.conf"
	rules := rotator.directory + "/app.log {\nrotate 1000\ncompress\nmissingok\ndateext\ndateformat -%s\n}\n"
	require.NoError(t, os.WriteFile(configuration, []byte(rules), 0o600))
	rotator.runScript(fmt.Sprintf(`chmod 755 .; until [ -e finished-0 ]; do sleep 1; logrotate --force --state %s.state %[1]s; done`, configuration))
	require.NoError(t, appenders.Wait())
	visible := strings.Fields(rotator.runScript("zcat -f app*"))
	require.Subset(t, expected, visible)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(visible))), len(visible), "a line is visible twice")
	require.Subset(t, append(f.listReplacedLines(), visible...), expected)
}

// listReplacedLines returns the lines of all versions and retained copies.
func (f *fixture) listReplacedLines() (lines []string) {
	f.t.Helper()
	f.runTool("sync", f.directory)
	retained, err := f.readRetainedCopies()
	require.NoError(f.t, err)
	for _, bodiesByPath := range []map[string][]string{retained, f.readAllVersions()} {
		for _, bodies := range bodiesByPath {
			lines = append(lines, strings.Fields(strings.Join(bodies, "\n"))...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(lines)))
}

func TestWriteAfterTruncationOfFileThatAnotherHostRemovedIsKept(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("doc", "base")
	file := f.hosts[0].openFile("doc", os.O_WRONLY|os.O_TRUNC)
	require.NoError(t, f.hosts[1].Unlink("doc"))
	require.NoError(t, errors.Join(file.Sync(), file.WriteAll([]byte("kept")), file.Close()))
	f.waitForTree(tree{"doc.conflict": "kept"})
}

func TestWritesToARemovedFileBeatAnExportedTruncation(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("doc", "0123456789")
	file := f.hosts[0].startWrite("doc", os.O_RDWR, "AAA")
	f.hosts[0].runScript("truncate -s 5 doc")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("rm doc")
	require.NoError(t, file.Close())
	f.requireRetainedCopies(retainedCopies{"doc": {"AAA3456789"}})
}
