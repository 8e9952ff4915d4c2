package contract

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRenameDoesNotSaveFileThatHasLostTheSourceName(t *testing.T) {
	require.NoError(t, e2e.UseSharedCluster(t).FindViolation("old", `
write_file(local + "doc", b"old")
writer, reader = (os.open(local + "doc", os.O_RDWR) for _ in range(2))
os.write(writer, b"n")
write_file(local + "other", b"")
os.rename(local + "other", local + "doc")
os.rename(local + "doc", local + "other")
print(os.pread(reader, 3, 0).decode())`))
}
