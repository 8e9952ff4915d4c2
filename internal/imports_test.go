package internal

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportRules(t *testing.T) {
	const prefix = "duplexfs.dev/duplexfs/internal/"
	performsIO := []string{prefix + "shard", prefix + "cluster", prefix + "replication", prefix + "bucket", prefix + "content"}
	for name, forbidden := range map[string][]string{
		"namespace": performsIO,
		"keytable":  performsIO,
		"chunkref":  performsIO,
		"gateway":   {prefix + "s3sim", prefix + "client", prefix + "devcluster"},
		"client":    {"github.com/hanwen/go-fuse", "github.com/aws/", prefix + "namespace"},
	} {
		dependencies, err := exec.CommandContext(t.Context(), "go", "list", "-deps", prefix+name).Output()
		require.NoError(t, err, name)
		for _, path := range forbidden {
			require.False(t, strings.Contains(string(dependencies), path), "%s depends on %s", name, path)
		}
	}
}
