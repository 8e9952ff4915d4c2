package permissions

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestPutThatBeatsAnotherFileKeepsThePermissionsOfTheFileThatItReplaced(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	for name, script := range map[string]string{
		"rename":           "create d/tmp; mv d/tmp d/doc",
		"two-renames":      "create d/tmp; mv d/tmp d/doc; create d/tmp; mv d/tmp d/doc",
		"unlink":           "rm d/doc; create d/doc",
		"directory-rename": "mkdir n; create n/doc; mv d old; mv n d",
		"symlink":          "rm d/doc; ln -s target d/doc",
		"symlink-rename":   "ln -s target d/tmp; mv -T d/tmp d/doc",
		"moved-symlink":    "mkdir n; ln -s target n/doc; mv d old; mv n d",
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartMinimalCluster(t)
			f.Hosts[0].RunScript("mkdir d; umask 077; printf base > d/doc")
			f.RunTool("sync", f.Directory)
			f.WaitForMeasuredFeed()
			operations := append([]string{"HeadObject", "ListObjectVersions"}, e2e.WriteOperations...)
			f.ApplyToGateways(control.Rule{Action: control.Fail, Operations: operations,
				KeyPrefix: f.Bucket.Prefix + "d/doc"})
			f.PutObject("d/doc", "secret")
			f.Hosts[0].RunScript(`create() { (umask 022; printf file > $1; chown 1001 $1); }; ` + script)
			f.SetStoreFaults(control.Faults{})
			f.WaitForOutput(f.Hosts[0], "cat d/doc; stat -c ' %u:%a' d/doc", "secret 0:600")
		})
	}
}
