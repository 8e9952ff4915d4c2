package contract

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestPutToTheVacantNameOfABackupSaveKeepsTheEarlierPut(t *testing.T) {
	for name, test := range map[string]struct {
		// prepare precedes the first PUT, and finish follows the second.
		prepare, finish func(editor *e2e.Process) error
		expected        string
	}{
		"rewrite by a stale reader": {
			readDocument, func(p *e2e.Process) error { return replaceFunctions["truncate"](p, "doc") },
			"edited text,first,second",
		},
		"rename by a stale reader": {
			readDocument, func(p *e2e.Process) error { return replaceFunctions["rename"](p, "doc") }, "edited text,first,second",
		},
		"new file of a stale reader": {
			readDocument, func(p *e2e.Process) error {
				return errors.Join(p.Unlink("doc"), p.WriteFile("doc", []byte("edited text")))
			}, "edited text,first,second",
		},
		"earlier temporary file": {
			func(p *e2e.Process) error { return p.WriteFile("doc.tmp", []byte("edited text")) },
			func(p *e2e.Process) error { return p.Rename("doc.tmp", "doc") }, "edited text,first,second",
		},
		"later temporary file": {
			func(*e2e.Process) error { return nil }, func(p *e2e.Process) error { return replaceFunctions["rename"](p, "doc") },
			"edited text",
		},
		"current reader": {
			readDocument, func(p *e2e.Process) error {
				return errors.Join(readDocument(p), replaceFunctions["truncate"](p, "doc"))
			}, "edited text",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			editor := f.StartProcess(0)
			f.ImportObject("doc", "base")
			require.NoError(t, test.prepare(editor))
			f.ImportObject("doc", "first")
			require.NoError(t, editor.Rename("doc", "doc~"))
			f.RunTool("sync", f.Directory)
			f.ImportObject("doc", "second")
			require.NoError(t, errors.Join(test.finish(editor), f.Hosts[1].Unlink("doc~")))
			f.RunTool("sync", f.Directory)
			require.Equal(t, test.expected, strings.ReplaceAll(f.Hosts[1].RunScript("grep -h . doc* | sort"), "\n", ","))
		})
	}
}

func TestRenameThatLosesToAPutRestoresNoRemovedObject(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("draft", "draft")
	for _, body := range []string{"first", "second"} {
		f.ImportObject("report", body)
		f.Hosts[0].RunScript("rm report")
		f.RunTool("sync", f.Directory)
	}
	f.ImportObject("report", "current")
	time.Sleep(6 * time.Second) // Until then the last unlink can be part of the save.
	require.NoError(t, f.Hosts[0].Rename("draft", "report"))
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"report": "current", "report.conflict": "draft"}))
}

func readDocument(editor *e2e.Process) error {
	_, err := editor.ReadFile("doc")
	return err
}
