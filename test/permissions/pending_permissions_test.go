package permissions

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// truncationPrelude leaves descriptor with an unsaved truncation of doc, which only root may read.
const truncationPrelude = userPrelude + `
import subprocess

def describe_file():
    attributes = os.stat(remote + "doc")
    return attributes.st_uid, attributes.st_gid, stat.S_IMODE(attributes.st_mode), read_file(remote + "doc")

write_file(local + "doc", b"secret")
os.chmod(local + "doc", 0o640)
descriptor = os.open(local + "doc", os.O_WRONLY | os.O_TRUNC)
`

func TestWiderPermissionsWaitForTheSaveOfATruncation(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	for name, variant := range map[string]struct{ change, expected string }{
		"fchown":         {`os.fchown(descriptor, 1001, 1001)`, `1001, 1001, 0o640`},
		"fchmod":         {`os.fchmod(descriptor, 0o644)`, `0, 0, 0o644`},
		"chown by name":  {`os.chown(local + "doc", 1001, -1)`, `1001, 0, 0o640`},
		"chgrp by child": {`subprocess.check_call(["chgrp", "1001", local + "doc"])`, `0, 1001, 0o640`},
		"setuid":         {`os.fchown(descriptor, 1001, 1001); os.fchmod(descriptor, 0o4755)`, `1001, 1001, 0o4755`},
		"chown of setuid": {
			`os.fchmod(descriptor, 0o4755); os.fchown(descriptor, 1001, 1001)`, `1001, 1001, 0o755`},
		"hard link": {
			`os.link(remote + "doc", remote + "link"); os.chown(local + "link", 1001, -1)`, `1001, 0, 0o640`},
		"later chmod of another host": {
			`os.fchown(descriptor, 1002, 0); os.fchmod(descriptor, 0o644); os.chmod(remote + "doc", 0o640)`,
			`1002, 0, 0o640`},
		"later chown of another host": {
			`os.fchmod(descriptor, 0o4755); os.chown(remote + "doc", 1002, 0)`, `1002, 0, 0o755`},
		"chmod of another host": {`os.chmod(remote + "doc", 0o644)`, `0, 0, 0o644`},
		"symbolic modes": {
			`subprocess.check_call(["chmod", "g+w", local + "doc"]); subprocess.check_call(["chmod", "o+r", remote + "doc"])`,
			`0, 0, 0o664`},
	} {
		t.Run(name, func(t *testing.T) {
			e2e.UseSharedCluster(t).RunPython(truncationPrelude + variant.change + `
require_equal(call_as_user(lambda: read_file("doc")), errno.EACCES)
require_equal(call_as_user(lambda: read_file(os.path.relpath(remote + "doc", local))), errno.EACCES)
require_equal(describe_file(), (` + variant.expected + `, b"secret"))
os.write(descriptor, b"public")
os.close(descriptor)
require_equal(describe_file(), (` + variant.expected + `, b"public"))`)
		})
	}
}

func TestWiderPermissionsWaitForTheSaveOfAnOverwrite(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	const overwrite, chown = `os.pwrite(descriptor, b"public", 2); `, `os.fchown(descriptor, 1001, 0)`
	for name, variant := range map[string]struct{ steps, expected string }{
		"fchown":        {overwrite + chown, `1001, 0, 0o640, b"a public"`},
		"chmod by name": {overwrite + `os.chmod(local + "doc", 0o644)`, `0, 0, 0o644, b"a public"`},
		"second descriptor": {
			overwrite + `os.fchown(os.open(local + "doc", os.O_RDONLY), 1001, 0)`, `1001, 0, 0o640, b"a public"`},
		"mapping": {
			`mapping = mmap.mmap(descriptor, 8); mapping[2:] = b"public"; ` + chown, `1001, 0, 0o640, b"a public"`},
		"merge with an earlier save": {
			`fcntl.lockf(descriptor, fcntl.LOCK_EX, 6, 2); ` + overwrite + chown + `
other = os.open(remote + "doc", os.O_RDWR)
fcntl.lockf(other, fcntl.LOCK_EX, 1, 0)
os.write(other, b"A")
os.close(other)`, `1001, 0, 0o640, b"A public"`},
	} {
		t.Run(name, func(t *testing.T) {
			e2e.UseSharedCluster(t).RunPython(userPrelude + `
write_file(local + "doc", b"a secret")
os.chmod(local + "doc", 0o640)
descriptor = os.open(local + "doc", os.O_RDWR)
` + variant.steps + `
require_equal(call_as_user(lambda: read_file(os.path.relpath(remote + "doc", local))), errno.EACCES)
os.fsync(descriptor)
attributes = os.stat(remote + "doc")
require_equal((attributes.st_uid, attributes.st_gid, stat.S_IMODE(attributes.st_mode), read_file(remote + "doc")),
              (` + variant.expected + `))`)
		})
	}
}

func TestNarrowerModeAppliesBeforeTheSaveOfATruncation(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(truncationPrelude + `
os.fchmod(descriptor, 0o604)
require_equal([describe_file(), stat.S_IMODE(os.fstat(descriptor).st_mode)], [(0, 0, 0o604, b"secret"), 0o604])
require_equal(call_as_user(lambda: read_file("doc")), errno.EACCES)
write_file(local + "doc", b"public")
require_equal(describe_file(), (0, 0, 0o604, b"public"))`)
}

