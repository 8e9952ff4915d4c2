package permissions

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// userPrelude defines call_as_user, which returns the errno of a call by uid 1001, or 0. Its paths start at local.
const userPrelude = `
def call_as_user(function, groups=()):
    process_id = os.fork()
    if process_id == 0:
        os.chdir(local)
        os.setgroups(groups)
        os.setgid(1001)
        os.setuid(1001)
        try:
            function()
            os._exit(0)
        except OSError as error:
            os._exit(error.errno)
    return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
`

func TestFormerOwnerCannotChangeAFileThroughADescriptor(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(userPrelude + `
write_file(remote + "file", b"content")
os.mkdir(remote + "directory")
for name in ("file", "directory"):
    os.chown(remote + name, 1001, 1001)
    descriptor = os.open(local + name, os.O_RDONLY)
    require_equal(call_as_user(lambda: os.fchmod(descriptor, 0o700)), 0)
    os.chown(remote + name, 0, 0)
    require_equal(call_as_user(lambda: os.fchmod(descriptor, 0o777)), errno.EPERM)
    require_equal(call_as_user(lambda: os.fchown(descriptor, 1001, 1001)), errno.EPERM)
    require_equal(call_as_user(lambda: os.utime(descriptor, (1, 1))), errno.EPERM)
    attributes = os.stat(remote + name)
    require_equal((attributes.st_uid, stat.S_IMODE(attributes.st_mode)), (0, 0o700))`)
}

func TestTouchThroughADescriptorNeedsTheCurrentPermissions(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(userPrelude + `
for owner, mode, expected in ((0, 0o600, errno.EACCES), (0, 0o666, 0), (1001, 0o400, 0)):
    name = f"{owner}-{mode}"
    write_file(remote + name, b"content")
    os.chown(remote + name, 1001, 1001)
    descriptor = os.open(local + name, os.O_RDONLY)
    os.chown(remote + name, owner, owner)
    os.chmod(remote + name, mode)
    require_equal(call_as_user(lambda: os.utime(descriptor)), expected)`)
}

func TestKnownBugNewOwnerCannotChangeAFileThroughAnOlderDescriptor(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	devclustertest.ExpectRepeatedViolation(t, "apps/12", func() error {
		return f.FindViolation("0", userPrelude+`
write_file(remote + "file", b"content")
os.chown(remote + "file", 0, 0)
descriptor = os.open(local + "file", os.O_RDONLY)
os.chown(remote + "file", 1001, 1001)
print(call_as_user(lambda: os.fchmod(descriptor, 0o600)))`)
	})
}

func TestCapabilitiesReplaceOwnership(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).Hosts[0].RunScript(`chmod 777 .
		setpriv --reuid 1001 --regid 1001 --clear-groups --inh-caps +chown,+fowner,+dac_override \
			--ambient-caps +chown,+fowner,+dac_override \
			sh -ec 'echo content > file; chown 1002:1002 file; chmod 600 file; chown 1003 file; echo more >> file'
		test "$(stat -c %u:%a file)" = 1003:600`)
}

func TestOpenWithoutLookupChecksTheNewestMode(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(userPrelude + `
write_file(remote + "document", b"public")
os.chmod(remote + "document", 0o666)
descriptor = os.open(local + "document", os.O_RDONLY)
os.chown(remote + "document", 0, 5000)
os.chmod(remote + "document", 0o660)
write_file(remote + "document", b"private content")
for delay in (0, 1.1):  # The kernel first has cached attributes, and then discards the new ones.
    time.sleep(delay)
    for flags in (os.O_RDONLY, os.O_WRONLY, os.O_WRONLY | os.O_TRUNC):
        require_equal(call_as_user(lambda: os.open(f"/dev/fd/{descriptor}", flags)), errno.EACCES)
require_equal(call_as_user(lambda: os.open(f"/dev/fd/{descriptor}", os.O_RDWR), [5000]), 0)
require_equal(read_file(remote + "document"), b"private content")`)
}

