package contract

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestDescriptorReadsWhatItsProcessHasRewrittenByName(t *testing.T) {
	const rewrite = `write_file(path, b"output")`
	for name, variant := range map[string]struct{ prepare, flags, truncate, expected string }{
		"new file":          {``, "os.O_CREAT | os.O_EXCL", rewrite, "output"},
		"edit":              {`write_file(path, b"saved content")`, "0", rewrite, "output"},
		"rewrite":           {`write_file(path, b"saved content")`, "os.O_TRUNC", rewrite, "output"},
		"another thread":    {``, "os.O_CREAT", `run_threads(lambda: ` + rewrite + `)`, "output"},
		"only a truncation": {``, "os.O_CREAT", `write_file(path, b"")`, ""},
		"truncate by path":  {`write_file(path, b"saved content")`, "0", `os.truncate(path, 0)`, ""},
		"ftruncate": {
			``, "os.O_CREAT",
			`other = os.open(path, os.O_WRONLY); os.ftruncate(other, 0); os.write(other, b"output"); os.close(other)`,
			"output",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
path = local + "tmp"
` + variant.prepare + `
first = os.open(path, os.O_RDWR | ` + variant.flags + `)
os.write(first, b"the input")
` + variant.truncate + `
require_equal(os.pread(first, 99, 0), b"` + variant.expected + `")
os.close(first)`)
			f.WaitForTree(e2e.Tree{"tmp": variant.expected})
		})
	}
}

func TestHandleThatWritesAfterItsBytesWereTruncatedAwayIsNotMixed(t *testing.T) {
	const finishWrite = `os.write(first, b"AA"); os.close(first)`
	separated := e2e.Tree{"doc": "BBBBBB", "doc.conflict": "AAAA"}
	for name, variant := range map[string]struct {
		flags, calls string
		expected     e2e.Tree
	}{
		"rewrite":       {"os.O_TRUNC", finishWrite, separated},
		"after a read":  {"os.O_TRUNC", `os.pread(first, 9, 0); ` + finishWrite, separated},
		"edit in place": {"0", `os.write(first, b"AA"); require_eio(lambda: os.close(first))`, separated},
		"emptied again": {"0", `os.ftruncate(first, 0); os.pwrite(first, b"C", 0); os.close(first)`, e2e.Tree{"doc": "C"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
write_file(local + "doc", b"....")
first = os.open(local + "doc", os.O_RDWR | ` + variant.flags + `)
os.write(first, b"AA")
write_file(local + "doc", b"BBBBBB")
` + variant.calls)
			f.WaitForTree(variant.expected)
		})
	}
}

func TestUnsavedBytesThatTheirProcessHasNotTruncatedAwayAreKept(t *testing.T) {
	const saveOther = `os.write(other, b"n"); os.close(other)`
	for name, calls := range map[string]string{
		"truncation by a child": `join_processes([start_process(write_file, path, b"n")])`,
		"partial truncation":    `other = os.open(path, os.O_WRONLY); os.ftruncate(other, 1); ` + saveOther,
		"written after it": `other = os.open(path, os.O_WRONLY | os.O_TRUNC); os.pwrite(first, b"A", 1); ` +
			saveOther,
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
path = local + "doc"
write_file(path, b"....")
first = os.open(path, os.O_RDWR)
os.write(first, b"AA")
` + calls + `
require_equal(os.pread(first, 9, 0), b"AA..")
require_eio(lambda: os.close(first))`)
			f.WaitForTree(e2e.Tree{"doc": "n", "doc.conflict": "AA.."})
		})
	}
}

func TestExtensionDoesNotRepeatATruncationOverALaterWrite(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct{ calls, expected string }{
		"extension":       {`os.pwrite(writer, b"J", 1); os.ftruncate(truncator, 2)`, "_J"},
		"fallocate":       {`os.pwrite(writer, b"J", 1); os.posix_fallocate(truncator, 0, 10)`, "_J________"},
		"short fallocate": {`os.pwrite(writer, b"JJJ", 1); os.posix_fallocate(truncator, 0, 2)`, "_JJJ"},
		"two extensions":  {`os.ftruncate(truncator, 1); os.pwrite(writer, b"JJ", 1); os.ftruncate(truncator, 4)`, "_JJ_"},
		"size in the write": {
			`os.pwrite(writer, b"JJJ", 1); os.ftruncate(truncator, 3); os.ftruncate(truncator, 5)`, "_JJ__",
		},
		"second truncation": {`os.pwrite(writer, b"J", 1); os.ftruncate(truncator, 0); os.ftruncate(truncator, 2)`, "__"},
		"save of another host": {
			`write_file(remote + "doc", b"DDD"); os.close(writer); writer = os.open(local + "doc", os.O_RDWR)
os.pwrite(writer, b"J", 1); os.ftruncate(truncator, 5)`, "DJD__"},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, variant.expected, e2e.UseSharedCluster(t).RunPython(`
write_file(local + "doc", b"OOOOOOOO")
writer, truncator = os.open(local + "doc", os.O_RDWR), os.open(local + "doc", os.O_WRONLY | os.O_TRUNC)
`+variant.calls+`
os.close(writer)
os.close(truncator)
print(*(read_file(local + name).replace(b"\0", b"_").decode() for name in os.listdir(local)))`))
		})
	}
}
