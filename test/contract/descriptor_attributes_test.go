package contract

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestAttributeChangeThroughLosingHandleLeavesTheWinner(t *testing.T) {
	// A copy that is made after the change gets no permission for others that the winner lacks.
	for name, variant := range map[string]struct{ save, copyMode string }{
		"saved": {"os.fsync(descriptor)", "744"}, "racing": {"os.fsync(descriptor)", "744"}, "unsaved": {"", "700"},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].RunScript("umask 077; printf base > doc")
			f.WaitForObject("doc", "base")
			script := f.StartSuspendedScript(e2e.FormatPython(fmt.Sprintf(`
descriptor = os.open("doc", os.O_WRONLY | os.O_TRUNC)
os.write(descriptor, b"public")
suspend()
%s
os.fchmod(descriptor, 0o744)
os.utime(descriptor, (1000, 1000))
assert os.fstat(descriptor).st_mode & 0o777 == 0o744
os.close(descriptor)`, variant.save)))
			f.PutObject("doc", "private")
			if name == "saved" {
				f.RunTool("sync", f.Directory)
			}
			require.NoError(t, script.FinishScript())
			f.WaitForTree(e2e.Tree{"doc": "private", "doc.conflict": "public"})
			require.Equal(t, "600", f.Hosts[1].RunScript("stat -c %a doc"))
			require.NotEqual(t, "1000", f.Hosts[1].RunScript("stat -c %Y doc"))
			require.Equal(t, variant.copyMode+" 1000", f.Hosts[1].RunScript("stat -c '%a %Y' doc.conflict*"))
		})
	}
}

func TestAttributeChangeAfterASaveLeavesAPutThatWasNotImported(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--export-delay=20s")
	f.Hosts[0].RunScript("umask 077; printf base > doc")
	f.RunTool("sync", f.Directory)
	script := f.StartSuspendedScript(e2e.FormatPython(`
descriptor = os.open("doc", os.O_WRONLY | os.O_TRUNC)
os.write(descriptor, b"public")
suspend()
os.fsync(descriptor)
os.fchmod(descriptor, 0o744)
assert os.fstat(descriptor).st_mode & 0o777 == 0o744
os.close(descriptor)`))
	f.WaitForQueuedEvents(0)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.PutObject("doc", "private")
	require.NoError(t, script.FinishScript())
	f.SetStoreFaults(control.Faults{})
	f.RunTool("sync", f.Directory)
	f.WaitForTree(e2e.Tree{"doc": "private", "doc.conflict": "public"})
	require.Equal(t, "600\n744", f.Hosts[0].RunScript("stat -c %a doc doc.conflict*"))
}

func TestChmodOfNeverSavedFileAppliesAtOnce(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
for name, interfere, expected in (("saved", lambda path: write_file(path, b"other"), 0o600),
        ("changed", lambda path: os.chmod(path, 0o400), 0o400)):
    descriptor = os.open(local + name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
    os.write(descriptor, b"content")
    os.fchmod(descriptor, 0o600)
    interfere(remote + name)
    os.close(descriptor)
    require_equal(stat.S_IMODE(os.stat(remote + name).st_mode), expected)`)
}
