package nfs

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const loggerScript = "exec 3>>f; echo a >&3; "

// scriptsByName start with the file f, and end with all their descriptors closed.
var scriptsByName = map[string]string{
	"rotation":                 loggerScript + ": >f; echo b >&3; cat f; : >f; echo c >&3; echo d >>f; echo e >&3",
	"rotation of an idle log":  "exec 3>>f; : >f; echo b >&3; cat f",
	"rotation after a read":    "cat f; exec 3>>f; echo header >f; echo b >&3; echo c >&3; cat f",
	"rotation with a header":   loggerScript + "echo header >f; echo b >&3; cat f",
	"rotation by cp":           loggerScript + "cp f g; cp /dev/null f; echo b >&3; cat f g",
	"rotation by truncate":     loggerScript + "truncate -s 0 f; cat f; echo b >&3; cat f",
	"truncate of an idle log":  "exec 3>>f; truncate -s 0 f; echo b >&3; cat f",
	"two truncates, idle log":  "exec 3>>f; truncate -s 2 f; truncate -s 0 f; touch -m f; echo b >&3; cat f",
	"truncate of a new log":    "rm f; " + loggerScript + "truncate -s 0 f; echo b >&3; cat f",
	"cp under flock":           "flock f sh -c 'echo new >g; cp g f; sync f; cat f; echo x >>f; sed -i s/new/NEW/ f'",
	"dd under flock":           "flock f sh -c 'printf X | dd of=f conv=notrunc status=none; cat f; echo y >>f; cat f'",
	"truncate under flock":     "flock f sh -c 'truncate -s 2 f; cat f; echo y >>f; cat f'",
	"append beside the holder": "exec 9>>f; flock 9; echo x >>f; echo y >&9; cat f",
	"two appending redirects":  "sh -c 'echo a; echo b >&2; echo c' >>f 2>>f",
	"append to /dev/stderr":    "(echo one; echo two >>/dev/stderr; echo three | tee -a /dev/stderr) >>f 2>&1",
	"/dev/fd without a name":   "exec 3<f; rm f; cat /dev/fd/3",
	"/dev/fd for writing":      "exec 3<>f; cat /dev/fd/3",
}

func TestScriptGetsTheResultOfALocalDisk(t *testing.T) {
	names := slices.Sorted(maps.Keys(scriptsByName))
	for index, group := range slices.Collect(slices.Chunk(names, 5)) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			f := newFixture(t)
			h := f.mountHost(index % len(f.cluster.Gateways))
			h.runSource(`
		def run_script(directory, script):
			os.makedirs(directory)
			write_file(directory + "/f", "old\n")
			output = run_shell(f"cd {directory}; {script}")
			return output, {name: read_file(f"{directory}/{name}") for name in os.listdir(directory)}`)
			for number, name := range group {
				h.runSource(fmt.Sprintf(`
		name, script = %q, %q
		assert_equal((name, run_script("%d", script)), (name, run_script("/tmp/%s/%[3]d", script)))`,
					name, scriptsByName[name], number, f.name))
			}
		})
	}
}

// defineOpens gives a process the opens of the shell's >> and >, and a synced write.
const defineOpens = `
		def open_log(name): return os.open(name, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
		def open_rewrite(name): return os.open(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
		def write_synced(descriptor, data): os.write(descriptor, data); os.fsync(descriptor)`

// newLogFixture has the file log with "old,a,", whose last record the descriptor log of the host has appended.
func newLogFixture(t *testing.T) (*fixture, *host) {
	f := newFixture(t)
	f.writeFile("log", "old,")
	h := f.mountHost(0)
	h.runSource(defineOpens + `
		log = open_log("log")
		write_synced(log, b"a,")`)
	return f, h
}

func TestAppendFollowsEachKindOfTruncation(t *testing.T) {
	f, h := newLogFixture(t)
	for index, truncation := range []string{
		`os.truncate("log", 0)`,
		`other = os.open("log", os.O_WRONLY | os.O_CREAT); os.ftruncate(other, 0); os.close(other)`,
		`other = os.open("log", os.O_RDWR); os.ftruncate(other, 0); os.close(other)`,
		`os.close(os.open("log", os.O_WRONLY | os.O_TRUNC))`,
		`os.close(open_rewrite("log"))`,
	} {
		h.runSource(truncation)
		f.requireContent("log", "")
		h.runSource(fmt.Sprintf(`write_synced(log, b"%d,")`, index))
		f.requireContent("log", fmt.Sprintf("%d,", index))
	}
	require.Empty(t, f.listConflictCopies())
}

