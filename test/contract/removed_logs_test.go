package contract

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestReaderGetsTheLastAppendOfALogThatItsOwnHostHasRemoved(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, removal := range []string{"rm log", "echo other > other; mv other log"} {
		f.Hosts[1].MustWriteFile("log", "first\n")
		reader := f.Hosts[0].OpenFile("log", os.O_RDONLY)
		e2e.RequireHandleContent(t, reader, "first\n")
		f.Hosts[1].RunScript("echo last >> log")
		f.Hosts[0].RunScript(removal)
		waitForAppends(f, reader, "first\nlast\n")
		require.NoError(t, reader.Close())
	}
}

func TestKnownBugReaderMissesTheOnlySaveOfARemovedFile(t *testing.T) {
	devclustertest.ExpectViolation(t, "appends before a removal", e2e.UseSharedCluster(t).FindViolation("line", `
writer = os.open(remote + "log", os.O_WRONLY | os.O_CREAT)
reader = os.open(local + "log", os.O_RDONLY)
os.write(writer, b"line")
os.close(writer)
os.unlink(remote + "log")
while os.fstat(reader).st_nlink > 0:
    time.sleep(0.01)
print(os.read(reader, 10).decode())`))
}