func TestWaitingPermissionsApplyWhicheverSaveWins(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(truncationPrelude + `
os.fchown(descriptor, 1001, 1001)
os.write(descriptor, b"loser")
write_file(remote + "doc", b"winner")
require_equal([describe_file(), call_as_user(lambda: read_file("doc"))], [(1001, 1001, 0o640, b"winner"), 0])
os.close(descriptor)
require_equal(describe_file(), (1001, 1001, 0o640, b"winner"))`)
}

func TestWaitingPermissionsApplyAfterAPutUnlessItStatesOthers(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	f.SaveVersion("doc", "secret", 0, "600")
	f.WaitForOutput(f.Hosts[0], "cat doc", "secret")
	writer := f.StartSuspendedScript(`exec 3> doc; chown 1001:1001 doc; suspend`)
	f.PutObjectWithUserMetadata("doc", "object", map[string]string{"file-group": "1002"})
	f.RunTool("sync", f.Directory)
	require.NoError(t, writer.FinishScript())
	f.RunTool("sync", f.Directory)
	require.Equal(t, "1001:1002 600", f.Hosts[1].RunScript("stat -c '%u:%g %a' doc"))
	require.Equal(t, "1001", f.HeadObject("doc").Metadata["file-owner"])
}

func TestFormerOwnerLosesAccessWhileAChownWaits(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(userPrelude + `
write_file(local + "doc", b"secret")
os.chown(local + "doc", 1001, 0)
os.chmod(local + "doc", 0o600)
descriptor = os.open(remote + "doc", os.O_WRONLY | os.O_TRUNC)
os.chown(local + "doc", 1002, 0)
require_equal(call_as_user(lambda: read_file("doc")), errno.EACCES)
require_equal(call_as_user(lambda: os.chmod("doc", 0o666)), errno.EPERM)`)
}

func TestChmodOfAnUnrelatedProcessWaitsForTheSaveOfATruncation(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("umask 077; printf secret > doc")
	writer := f.StartSuspendedScript(`exec 3> doc; suspend; printf public >&3`)
	f.RunPython(userPrelude + `
os.chmod(local + "doc", 0o644)
require_equal(call_as_user(lambda: read_file("doc")), errno.EACCES)`)
	require.NoError(t, writer.FinishScript())
	f.RunPython(userPrelude + `require_equal(call_as_user(lambda: read_file("doc")), 0)`)
}

func TestEndOfALeasePublishesADurableTruncationWithItsNewOwner(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[0].RunScript("umask 077; printf secret > doc")
	f.StartSuspendedScript(`exec 3> doc 4>&3; exec 4>&-; chown 1001 doc; suspend`)
	f.WaitForOutput(f.Hosts[1], "stat -c %u:%s doc", "1001:6")
	f.Cluster.Hosts[0].Kill()
	f.WaitForOutput(f.Hosts[1], "stat -c %u:%s doc", "1001:0")
}

func TestNewOwnerOfATruncatedFileGetsNoVersionOfTheOldContent(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	for name, script := range map[string]string{
		"redirection": `exec 3> doc; chown 1001 doc; suspend; printf public >&3`,
		"copy":        `printf public > source; chown 1001 source; cp -p source doc; suspend`,
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.SaveVersion("doc", "secret", 0, "600")
			f.WaitForOutput(f.Hosts[0], "cat doc", "secret")
			writer := f.StartSuspendedScript(script)
			f.RunTool("sync", f.Directory)
			require.NoError(t, writer.FinishScript())
			f.RunTool("sync", f.Directory)
			require.Equal(t, "1001", strings.TrimSpace(f.Hosts[1].RunScript("stat -c %u doc")))
			require.Equal(t, []string{"public"}, f.Hosts[0].ListHistory(1001, "doc"))
		})
	}
}

func TestChownOfAnotherProgramAppliesOnceABareTruncationIsKilled(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	f.RunPython(userPrelude + `
import subprocess, sys
write_file(local + "doc", b"secret")
os.chmod(local + "doc", 0o600)
program = "import os, sys; os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC); print(flush=True); sys.stdin.read()"
writer = subprocess.Popen([sys.executable, "-c", program, local + "doc"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
writer.stdout.readline()
os.chown(local + "doc", 1001, 1001)
writer.kill()
writer.wait()`)
	f.WaitUntil(func() error { // The mount withdraws the truncation after the writer's exit.
		_, err := f.TryTool("sync", f.Directory)
		return err
	})
	require.Equal(t, "1001", f.HeadObject("doc").Metadata["file-owner"])
}

func TestWideningDoesNotWaitForAnUnmountedHost(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: []string{"--lease=5m"}})
	f.Hosts[1].RunScript("umask 077; printf secret > doc")
	f.Hosts[0].RunScript("exec 3<> doc")
	f.Cluster.Hosts[0].Stop()
	f.Hosts[1].RunScript("chmod 640 doc")
}
