package contract

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestPutDuringTemporaryFileSurvivesDirectoryRenames(t *testing.T) {
	for name, script := range map[string]string{
		"rename of the object's directory": "mv d old; mkdir d; mv new/doc d/doc; rm -r old new",
		"rename of the emptied directory":  "rm d/doc; mv d old; mkdir d; mv new/doc d/doc; rm -r old new",
		"rename of the file's directory":   "rm -r d; mv new d",
		"rename of both directories":       "mv d old; mv new d; rm -r old",
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].RunScript("mkdir new; printf file > new/doc")
			f.ImportObject("d/doc", "object")
			f.Hosts[0].RunScript(script)
			f.WaitForTree(e2e.Tree{"d/doc": "file", "d/doc.conflict": "object"})
		})
	}
}

func TestNewerTreeReplacesObjectsWithoutConflictCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("d/doc", "object")
	waitForOrderedWrite(f, "d/doc") // Two shards order only writes that are a margin apart.
	f.Hosts[0].RunScript("mkdir new; printf file > new/doc; mv d old; mv new d; rm -r old")
	f.WaitForTree(e2e.Tree{"d/doc": "file"})
}
