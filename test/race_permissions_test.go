package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func TestPutThatBeatsAnotherFileKeepsThePermissionsOfTheFileThatItReplaced(t *testing.T) {
	skipUnlessRoot(t)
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
			f := startMinimalCluster(t)
			f.hosts[0].runScript("mkdir d; umask 077; printf base > d/doc")
			f.runTool("sync", f.directory)
			f.waitForMeasuredFeed()
			operations := append([]string{"HeadObject", "ListObjectVersions"}, writeOperations...)
			f.applyToGateways(control.Rule{Action: control.Fail, Operations: operations,
				KeyPrefix: f.bucket.Prefix + "d/doc"})
			f.putObject("d/doc", "secret")
			f.hosts[0].runScript(`create() { (umask 022; printf file > $1; chown 1001 $1); }; ` + script)
			f.setStoreFaults(control.Faults{})
			f.waitForOutput(f.hosts[0], "cat d/doc; stat -c ' %u:%a' d/doc", "secret 0:600")
		})
	}
}
