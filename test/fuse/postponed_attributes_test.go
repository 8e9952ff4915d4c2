package fuse

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

const newFilePrelude = `
def create(name, mode=0o600):
    descriptor = os.open(local + name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
    os.write(descriptor, b"body")
    return descriptor

def describe(path):
    found = os.stat(path)
    return found.st_mode & 0o7777, found.st_uid, found.st_gid
`

// A busy machine can delay a call beyond the creator's priority, so one file with two commands proves the rule.
func TestExtractedFileTakesTwoCommandsAndKeepsItsAttributes(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 2})
	fileCount := 0
	f.WaitUntil(func() error {
		fileCount++
		counts := countRequests(f, func() error {
			_, err := f.TryPython(newFilePrelude + fmt.Sprintf("name = 'doc%d'", fileCount) + `
descriptor = create(name)
os.utime(descriptor, (1000, 2000))
os.fchown(descriptor, 1001, 1002)
os.fchmod(descriptor, 0o640)
require_equal(describe(descriptor), (0o640, 1001, 1002))
os.close(descriptor)
for side in (local, remote):
    require_equal(describe(side + name), (0o640, 1001, 1002))
    require_equal((os.stat(side + name).st_atime, os.stat(side + name).st_mtime), (1000, 2000))`)
			return err
		})
		if counts["commands"] != 2 {
			return fmt.Errorf("the file took %d commands, expected 2", counts["commands"])
		}
		return nil
	})
	f.WaitForObject("doc1", "body")
	require.Equal(t, "0100640", f.HeadObject("doc1").Metadata["file-permissions"])
}

func TestAttributesOfAnUnsavedFileKeepTheirOrder(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	for name, program := range map[string]string{
		"a narrower mode applies at once": `
descriptor = create("doc", 0o644)
os.fchmod(descriptor, 0o600)
require_equal(describe(remote + "doc")[0], 0o600)`,
		"a group that loses access does so at once": `
descriptor = create("doc", 0o640)
os.fchown(descriptor, -1, 1002)
require_equal(describe(remote + "doc")[2], 1002)`,
		"the same host sees a wider mode at once": `
descriptor = create("doc")
os.fchmod(descriptor, 0o644)
require_equal(describe(local + "doc")[0], 0o644)`,
		"another host sees a wider mode without a save": `
descriptor = create("doc")
os.fchmod(descriptor, 0o644)
while describe(remote + "doc")[0] != 0o644:
    time.sleep(0.02)`,
		"a later change of another host prevails": `
for mode in (0o600, 0o660):
    descriptor = create(oct(mode))
    os.fchmod(descriptor, 0o644)
    os.chmod(remote + oct(mode), mode)
    os.close(descriptor)
    require_equal(describe(local + oct(mode))[0], mode)`,
		"an earlier change of another host does not": `
descriptor = create("doc")
os.chmod(remote + "doc", 0o666)
os.fchmod(descriptor, 0o644)
os.close(descriptor)
require_equal(describe(remote + "doc")[0], 0o644)`,
		"a later change of the same descriptor prevails": `
descriptor = create("doc")
os.fchmod(descriptor, 0o644)
os.fchmod(descriptor, 0o600)
os.close(descriptor)
require_equal(describe(remote + "doc")[0], 0o600)`,
		"a write advances the time that was set": `
descriptor = create("doc")
os.utime(descriptor, (1000, 2000))
os.write(descriptor, b"more")
assert os.stat(local + "doc").st_mtime > 2000
os.close(descriptor)
assert os.stat(remote + "doc").st_mtime > 2000`,
	} {
		t.Run(name, func(t *testing.T) { e2e.UseSharedCluster(t).RunPython(newFilePrelude + program) })
	}
}

// A busy machine can delay a call beyond the creator's priority, so that nothing is postponed. Three files make up for
// it.
func TestChangeToThePresentModeSupersedesThatOfAPausedCreator(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 2})
	f.RunPython(newFilePrelude + fmt.Sprintf("creator = %d", f.Cluster.Hosts[0].PID()) + `
import signal
for name in ("first", "second", "third"):
    descriptor = create(name)
    os.fchmod(descriptor, 0o644)
    os.kill(creator, signal.SIGSTOP)
    try:
        os.chmod(remote + name, 0o600)
    finally:
        os.kill(creator, signal.SIGCONT)
    os.close(descriptor)
    require_equal(describe(remote + name)[0], 0o600)`)
}
