package nfs

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCloseReportsAnEditThatHasLostToAnotherSave(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "old")
	h := f.mountHost(0)
	h.runSource(`report = os.open("report", os.O_RDWR); os.write(report, b"E")`)
	f.writeFile("report", "winner")
	h.runSource(`assert_equal(get_errno(os.close, report), "EIO")`)
	f.waitForConflictCopy("Eld")
	f.requireContent("report", "winner")
}

func TestEditBeatsTheMereResizeOfAnotherHost(t *testing.T) {
	f := newFixture(t)
	h := f.mountHost(0)
	for _, size := range []int64{0, 2, 200} {
		f.writeFile("report", "old")
		h.runSource(`report = os.open("report", os.O_RDWR)`)
		require.NoError(t, os.Truncate(f.getPath("report"), size))
		h.runSource(`os.write(report, b"E"); os.close(report)`)
		f.requireContent("report", "Eld")
	}
}

func TestOverwriteWithAnUnchangedStartIsNotAppendedToARewrite(t *testing.T) {
	f := newFixture(t)
	h := f.mountHost(1)
	for _, size := range []int{100, 4096, 20000} {
		name, old := fmt.Sprint(size), strings.Repeat("o", size)
		f.writeFile(name, old)
		h.runSource(fmt.Sprintf(`table = os.open(%q, os.O_WRONLY | os.O_CREAT)`, name))
		f.writeFile(name, "another document")
		h.runSource(fmt.Sprintf(`os.write(table, b"o" * %d + b"row"); assert_equal(get_errno(os.close, table), "EIO")`, size))
		f.requireContent(name, "another document")
		f.waitForConflictCopy(old + "row")
	}
}

func TestHolderWritesAfterItHasEmptiedItsFileByName(t *testing.T) {
	f := newFixture(t)
	h := f.mountHost(2)
	for index, pid := range []string{"1299", "123456"} {
		for number, truncation := range []string{": >", "truncate -s 0 "} {
			name := fmt.Sprintf("%d-%d", index, number)
			f.writeFile(name, "1234\n")
			h.runSource(fmt.Sprintf(`run_shell("exec 9<>%s; flock -n 9; %s%[1]s; echo %[3]s >&9; flock -u 9")`,
				name, truncation, pid))
			f.requireContent(name, pid+"\n")
		}
	}
	require.Empty(t, f.listConflictCopies())
}

// The host pads the write with the page that the holder has read.
func TestHolderDoesNotRestoreTheBytesThatItHasTruncatedByName(t *testing.T) {
	f := newFixture(t)
	f.writeFile("pid", "1234\n")
	f.mountHost(0).runSource(defineOpens + `
		pid = os.open("pid", os.O_RDWR)
		fcntl.flock(pid, fcntl.LOCK_EX)
		os.pread(pid, 10, 0)
		os.close(open_rewrite("pid"))
		assert_equal(get_errno(write_synced, pid, b"99\n"), "EIO")`)
	f.requireContent("pid", "")
	f.waitForConflictCopy("99\n4\n")
}
