package contract

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// extendedAttributeRace leaves descriptor with unsaved writes that have lost to another host's save.
const extendedAttributeRace = `
def print_attributes():
    print(*(sorted(os.listxattr(remote + name)) for name in sorted(os.listdir(remote))))

write_file(local + "doc", b"base")
os.setxattr(local + "doc", "user.class", b"medical")
descriptor = os.open(local + "doc", os.O_WRONLY | os.O_TRUNC)
os.write(descriptor, b"loser")
write_file(remote + "doc", b"winner")
`

const separateAttributes = "['user.class'] ['user.class', 'user.digest']"

func TestExtendedAttributesOfALosingHandleAreThoseOfItsCopy(t *testing.T) {
	require.Equal(t, separateAttributes, e2e.UseSharedCluster(t).RunPython(extendedAttributeRace+`
os.fsync(descriptor)
os.setxattr(descriptor, "user.digest", b"loser")
require_equal(os.getxattr(descriptor, "user.digest"), b"loser")
require_equal(os.listxattr(local + "doc"), ["user.class"])
try:
    os.removexattr(descriptor, "user.absent")
    print("removed")
except OSError as error:
    require_equal(error.errno, errno.ENODATA)
os.close(descriptor)
print_attributes()`))
}

func TestSaveThatAPutDisplacesKeepsItsExtendedAttributes(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	release := f.HoldExports("doc")
	f.RunPython(`
write_file(local + "doc", b"saved")
os.setxattr(local + "doc", "user.class", b"medical")`)
	f.PutObject("doc", "put")
	release()
	f.WaitForTree(e2e.Tree{"doc": "put", "doc.conflict": "saved"})
	require.Equal(t, "['user.class']", f.RunPython(`print(os.listxattr(remote + max(os.listdir(remote))))`))
}

func TestExtendedAttributeBeforeALosingSaveReachesOnlyItsCopy(t *testing.T) {
	require.Equal(t, "['user.class'] ['user.digest', 'user.later']",
		e2e.UseSharedCluster(t).RunPython(extendedAttributeRace+`
def get_errno(call, *arguments):
    try:
        call(descriptor, *arguments)
    except OSError as error:
        return error.errno

os.setxattr(descriptor, "user.digest", b"first")
os.setxattr(descriptor, "user.digest", b"loser", os.XATTR_REPLACE)
require_equal(get_errno(os.setxattr, "user.digest", b"", os.XATTR_CREATE), errno.EEXIST)
require_equal(get_errno(os.setxattr, "user.large", bytes(65500)), errno.ENOSPC)
os.removexattr(descriptor, "user.class")
require_equal(get_errno(os.removexattr, "user.class"), errno.ENODATA)
require_equal(os.listxattr(descriptor), ["user.digest"])
require_equal(os.listxattr(local + "doc"), ["user.class"])
os.fsync(descriptor)
require_equal(os.getxattr(descriptor, "user.digest"), b"loser")
os.setxattr(descriptor, "user.digest", b"saved")
os.setxattr(descriptor, "user.later", b"")
os.write(descriptor, b"again")
os.close(descriptor)
require_equal(os.getxattr(remote + max(os.listdir(remote)), "user.digest"), b"saved")
print_attributes()`))
}

func TestOpenFileKeepsItsExtendedAttributesWithoutItsName(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
for directory in local, remote:
    for remove in os.unlink, lambda path: os.rename(directory + "other", path):
        write_file(local + "other", b"other")
        write_file(local + "doc", b"base", os.O_EXCL)
        os.setxattr(remote + "doc", "user.class", b"medical")
        descriptor = os.open(local + "doc", os.O_RDONLY)
        os.setxattr(descriptor, "user.later", b"own")
        remove(directory + "doc")
        require_equal({name: os.getxattr(descriptor, name) for name in os.listxattr(descriptor)},
                      {"user.class": b"medical", "user.later": b"own"})
        if os.path.exists(local + "doc"):
            os.unlink(local + "doc")`)
}

func TestDeferredExtendedAttributeOfAWinningSaveKeepsALaterChange(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
write_file(local + "doc", b"....")
os.setxattr(local + "doc", "user.removed", b"original")
descriptor = os.open(local + "doc", os.O_RDWR)
os.pwrite(descriptor, b"A", 3)
holder = os.open(remote + "doc", os.O_RDWR)
fcntl.lockf(holder, fcntl.LOCK_EX)
os.pwrite(holder, b"B", 0)
os.close(holder)
for name in ("user.kept", "user.removed", "user.replaced"):
    os.setxattr(descriptor, name, b"earlier")
os.setxattr(remote + "doc", "user.replaced", b"later")
fcntl.flock(descriptor, fcntl.LOCK_EX)
os.removexattr(remote + "doc", "user.removed")
os.close(descriptor)
require_equal((os.listdir(remote), read_file(remote + "doc")), (["doc"], b"B..A"))
require_equal({name: os.getxattr(remote + "doc", name) for name in os.listxattr(remote + "doc")},
    {"user.kept": b"earlier", "user.replaced": b"later"})`)
}

func TestLargestExtendedAttributeOfALoserReachesOnlyItsCopy(t *testing.T) {
	require.Equal(t, separateAttributes, e2e.UseSharedCluster(t).RunPython(extendedAttributeRace+`
largest = bytes(65536 - len("user.class" + "medical" + "user.digest"))
try:
    os.setxattr(descriptor, "user.digest", largest + b"x")
    print("the limit was not enforced")
except OSError as error:
    require_equal(error.errno, errno.ENOSPC)
os.setxattr(descriptor, "user.digest", largest)
os.close(descriptor)
require_equal(os.getxattr(remote + max(os.listdir(remote)), "user.digest"), largest)
print_attributes()`))
}
