package nfs

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// These are the rules for races, locks and attributes that a mount has too. Each "report" starts as the object "aaaa".

func newReportFixture(t *testing.T) (*fixture, *host) {
	f := newFixture(t)
	f.importObject("report", "aaaa")
	return f, f.mountHost(0)
}

func TestSecondUnlockedSaveFromOneRevisionIsAConflictCopy(t *testing.T) {
	f, first := newReportFixture(t)
	second := f.mountHost(1)
	for _, h := range []*host{first, second} {
		h.runSource(`report = os.open("report", os.O_RDWR)`)
	}
	first.runSource(`os.pwrite(report, b"1", 0); os.close(report)`)
	second.runSource(`os.pwrite(report, b"2", 3); get_errno(os.close, report)`)
	f.waitForConflictCopy("aaa2")
	f.waitForObject("report", "1aaa")
}

func TestLockHoldersWritesToDisjointRangesMerge(t *testing.T) {
	f, first := newReportFixture(t)
	hosts := []*host{first, f.mountHost(1)}
	for index, h := range hosts {
		h.runSource(fmt.Sprintf(`
			report = os.open("report", os.O_RDWR)
			fcntl.lockf(report, fcntl.LOCK_EX, 2, %d)
			assert_equal(os.read(report, 4), b"aaaa")
			os.pwrite(report, b"%[1]d", %[1]d)`, 2*index))
	}
	for _, h := range hosts {
		h.runSource(`fcntl.lockf(report, fcntl.LOCK_UN)`)
	}
	for _, h := range hosts {
		h.runSource(`
			fcntl.lockf(report, fcntl.LOCK_SH)
			assert_equal(os.pread(report, 4, 0), b"0a2a")`)
	}
	f.waitForObject("report", "0a2a")
	require.Empty(t, f.listConflictCopies())
}

func TestRemovalDuringAnEditWinsAndKeepsTheEdit(t *testing.T) {
	for _, remover := range []string{"mount", "API"} {
		t.Run(remover, func(t *testing.T) {
			f, editor := newReportFixture(t)
			editor.runSource(`
				report = os.open("report", os.O_RDWR)
				os.write(report, b"bb")
				os.fsync(report)`)
			var err error
			if remover == "API" {
				_, err = f.bucket.DeleteObject(t.Context(), "report")
			} else {
				err = os.Remove(f.getPath("report"))
			}
			require.NoError(t, err)
			editor.runSource(`os.close(report)`)
			f.waitForConflictCopy("bbaa")
			editor.runSource(`assert_equal(get_errno(read_file, "report"), "ENOENT")`)
		})
	}
}

func TestPutWhileATemporaryFileIsWrittenKeepsTheName(t *testing.T) {
	f, writer := newReportFixture(t)
	writer.runSource(`
		temporary = os.open("temporary", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
		os.write(temporary, b"file")`)
	f.importObject("report", "object")
	writer.runSource(`
		os.close(temporary)
		os.rename("temporary", "report")`)
	f.waitForConflictCopy("file")
	f.waitForObject("report", "object")
}

func TestPutBetweenAReadAndARewriteBecomesAConflictCopy(t *testing.T) {
	f, writer := newReportFixture(t)
	writer.runSource(`content = read_file("report")`)
	f.importObject("report", "object")
	writer.runSource(`write_file("report", content + " changed")`)
	f.waitForConflictCopy("object")
	f.waitForObject("report", "aaaa changed")
}

func TestLockSurvivesAPutAndARename(t *testing.T) {
	f, holder := newReportFixture(t)
	holder.runSource(`
		report = os.open("report", os.O_RDWR)
		fcntl.flock(report, fcntl.LOCK_EX)`)
	f.importObject("report", "object")
	require.NoError(t, os.Mkdir(f.getPath("archive"), 0o777))
	require.NoError(t, os.Rename(f.getPath("report"), f.getPath("archive/report")))
	local := f.openFile("archive/report")
	require.ErrorIs(t, unix.Flock(int(local.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
	holder.runSource(`
		assert_equal(os.pread(report, 10, 0), b"aaaa")
		fcntl.flock(report, fcntl.LOCK_UN)`)
	require.NoError(t, unix.Flock(int(local.Fd()), unix.LOCK_EX|unix.LOCK_NB))
}

func TestCreatedNameIsExclusiveAtOnceAndHasNoObjectBeforeItsSave(t *testing.T) {
	f := newFixture(t)
	creator := f.mountHost(0)
	creator.runSource(`
		created = os.open("created", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
		os.write(created, b"first half")
		os.fsync(created)`)
	f.mountHost(1).runSource(`assert_equal(get_errno(os.open, "created", os.O_CREAT | os.O_EXCL), "EEXIST")`)
	creator.runSource(`
		os.write(created, b", second half")
		os.close(created)`)
	f.waitForObject("created", "first half, second half")
	versions, err := f.bucket.ListVersions(t.Context())
	require.NoError(t, err)
	require.Len(t, versions["created"], 1)
}

func TestUserMetadataStaysWithTheNameOfAReplacedFile(t *testing.T) {
	f := newFixture(t)
	_, err := f.bucket.PutWithMetadata(t.Context(), "report", []byte("aaaa"), map[string]string{"claim": "17"})
	require.NoError(t, err)
	f.waitUntil(func() error { return f.checkContent("report", "aaaa") })
	f.mountHost(0).runSource(`
		content = read_file("report")
		write_file("temporary", content + " changed")
		os.rename("temporary", "report")`)
	f.waitForObject("report", "aaaa changed")
	metadata, err := f.bucket.GetMetadata(t.Context(), "report")
	require.NoError(t, err)
	require.Equal(t, "17", metadata["claim"])
}

// This is why write-only opens share a view: no request shows O_APPEND.
func TestAppendersOfOneHostNeedNoLock(t *testing.T) {
	f, h := newReportFixture(t)
	h.runSource(`
		appenders = [os.open("report", os.O_WRONLY | os.O_APPEND | os.O_CREAT) for _ in range(2)]
		for index in range(10):
			os.write(appenders[index % 2], b"%d" % index)
		for descriptor in appenders:
			os.close(descriptor)`)
	f.requireContent("report", "aaaa0123456789")
	require.Empty(t, f.listConflictCopies())
}
