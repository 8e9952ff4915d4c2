package contract

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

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
