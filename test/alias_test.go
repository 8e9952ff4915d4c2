package test

import "testing"

func TestAliasResolvesAfterItsHostHasRemovedTheDirectory(t *testing.T) {
	for name, test := range map[string]struct {
		script   string
		expected tree
	}{
		"two commands":      {"cat d/out%s3object; rm -r d/out; rm d/out%s3object", tree{"d/": ""}},
		"recursive removal": {"rm -r d", tree{}},
		"rename":            {"ls d; mv d/out directory; mv d/out%s3object file", tree{"d/": "", "directory/x": "child", "file": "file"}},
		"another file":      {"ls d; rm -r d/out; rm d/out; printf new > d/out; rm -f d/out%s3object", tree{"d/out": "new"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.importObject("d/out/x", "child")
			f.putObject("d/out", "file")
			f.waitForOutput(f.hosts[1], "cat d/out%s3object 2>&1 || true", "file")
			f.hosts[0].runScript("set -e; " + test.script)
			f.waitForTree(test.expected)
		})
	}
}
