package nfs

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacedOpenFileGetsNoHiddenName(t *testing.T) {
	f := newFixture(t)
	f.importObject("report", "old")
	h := f.mountHost(0)
	h.runSource(`
		reader = os.open("report", os.O_RDONLY)
		write_file("report.new", "new")
		os.rename("report.new", "report")
		write_file("scratch", "")
		writer = os.open("scratch", os.O_RDWR)
		os.rename("report", "scratch")
		os.rename("scratch", "report")
		write_file("referenced", "")
		reference = os.open("referenced", os.O_PATH)
		os.unlink("referenced")`)
	f.waitForObject("report", "new")
	entries, err := os.ReadDir(f.fusePath)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	h.runSource(`
		assert_equal((os.read(reader, 10), os.fstat(reader).st_size), (b"old", 3))
		os.write(writer, b"unlinked")
		os.fsync(writer)
		os.posix_fadvise(writer, 0, 0, os.POSIX_FADV_DONTNEED)
		assert_equal(os.pread(writer, 10, 0), b"unlinked")
		for descriptor in reader, writer, reference:
			os.close(descriptor)
		assert_equal((os.listdir(), read_file("report")), (["report"], "new"))

		# The name is that of a silly rename of another file.
		os.rename("report", ".nfs000000000000000000000001")
		assert_equal(read_file(".nfs000000000000000000000001"), "new")
		os.mkfifo("fifo")
		fifo = os.open("fifo", os.O_RDWR)
		os.unlink("fifo")
		os.fchmod(fifo, 0o600)
		os.close(fifo)`)
}

func TestGitCommitsAndClones(t *testing.T) {
	f := newFixture(t)
	f.mountHost(0).runSource(`
		run_shell("""
			git init --quiet --template= --initial-branch=main origin
			cd origin
			for number in 1 2; do
				echo $number >>file
				git add file
				git -c user.name=a -c user.email=a@example.com -c maintenance.auto=false commit --quiet -m $number
			done""")`)
	f.mountHost(1).runSource(`
		run_shell("git clone --quiet --template= origin clone")
		assert_equal(read_file("clone/file"), "1\n2\n")`)
	output, err := exec.Command("git", "-c", "safe.directory=*", "-C", f.getPath("clone"), "fsck", "--strict").
		CombinedOutput()
	require.NoError(t, err, "%s", output)
}
