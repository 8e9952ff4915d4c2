package test

import (
	"errors"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReaderThatReplacesRenamedFileKeepsThePutUnlessItHasReadIt(t *testing.T) {
	functions := maps.Clone(replaceFunctions)
	functions["unlink"] = func(p *process, path string) error {
		return errors.Join(p.Unlink(path), p.WriteFile(path, []byte("edited text")))
	}
	for name, replaceFile := range functions {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			editor := f.startProcess(0)
			for _, name := range []string{"stale", "current"} {
				f.importObject(name+"-new", "base")
				editor.requireContent(name+"-new", "base")
				f.importObject(name+"-new", "object")
				if name == "current" {
					editor.requireContent(name+"-new", "object")
				}
				require.NoError(t, errors.Join(f.hosts[1].Rename(name+"-new", name), replaceFile(editor, name)))
			}
			f.waitForTree(tree{"stale": "edited text", "stale.conflict": "object", "current": "edited text"})
		})
	}
}

func TestStaleReaderOfInheritedDescriptorKeepsThePut(t *testing.T) {
	for name, replacement := range map[string]string{
		"truncate":           "printf edit > doc",
		"close and truncate": "exec <&-; printf edit > doc",
		"rename":             "printf edit > doc.tmp; exec mv doc.tmp doc",
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.importObject("doc", "base")
			script := f.startSuspendedScript("exec < doc; bash -c 'read -n 4; suspend; " + replacement + "'; exit")
			f.importObject("doc", "object")
			require.NoError(t, script.finishScript())
			f.waitForTree(tree{"doc": "edit", "doc.conflict": "object"})
		})
	}
}

func TestConflictCopyFromAnotherDirectoryIsPrivateToItsOwner(t *testing.T) {
	skipUnlessRoot(t)
	for name, script := range map[string]string{
		"renamed directory": "mv current archive; mv draft current; rm -r archive",
		"removed directory": "chmod 644 current/scan; rm -r current; mkdir current; mv draft/scan current; rmdir draft",
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.hosts[0].runScript("install -d -m 700 -o 1001 current; mkdir draft; printf own > draft/scan; chown -R 1002 draft")
			f.importObject("current/scan", "private")
			f.runTool("sync", f.directory)
			f.hosts[0].runScript(script)
			f.waitForTree(tree{"current/scan": "own", "current/scan.conflict": "private"})
			require.Equal(t, "1001 600", f.hosts[0].runScript("stat -c '%u %a' current/scan.conflict*"))
		})
	}
}
