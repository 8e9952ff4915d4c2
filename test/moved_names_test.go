package test

import "testing"

func TestPutDuringTemporaryFileSurvivesDirectoryRenames(t *testing.T) {
	for name, script := range map[string]string{
		"rename of the object's directory": "mv d old; mkdir d; mv new/doc d/doc; rm -r old new",
		"rename of the emptied directory":  "rm d/doc; mv d old; mkdir d; mv new/doc d/doc; rm -r old new",
		"rename of the file's directory":   "rm -r d; mv new d",
		"rename of both directories":       "mv d old; mv new d; rm -r old",
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.hosts[0].runScript("mkdir new; printf file > new/doc")
			f.importObject("d/doc", "object")
			f.hosts[0].runScript(script)
			f.waitForTree(tree{"d/doc": "file", "d/doc.conflict": "object"})
		})
	}
}

func TestNewerTreeReplacesObjectsWithoutConflictCopy(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("d/doc", "object")
	f.waitForOrderedWrite("d/doc") // Two shards order only writes that are a margin apart.
	f.hosts[0].runScript("mkdir new; printf file > new/doc; mv d old; mv new d; rm -r old")
	f.waitForTree(tree{"d/doc": "file"})
}
