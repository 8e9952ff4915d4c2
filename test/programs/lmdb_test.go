package programs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// lmdbProgram takes a directory and a role. Each commit of a writer adds one key and increments a counter.
const lmdbProgram = `
import itertools, lmdb, sys, time
directory, role, *options = sys.argv[1:]
environment = lmdb.open(directory, map_size=1 << 28, readonly=role in ("list", "follow"),
                        writemap="writemap" in options)

def read_keys():
    with environment.begin() as transaction:
        keys = [key.decode() for key in transaction.cursor().iternext(values=False) if key != b"count"]
        assert len(keys) == int(transaction.get(b"count", b"0")), "the counter differs from the number of keys"
        return keys

if role == "list":
    print(*read_keys())
elif role == "follow":
    while len(read_keys()) < 100:
        time.sleep(0.01)
elif role != "create":
    if role == "second":
        open("opened", "w").close()
        sys.stdin.read()
    for index in range(3) if role in ("first", "second") else itertools.count():
        with environment.begin(write=True) as transaction:
            transaction.put(f"{role}-{index}".encode(), b"x" * 300)
            transaction.put(b"count", b"%d" % (int(transaction.get(b"count", b"0")) + 1))
        print(f"{role}-{index}", flush=True)
        time.sleep(0.002)
    sys.stdin.read()
`

// newLMDBCommand uses the interpreter for which the distribution installs the binding.
func (d databaseTest) newLMDBCommand(hostIndex int, role string, options ...string) *exec.Cmd {
	arguments := append([]string{"-c", lmdbProgram, d.getDataDirectory(hostIndex), role}, options...)
	return d.newCommand("/usr/bin/python3", arguments...)
}

// startLMDBWriters starts the others after the first commit of the first.
func (d databaseTest) startLMDBWriters(writerCount int) (acknowledged *acknowledgements, killWriters func()) {
	var writers []*exec.Cmd
	acknowledged = &acknowledgements{}
	for index := range writerCount {
		writers = append(writers, d.newLMDBCommand(0, fmt.Sprint("writer", index)))
		acknowledged.startWriter(d.T, writers[index])
		acknowledged.waitForCommits(d.T, 1)
	}
	return acknowledged, func() {
		for _, writer := range writers {
			_ = writer.Process.Kill()
		}
	}
}

func (d databaseTest) listLMDBKeys() string { return d.runCommand(d.newLMDBCommand(1, "list")) }

func TestLMDBLosesNoCommitByDefault(t *testing.T) {
	runCrashes(t, nil, func(d databaseTest, crash func(func())) {
		d.runCommand(d.newLMDBCommand(0, "create"))
		acknowledged, killWriters := d.startLMDBWriters(2)
		acknowledged.waitForCommits(d.T, 300)
		crash(killWriters)
		acknowledged.requireStored(d.T, d.listLMDBKeys)
	})
}

// The second writer reads the lock file's outdated transaction number, and then the newest revision of the data.
func TestLMDBWriterThatStartsLaterOverwritesNoCommitByDefault(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"first-stays", "first-ends", "first-stays+writemap", "first-ends+writemap"} {
		t.Run(name, func(t *testing.T) {
			ending, option, _ := strings.Cut(name, "+")
			d, acknowledged := startDatabaseTest(t), &acknowledgements{}
			first, second := d.newLMDBCommand(0, "first", option), d.newLMDBCommand(0, "second", option)
			firstInput, firstErr := first.StdinPipe()
			secondInput, secondErr := second.StdinPipe()
			require.NoError(t, errors.Join(firstErr, secondErr))
			acknowledged.startWriter(t, first)
			require.Equal(t, 1, acknowledged.waitForCommits(t, 3))
			acknowledged.startWriter(t, second)
			require.Eventually(t, func() bool {
				_, err := os.Stat(filepath.Join(d.localDirectory, "opened"))
				return err == nil
			}, timeout, pollInterval)
			runningCount := 2
			for _, input := range map[string][]io.Closer{
				"first-stays": {secondInput, firstInput}, "first-ends": {firstInput, secondInput},
			}[ending] {
				require.NoError(t, input.Close())
				runningCount--
				require.Eventually(t, func() bool {
					return acknowledged.waitForCommits(t, 0) <= runningCount
				}, timeout, pollInterval)
			}
			acknowledged.requireStored(t, d.listLMDBKeys)
		})
	}
}

func TestLMDBWorksWithSharedOpens(t *testing.T) {
	runCrashes(t, []string{"--shared-opens"}, func(d databaseTest, crash func(func())) {
		d.runCommand(d.newLMDBCommand(0, "create"))
		var readerOutput strings.Builder
		reader := d.newLMDBCommand(0, "follow")
		reader.Stderr = &readerOutput
		require.NoError(d, reader.Start())
		acknowledged, killWriters := d.startLMDBWriters(3)
		require.Equal(d, 3, acknowledged.waitForCommits(d.T, 600), "a writer has failed")
		require.NoError(d, reader.Wait(), "%s", &readerOutput)
		crash(killWriters)
		acknowledged.requireStored(d.T, d.listLMDBKeys)
		require.Empty(d, d.runCommand(d.newCommand("find", d.getDataDirectory(1), "-name", "data.conflict-*")))
	})
}
