package contract

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestAliasResolvesAfterItsHostHasRemovedTheDirectory(t *testing.T) {
	for name, test := range map[string]struct {
		script   string
		expected e2e.Tree
	}{
		"two commands":      {"cat d/out%s3object; rm -r d/out; rm d/out%s3object", e2e.Tree{"d/": ""}},
		"recursive removal": {"rm -r d", e2e.Tree{}},
		"rename": {
			"ls d; mv d/out directory; mv d/out%s3object file", e2e.Tree{"d/": "", "directory/x": "child", "file": "file"},
		},
		"another file": {
			"ls d; rm -r d/out; rm d/out; printf new > d/out; rm -f d/out%s3object", e2e.Tree{"d/out": "new"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.ImportObject("d/out/x", "child")
			f.PutObject("d/out", "file")
			f.WaitForOutput(f.Hosts[1], "cat d/out%s3object 2>&1 || true", "file")
			f.Hosts[0].RunScript("set -e; " + test.script)
			f.WaitForTree(test.expected)
		})
	}
}