func TestOpenChecksTheModeOfTheObjectThatItImports(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, GatewayArgs: append([]string{"--scan-rate=1"}, e2e.LongLease...),
	})
	flagsByName := map[string]string{
		"read": "os.O_RDWR | os.O_CREAT", "truncated": "os.O_WRONLY | os.O_CREAT | os.O_TRUNC",
	}
	for name := range flagsByName {
		f.Hosts[1].RunScript("umask 0; echo -n public > " + name)
		f.WaitForObject(name, "public")
	}
	f.WaitForQueuedEvents(0)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	for name, flags := range flagsByName {
		f.PutObjectWithUserMetadata(name, "private", map[string]string{
			"file-owner": "0", "file-group": "0", "file-permissions": "0100600",
		})
		f.RunPython(userPrelude + `require_equal(call_as_user(lambda: os.open("` + name + `", ` + flags + `)), errno.EACCES)`)
		f.Hosts[1].RequireContent(name, "private")
	}
}

func TestSquashedLookupSurvivesTheEvictionOfASecondNodeOfItsDirectory(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartMinimalCluster(t)
	host, err := f.Cluster.AddRestrictedHost(t.Context(), pki.Identity{RootSquash: true})
	require.NoError(t, err)
	f.Hosts[0].RunScript("chmod 777 .")
	pruneDirectory := func(key string) {
		f.DeleteObject(key)
		f.WaitUntil(func() error { return f.CompareMounts(e2e.Tree{}) })
	}
	enterDirectory := func() *fileagent.Agent {
		agent, err := fileagent.Start(filepath.Join(host.MountPath, f.Directory, "inbox"))
		require.NoError(t, err)
		t.Cleanup(agent.Stop)
		return agent
	}
	f.ImportObject("inbox/first", "scan")
	daemon := enterDirectory()
	pruneDirectory("inbox/first")
	f.WaitUntil(func() error { return f.StartProcessOnMount(host.MountPath).Mkdir("inbox") })
	job := enterDirectory()
	f.WaitForObject("inbox/", "")
	pruneDirectory("inbox/")
	f.ImportObject("inbox/claim/scan", "scan")
	for _, agent := range []*fileagent.Agent{daemon, job} {
		f.WaitUntil(func() error {
			_, err := agent.ReadDirectory("claim")
			return err
		})
	}
	require.NoError(t, job.Kill())
	f.Hosts[0].RunScript("mount -i -o remount,nosuid,nodev " + host.MountPath) // evicts the unused entries
	for range 10 {                                                             // The kernel sends FORGET asynchronously.
		_, err = daemon.Stat("claim/scan")
		require.NoError(t, err)
		time.Sleep(e2e.PollInterval)
	}
}

func TestDescriptorCallsObeyTheChmodOfAnotherHost(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(userPrelude + `
for index, call in enumerate((lambda: os.getxattr(descriptor, "user.note"),
        lambda: os.setxattr(descriptor, "user.other", b"1"), lambda: os.truncate(f"/proc/self/fd/{descriptor}", 0))):
    write_file(f"{remote}{index}", b"content")
    os.chmod(f"{remote}{index}", 0o666)
    descriptor = os.open(f"{local}{index}", os.O_RDONLY)
    os.chmod(f"{remote}{index}", 0o600)
    os.setxattr(f"{remote}{index}", "user.note", b"secret")
    require_equal((index, call_as_user(call), read_file(f"{remote}{index}")), (index, errno.EACCES, b"content"))`)
}

func TestFormerOwnerCannotChangeItsUnsavedNewFile(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(userPrelude + `
os.chmod(local, 0o777)
def change_after_a_remote_chown():
    descriptor = os.open("file", os.O_CREAT | os.O_WRONLY, 0o600)
    os.write(descriptor, b"content")
    os.write(created_write, b"x")
    os.read(changed_read, 1)
    try:
        os.fchmod(descriptor, 0o666)
    finally:
        os.close(descriptor)
created_read, created_write = os.pipe()
changed_read, changed_write = os.pipe()
if os.fork() == 0:
    os.read(created_read, 1)
    os.chown(remote + "file", 0, 0)
    os.write(changed_write, b"x")
    os._exit(0)
require_equal(call_as_user(change_after_a_remote_chown), errno.EPERM)
os.wait()
require_equal((os.stat(remote + "file").st_uid, os.stat(remote + "file").st_mode & 0o777), (0, 0o600))`)
}
