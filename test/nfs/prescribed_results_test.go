package nfs

import (
	"testing"
)

// A local disk gives these scripts other results, which would be a mix for programs with the same requests.

func TestRewriteKeepsTheNameBesideAnAppenderThatOpensLater(t *testing.T) {
	f := newFixture(t)
	f.writeFile("out", "yesterday\n")
	f.mountHost(0).runSource(`run_shell("sh -c 'echo header; echo record >&2' >out 2>>out")`)
	f.requireContent("out", "header\n")
	f.waitForConflictCopy("yesterday\nrecord\n")
}

func TestReaderSeesTheAppendsOfItsProcessOnceTheyAreFlushed(t *testing.T) {
	_, h := newLogFixture(t)
	h.runSource(`
		os.write(log, b"b,")
		reader = os.open("log", os.O_RDONLY)
		assert os.pread(reader, 100, 0) in (b"old,a,", b"old,a,b,")
		os.fsync(log)
		assert_equal(read_file("log"), "old,a,b,")`)
}