func TestAppendFollowsTheTruncationOfAnotherHost(t *testing.T) {
	f, h := newLogFixture(t)
	require.NoError(t, os.Truncate(f.getPath("log"), 0))
	h.runSource(`write_synced(log, b"b" * 5000); write_synced(log, b","); write_synced(log, b"c,")`)
	h.runSource(`assert_equal(read_file("log"), "b" * 5000 + ",c,")`)
	require.Empty(t, f.listConflictCopies())
}

func TestReaderDoesNotMoveTheEndOfAnAppender(t *testing.T) {
	f, h := newLogFixture(t)
	h.runSource(`
		other = os.open("log", os.O_RDWR | os.O_TRUNC | os.O_CREAT)
		os.close(other)
		write_synced(log, b"b,")
		second = open_log("log")
		for descriptor, record in (second, b"c,"), (log, b"d,"), (second, b"e,"):
			read_file("log")
			write_synced(descriptor, record)`)
	f.requireContent("log", "b,c,d,e,")
}

func TestAppendWaitsForTheCloseOfABareTruncation(t *testing.T) {
	f, h := newLogFixture(t)
	h.runSource(`truncator = open_rewrite("log"); write_synced(log, b"b,")`)
	f.requireContent("log", "old,a,")
	h.runSource(`os.close(truncator)`)
	f.requireContent("log", "b,")
	require.Empty(t, f.listConflictCopies())
}

func TestRewriteKeepsTheNameBesideAnAppend(t *testing.T) {
	f, h := newLogFixture(t)
	h.runSource(`
		job = open_rewrite("log")
		write_synced(job, b"half")
		write_synced(log, b"b,")`)
	f.requireContent("log", "old,a,")
	h.runSource(`os.write(job, b" and rest"); os.close(job)`)
	f.requireContent("log", "half and rest")
	f.waitForConflictCopy("old,a,b,")
}

func TestEditDoesNotRestoreWhatItsHostHasTruncated(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "secret")
	f.mountHost(1).runSource(defineOpens + `
		editor = os.open("report", os.O_RDWR)
		os.close(open_rewrite("report"))
		assert_equal(get_errno(write_synced, editor, b"S"), "EIO")
		get_errno(os.close, editor)`)
	f.waitForConflictCopy("Secret")
	f.requireContent("report", "")
}

func TestAppendersOfARotatedLogSurviveTakeovers(t *testing.T) {
	f, h := newLogFixture(t)
	h.runSource(`os.close(open_rewrite("log")); second = open_log("log")`)
	var expected string
	for round := 1; round <= 3; round++ {
		h.runSource(fmt.Sprintf(`write_synced(log, b"a%d,"); write_synced(second, b"b%[1]d,")`, round))
		expected += fmt.Sprintf("a%d,b%[1]d,c%[1]d,", round)
		h.DropRepliesAfter(fmt.Appendf(nil, "c%d,", round))
		await := h.startSource(fmt.Sprintf(`write_synced(log, b"c%d,")`, round))
		f.waitUntil(func() error { return f.checkContent("log", expected) })
		h.SetTarget(f.cluster.Info.NFSAddresses[round%len(f.cluster.Gateways)])
		await()
		f.requireContent("log", expected)
	}
	require.Empty(t, f.listConflictCopies())
}

func TestWriteOnlyOpensWithoutCreateDoNotMix(t *testing.T) {
	for name, test := range map[string]struct{ content, flags, expectedCopy string }{
		"in place":         {"old", "0", "bbbb"},
		"cp":               {"old", "os.O_TRUNC", "bbbb"},
		"cp of empty file": {"", "os.O_TRUNC", "bbbb"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeFile("report", test.content)
			h := f.mountHost(2)
			h.runSource(defineOpens + fmt.Sprintf(`
		first, second = (os.open("report", os.O_WRONLY | %s) for _ in range(2))
		write_synced(first, b"aaaaaaaa")
		os.write(second, b"bbbb")`, test.flags))
			f.requireContent("report", test.content)
			h.runSource(`os.close(first); get_errno(os.close, second)`)
			f.waitForConflictCopy(test.expectedCopy)
			f.requireContent("report", "aaaaaaaa")
		})
	}
}

