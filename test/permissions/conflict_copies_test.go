package permissions

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestEveryConflictCopyIsAsPrivateAsItsFile(t *testing.T) {
	t.Parallel()
	private := map[string]string{"file-permissions": "0100600"}
	for name, createCopy := range map[string]func(*e2e.Fixture){
		"unread object": func(f *e2e.Fixture) {
			f.ImportObject("doc", "draft")
			f.Hosts[0].RequireContent("doc", "draft")
			f.ImportObject("doc", "medical record")
			f.Hosts[1].RunScript("echo note >> doc; chmod 600 doc")
			f.Hosts[0].MustWriteFile("doc", "edited draft")
		},
		"displaced save": func(f *e2e.Fixture) {
			release := f.HoldExports("doc")
			f.Hosts[0].RunScript("echo program > doc; chmod 4644 doc")
			f.PutObjectWithUserMetadata("doc", "object", private)
			release()
		},
		"losing rename": func(f *e2e.Fixture) {
			temporary := f.Hosts[0].StartWrite("temporary", os.O_WRONLY|os.O_CREATE, "edit")
			f.PutObjectWithUserMetadata("doc", "object", private)
			f.WaitForOutput(f.Hosts[1], "stat -c %a doc", "600")
			require.NoError(f.T, temporary.Close())
			f.Hosts[0].RunScript("chmod 644 temporary; mv temporary doc")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			createCopy(f)
			f.WaitForOutput(f.Hosts[1], "stat -c %a doc doc.conflict-*", "600\n600")
		})
	}
}

func TestChownOfANewFileKeepsTheOwnerOfAnEarlierObject(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	temporary := f.Hosts[0].StartWrite("temporary", os.O_WRONLY|os.O_CREATE, "edit")
	f.PutObjectWithUserMetadata("doc", "object", map[string]string{
		"file-permissions": "0100600", "file-owner": "1001", "file-group": "1001",
	})
	f.WaitForOutput(f.Hosts[0], "stat -c '%u:%g %a' doc", "1001:1001 600")
	require.NoError(t, temporary.Close())
	f.Hosts[0].RunScript("rm doc; echo other > doc; chown 1002:500 doc; rm doc; mv temporary doc")
	f.WaitForOutput(f.Hosts[1], "cat doc.conflict-*", "object")
	require.Equal(t, "1001:1001 600", f.Hosts[1].RunScript("stat -c '%u:%g %a' doc.conflict-*"))
}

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

func TestConflictCopyHasThePermissionsThatAnotherHostHasSet(t *testing.T) {
	for name, variant := range map[string]struct {
		script       string
		changeObject func(*e2e.Fixture)
		expected     string
	}{
		"unlink":      {"chmod 600 doc; rm doc", nil, "0:3000 600"},
		"replacement": {"chown 1001:2000 doc; echo new > next; chmod 666 next; mv next doc", nil, "1001:2000 660"},
		"unchanged":   {"rm doc", nil, "0:3000 660"},
		"delete":      {"chmod 600 doc", func(f *e2e.Fixture) { f.DeleteObject("doc") }, "0:3000 600"},
		"PUT":         {"chgrp 2000 doc", func(f *e2e.Fixture) { f.PutObject("doc", "object") }, "0:3000 600"},
		"chown, PUT":  {"chown 1001 doc", func(f *e2e.Fixture) { f.PutObject("doc", "object") }, "1001:3000 660"},
	} {
		t.Run(name, func(t *testing.T) {
			e2e.SkipUnlessRoot(t)
			f := e2e.UseSharedCluster(t)
			f.PutObjectWithUserMetadata("doc", "base", map[string]string{
				"file-owner": "0", "file-group": "3000", "file-permissions": "0100660",
			})
			f.RunTool("sync", f.Directory)
			writer := f.Hosts[0].StartWrite("doc", os.O_WRONLY, "private")
			f.Hosts[1].RunScript(variant.script)
			f.RunTool("sync", f.Directory)
			if variant.changeObject != nil {
				variant.changeObject(f)
				f.RunTool("sync", f.Directory)
			}
			require.NoError(t, writer.Close())
			require.Equal(t, variant.expected, f.Hosts[1].RunScript("stat -c '%u:%g %a' $(grep -l private doc.conflict-*)"))
		})
	}
}

func TestDisplacedSaveIsClosedToTheGroupThatThePutHasExcluded(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartMinimalCluster(t, "--export-delay=20s")
	f.Hosts[0].RunScript("printf base > doc; chown 1001:2001 doc; chmod 640 doc")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("printf + >> doc")
	f.PutObjectWithUserMetadata("doc", "object", map[string]string{"file-group": "2002"})
	f.WaitForOutput(f.Hosts[0], "stat -c '%g %a' doc doc.conflict-* 2>&1 || true", "2002 640\n2001 600")
}

func TestPutThatBeatsAFIFOKeepsThePermissionsOfTheReplacedObject(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartMinimalCluster(t, "--export-delay=20s")
	f.Hosts[0].RunScript("printf base > doc; chown 1001:2001 doc; chmod 600 doc")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("rm doc; mkfifo doc")
	f.PutObject("doc", "object")
	f.WaitForOutput(f.Hosts[0], "stat -c '%F %u %a' doc 2>&1 || true", "regular file 1001 600")
}
