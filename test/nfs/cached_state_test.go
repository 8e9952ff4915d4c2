package nfs

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// The pages and the size that a host has cached must not change the result of a later open or lock.

func TestLoggerFollowsARotationIfItsHostHasReadTheLogAtAnotherGateway(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "old,")
	h := f.mountHost(0)
	h.runSource(defineOpens + `
		read_file("log")`)
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	h.runSource(`log = open_log("log"); write_file("log", "header,"); write_synced(log, b"a,")`)
	f.requireContent("log", "header,a,")
}

// cp and logrotate call stat before they copy, which flushes the logger's page if the lookup returns its handle.
func TestCopyAndTruncationAfterAReadKeepAnUnsyncedLine(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "old,")
	h := f.mountHost(1)
	h.runSource(`read_file("log")`)
	h.waitForFirstClose()
	require.NoError(t, h.rotateLog("log", `log = open_log(name)`))
}

// waitForFirstClose waits until h has the reply to a CLOSE, which Linux can send after close has returned.
func (h *host) waitForFirstClose() {
	h.runSource(fmt.Sprintf(`
		while read_file("/proc/self/mountstats").split(" %s ")[1].split(" CLOSE: ")[1].startswith("0 "):
			time.sleep(0.01)`, h.Path))
}

// The copy misses the line if a lookup does not flush it. The bucket must then keep the revision that has it.
func TestTruncationKeepsALineThatNobodyHasRead(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "old,")
	f.waitForObject("log", "old,")
	if f.mountHost(1).rotateLog("log", `log = open_log(name); read_file(name)`) == nil {
		return
	}
	f.waitForObject("log", "after,")
	f.waitUntil(func() error {
		for _, prefix := range []string{"", ".duplexfs/retained/"} {
			client := s3client.New(&f.cluster.Info, prefix+f.name+"/")
			versionsByKey, _ := client.ListVersions(t.Context()) // The next attempt repeats it.
			for key, versions := range versionsByKey {
				for _, version := range versions {
					body, err := client.GetObject(t.Context(), key, version.ID)
					if compareContent("old,before,", body, err) == nil {
						t.Logf("%s%s has the line", prefix, key)
						return nil
					}
				}
			}
		}
		return errors.New("no version and no retained copy has the line")
	})
}

// Linux sends an ftruncate to its cached size as a change of the time.
func TestTruncationToAnOutdatedSizeFails(t *testing.T) {
	for name, test := range map[string]struct{ content, edit string }{
		"before the write": {"", `assert_equal(get_errno(os.ftruncate, state, 0), "EIO")`},
		"after the write":  {"old", `os.write(state, b"{new}"); assert_equal(get_errno(os.ftruncate, state, 5), "EIO")`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeFile("state", test.content)
			h := f.mountHost(2)
			h.runSource(`state = os.open("state", os.O_RDWR)`)
			f.writeFile("state", "{another host's}")
			h.runSource(`fcntl.flock(state, fcntl.LOCK_EX); ` + test.edit + `; get_errno(os.close, state)`)
			f.requireContent("state", "{another host's}")
		})
	}
}

func TestTruncationAfterAGrantSucceedsWhereItIsExact(t *testing.T) {
	f := newFixture(t)
	h := f.mountHost(0)
	for _, test := range []struct{ content, edit, expected string }{
		{"", `os.fstat(state); os.ftruncate(state, 0); os.write(state, b"new")`, "new"},
		{"", `os.pread(state, 9, 0); os.pwrite(state, b"new", 0); os.ftruncate(state, 3)`, "new"},
		{"old", `os.ftruncate(state, 0); os.write(state, b"new")`, "new"},
		{"old", `os.write(state, b"longer content"); os.ftruncate(state, 14)`, "longer content"},
		{"old", `os.utime(state)`, "another"},
	} {
		f.writeFile("state", test.content)
		h.runSource(`state = os.open("state", os.O_RDWR)`)
		f.writeFile("state", "another")
		h.runSource(`fcntl.flock(state, fcntl.LOCK_EX); ` + test.edit + `; os.fsync(state); os.close(state)`)
		f.requireContent("state", test.expected)
		require.NoError(t, os.Remove(f.getPath("state")))
	}
}

// Linux fills a page beyond its cached size with zeros, and sends all of it with the second write.
func TestHolderThatWritesFirstKeepsTheRecordsOfAnotherHost(t *testing.T) {
	f := newFixture(t)
	h := f.mountHost(1)
	for index, test := range []struct{ prelude, write, errno, expected string }{
		{"pass", `b"C", 2`, `"EIO"`, "Abc"},
		{"pass", `b"BCD", 1`, "None", "ABCD"},
		{"os.fstat(table)", `b"\0C", 1`, "None", "A\x00C"},
	} {
		name := fmt.Sprint("table", index)
		f.writeFile(name, "")
		h.runSource(defineOpens + fmt.Sprintf("\n\t\ttable = os.open(%q, os.O_RDWR)", name))
		f.writeFile(name, "abc")
		h.runSource(fmt.Sprintf(`
		fcntl.lockf(table, fcntl.LOCK_EX)
		%s
		write_synced(table, b"A")
		os.pwrite(table, %s)
		assert_equal(get_errno(os.fsync, table), %s)
		get_errno(os.close, table)`, test.prelude, test.write, test.errno))
		f.requireContent(name, test.expected)
	}
}