// Their OPENs equal those of two appenders, so they share the host's cache.
func TestOverwritesOfTwoOpensWithCreateFailInsteadOfMixing(t *testing.T) {
	f := newFixture(t)
	h := f.mountHost(0)
	for name, preparation := range map[string]string{"written": "pass", "truncated": "os.ftruncate(descriptor, 0)"} {
		f.writeFile(name, "old")
		h.runSource(fmt.Sprintf(`
		descriptors = [os.open(%q, os.O_WRONLY | os.O_CREAT) for _ in range(2)]
		for descriptor in descriptors:
			%s
		for descriptor, data in zip(descriptors, (b"aaaaaaaa", b"bbbb")):
			os.write(descriptor, data)
		assert_equal([get_errno(os.close, descriptor) for descriptor in descriptors], ["EIO", "EIO"])`, name, preparation))
		f.requireContent(name, "old")
	}
	require.Len(t, f.listConflictCopies(), 2)
}

func TestOverwriteOfASecondUserDoesNotMixWithTheFirst(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "old")
	first := f.mountHost(1)
	second := first.startProcess()
	for index, writer := range []*process{first.process, second} {
		writer.runSource(fmt.Sprintf(`set_user(%d); report = os.open("report", os.O_WRONLY | os.O_CREAT)`, 1000+index))
	}
	first.runSource(`os.write(report, b"aaaaaaaa"); os.close(report)`)
	second.runSource(`os.write(report, b"bbbb"); assert_equal(get_errno(os.close, report), "EIO")`)
	f.requireContent("report", "aaaaaaaa")
}

func TestTouchDoesNotCountAsASecondWriter(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "old")
	f.mountHost(0).runSource(`
		report = os.open("report", os.O_WRONLY | os.O_CREAT)
		run_shell("touch report")
		os.write(report, b"new")
		os.close(report)`)
	f.requireContent("report", "new")
}

func TestAppendsToARenamedEmptyFileArePublished(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "old")
	f.mountHost(1).runSource(defineOpens + `
		log = os.open("temporary", os.O_RDWR | os.O_CREAT | os.O_EXCL)
		os.rename("temporary", "log")
		write_synced(log, b"a,")
		write_file("log", "b,", "a")
		write_synced(log, b"c,")`)
	f.requireContent("log", "a,b,c,")
	require.Empty(t, f.listConflictCopies())
}

func TestCloseOfAReaderDoesNotPublishANewFile(t *testing.T) {
	f := newFixture(t)
	h := f.mountHost(2)
	h.runSource(defineOpens + `
		report = open_rewrite("report")
		write_synced(report, b"half")
		assert_equal(read_file("report"), "half")`)
	f.requireContent("report", "")
	h.runSource(`os.close(report)`)
	f.requireContent("report", "half")
}

func TestChangeByNameReachesTheWriterOfItsHost(t *testing.T) {
	f := newFixture(t)
	f.writeFile("cut", "old content")
	f.writeFile("dated", "old content")
	f.mountHost(0).runSource(defineOpens + `
		changes = {"cut": lambda: os.truncate("cut", 2), "dated": lambda: os.utime("dated", (1000, 1000))}
		for name, change in changes.items():
			os.open(name, os.O_RDONLY)
			descriptor = open_rewrite(name)
			os.write(descriptor, b"abcdef")
			change()
			os.close(descriptor)`)
	f.requireContent("cut", "ab")
	f.requireModifyTime("dated", 1000)
}

func (f *fixture) requireModifyTime(name string, expectedSeconds int64) {
	f.Helper()
	info, err := os.Stat(f.getPath(name))
	require.NoError(f, err)
	require.Equal(f, expectedSeconds, info.ModTime().Unix())
}

func TestBindMountedFileOpensAfterASave(t *testing.T) {
	f := newFixture(t)
	f.writeFile("settings", "first")
	h := f.mountHost(1)
	h.runSource(fmt.Sprintf(`
		path = "/tmp/%s-settings"
		run_shell(f"touch {path}; /busybox/mount --bind settings {path}")
		write_file(path, "second")
		assert_equal(read_file(path), "second")`, f.name))
	f.requireContent("settings", "second")
	f.writeFile("settings", "third")
	h.runSource(`assert_equal(read_file(path), "third")`)
}
