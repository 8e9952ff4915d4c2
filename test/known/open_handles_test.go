package known

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// An open through /proc has no lookup that could give it its own kernel inode, and a later mmap sends no request.
func TestKnownMappingsOfTwoRevisionsShareOnePageCache(t *testing.T) {
	devclustertest.ExpectViolation(t, "K19", e2e.UseSharedCluster(t).FindViolation("newer older", `
write_file(local + "doc", b"older")
older = os.open(local + "doc", os.O_RDONLY)
write_file(remote + "doc", b"newer")
newer = os.open(f"/proc/self/fd/{older}", os.O_RDONLY)
mappings = [mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY) for descriptor in (newer, older)]
print(*(mapping[:].decode() for mapping in mappings))`))
}
