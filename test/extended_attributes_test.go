package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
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
	require.Equal(t, separateAttributes, useSharedCluster(t).runPython(extendedAttributeRace+`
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
	f := useSharedCluster(t)
	release := f.holdExports("doc")
	f.runPython(`
write_file(local + "doc", b"saved")
os.setxattr(local + "doc", "user.class", b"medical")`)
	f.putObject("doc", "put")
	release()
	f.waitForTree(tree{"doc": "put", "doc.conflict": "saved"})
	require.Equal(t, "['user.class']", f.runPython(`print(os.listxattr(remote + max(os.listdir(remote))))`))
}

func TestKnownBugExtendedAttributeBeforeALosingSaveReachesTheWinner(t *testing.T) {
	devclustertest.ExpectViolation(t, "hosts/12", useSharedCluster(t).findViolation(separateAttributes, extendedAttributeRace+`
os.setxattr(descriptor, "user.digest", b"loser")
os.close(descriptor)
print_attributes()`))
}

func TestKnownBugOpenFileLosesItsExtendedAttributesWithItsName(t *testing.T) {
	devclustertest.ExpectViolation(t, "hosts/12", useSharedCluster(t).findViolation("medical", `
write_file(local + "doc", b"base")
os.setxattr(local + "doc", "user.class", b"medical")
descriptor = os.open(local + "doc", os.O_RDONLY)
os.unlink(remote + "doc")
try:
    print(os.getxattr(descriptor, "user.class").decode())
except OSError as error:
    print(error.strerror)`))
}
