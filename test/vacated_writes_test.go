package test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPutToTheVacantNameOfABackupSaveKeepsTheEarlierPut(t *testing.T) {
	for name, test := range map[string]struct {
		// prepare precedes the first PUT, and finish follows the second.
		prepare, finish func(editor *process) error
		expected        string
	}{
		"rewrite by a stale reader": {
			readDocument, func(p *process) error { return replaceFunctions["truncate"](p, "doc") }, "edited text,first,second",
		},
		"rename by a stale reader": {
			readDocument, func(p *process) error { return replaceFunctions["rename"](p, "doc") }, "edited text,first,second",
		},
		"new file of a stale reader": {
			readDocument, func(p *process) error { return errors.Join(p.Unlink("doc"), p.WriteFile("doc", []byte("edited text"))) }, "edited text,first,second",
		},
		"earlier temporary file": {
			func(p *process) error { return p.WriteFile("doc.tmp", []byte("edited text")) }, func(p *process) error { return p.Rename("doc.tmp", "doc") }, "edited text,first,second",
		},
		"later temporary file": {
			func(*process) error { return nil }, func(p *process) error { return replaceFunctions["rename"](p, "doc") }, "edited text",
		},
		"current reader": {
			readDocument, func(p *process) error { return errors.Join(readDocument(p), replaceFunctions["truncate"](p, "doc")) }, "edited text",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			editor := f.startProcess(0)
			f.importObject("doc", "base")
			require.NoError(t, test.prepare(editor))
			f.importObject("doc", "first")
			require.NoError(t, editor.Rename("doc", "doc~"))
			f.runTool("sync", f.directory)
			f.importObject("doc", "second")
			require.NoError(t, errors.Join(test.finish(editor), f.hosts[1].Unlink("doc~")))
			f.runTool("sync", f.directory)
			require.Equal(t, test.expected, strings.ReplaceAll(f.hosts[1].runScript("grep -h . doc* | sort"), "\n", ","))
		})
	}
}

func TestRenameThatLosesToAPutRestoresNoRemovedObject(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("draft", "draft")
	for _, body := range []string{"first", "second"} {
		f.importObject("report", body)
		f.hosts[0].runScript("rm report")
		f.runTool("sync", f.directory)
	}
	f.importObject("report", "current")
	time.Sleep(6 * time.Second) // Until then the last unlink can be part of the save.
	require.NoError(t, f.hosts[0].Rename("draft", "report"))
	require.NoError(t, f.syncAndCompare(tree{"report": "current", "report.conflict": "draft"}))
}

func readDocument(editor *process) error {
	_, err := editor.ReadFile("doc")
	return err
}
