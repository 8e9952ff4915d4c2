package test

import (
	"fmt"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// An open through /proc, like one through a bind-mounted file, has no lookup that could give it its own kernel inode.
func TestKnownMappingsOfTwoRevisionsShareOnePageCache(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("doc", "older")
	output := f.hosts[0].runScript(fmt.Sprintf(`python3 -c '
import mmap, os, pathlib, sys
older = os.open("doc", os.O_RDONLY)
older_mapping = mmap.mmap(older, 0, access=mmap.ACCESS_COPY)
assert older_mapping[:] == b"older"
pathlib.Path(sys.argv[1]).write_bytes(b"newer")
newer_mapping = mmap.mmap(os.open(f"/proc/self/fd/{older}", os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
print(newer_mapping[:].decode(), older_mapping[:].decode())' %q`, f.hosts[1].directory+"/doc"))
	devclustertest.ExpectViolation(t, "K19", compareContent("newer older", []byte(output)))
}
