package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObjectWithAnInvalidOwnerCanBeRemoved(t *testing.T) {
	f := useSharedCluster(t)
	for _, name := range []string{"file-owner", "file-group"} {
		f.putObjectWithUserMetadata(name, "body", map[string]string{name: "4294967295"})
		f.waitForOutput(f.hosts[0], "cat "+name, "body")
		f.hosts[0].runScript("rm " + name)
	}
}

func TestAllAcceptedExtendedAttributesCanBeListed(t *testing.T) {
	f := useSharedCluster(t)
	require.Equal(t, "256", f.runPython(`
import errno, os, sys
os.chdir(sys.argv[1])
open("doc", "w").close()
try:
    for index in range(300):
        os.setxattr("doc", f"user.{index:0250}", b"")
except OSError as error:
    assert error.errno == errno.ENOSPC, error
print(len(os.listxattr("doc")))`))
}
