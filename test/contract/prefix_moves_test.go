package contract

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestPrefixHostKeepsItsEditOfAMovedFileThatIsReplaced(t *testing.T) {
	for name, scenario := range map[string]struct {
		isExported bool
		script     string
	}{
		"removed":                 {true, "rm new/scan"},
		"removed before export":   {false, "rm new/scan"},
		"rewritten before export": {false, "echo other > new/scan"},
		"replaced by a rename":    {true, "echo other > other; mv other new/scan"},
		"directory removed":       {true, "rm -r new"},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartSmallCluster(t)
			content := e2e.GenerateContent(1, 8<<20)
			f.Hosts[0].RunScript("mkdir intake west")
			f.ImportObject("intake/scan", content)
			host := f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/west/"})
			f.RunTool("sync", f.Directory)
			release := f.HoldExports("west/")
			f.Hosts[0].RunScript("mv intake west/new")
			reader, writer := host.OpenFile("new/scan", os.O_RDONLY), host.StartWrite("new/scan", os.O_WRONLY, "edit")
			if scenario.isExported {
				release()
				f.RunTool("sync", f.Directory)
			}
			f.Hosts[0].RunScript("cd west; " + scenario.script)
			release()
			if name == "rewritten before export" { // The edit loses to a file save.
				require.ErrorIs(t, writer.Close(), syscall.EIO)
			} else {
				require.NoError(t, writer.Close())
			}
			e2e.RequireHandleContent(t, reader, content)
			e2e.RequireHandleContent(t, host.OpenFile(host.RunScript("ls new/scan.conflict-*"), os.O_RDONLY), "edit"+content[4:])
		})
	}
}

func TestPrefixMountFollowsItsPathAfterARename(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -p claims/west/inner; echo first > claims/west/inner/doc")
	host := f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/claims/west/"})
	require.Equal(t, "first", host.RunScript("cat inner/doc"))
	for _, renamed := range []string{"claims/west", "claims"} {
		f.Hosts[0].RunScript(fmt.Sprintf("mv %s %[1]s.old; mkdir -p claims/west/inner; echo %[1]s > claims/west/inner/doc",
			renamed))
		require.Equal(t, "inner\n"+renamed, host.RunScript("ls; cat inner/doc"))
	}
	f.Hosts[0].RunScript("mv claims/west archive")
	require.Empty(t, host.RunScript("ls; echo last > doc"))
	require.Equal(t, "inner\nlast", f.Hosts[0].RunScript("ls archive; cat claims/west/doc"))
}

func TestPrefixAppliesOnceADirectoryRenameReturns(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript(
		"mkdir west; for index in {0..9}; do mkdir -p $index/a/b/c/d; echo body > $index/a/b/c/d/doc; done")
	host := f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/west/"})
	f.Hosts[0].RunScript(`python3 - "` + host.Directory + `" <<'END'
import os, sys
for name in map(str, range(10)):
    os.rename(name, f"west/{name}")
    directory = os.open(f"{sys.argv[1]}/{name}/a/b/c/d", os.O_RDONLY)
    assert os.listdir(directory) == ["doc"]
    assert open(f"{sys.argv[1]}/{name}/a/b/c/d/doc").read() == "body\n"
    os.mkdir("inside", dir_fd=directory)
    os.rename(f"west/{name}", name)
    try:
        os.mkdir("outside", dir_fd=directory)
    except PermissionError:
        continue
    sys.exit("mkdir succeeded outside the prefix")
END`)
}

func TestSaveToFileThatLeftThePrefixBecomesConflictCopy(t *testing.T) {
	for name, variant := range map[string]struct {
		flags                  int
		script, copy, expected string
	}{
		"file":             {os.O_WRONLY, "mv west/new/scan east/", "new/scan", "600 edit-more5678"},
		"rewrite":          {os.O_WRONLY | os.O_TRUNC, "mv west/new/scan east/", "new/scan", "600 edit-more"},
		"directory":        {os.O_WRONLY, "mv west/new east/", "scan", "600 edit-more5678"},
		"removed outside":  {os.O_WRONLY, "mv west/new east/; rm east/new/scan", "scan", "600 edit-more5678"},
		"root of the host": {os.O_WRONLY, "mv west east/", "scan", "600 edit-more5678"},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartSmallCluster(t)
			f.Hosts[0].RunScript("mkdir -p west/new east; echo -n original-5678 > west/new/scan")
			host := f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/west/"})
			f.RunTool("sync", f.Directory)
			writer := host.StartWrite("new/scan", variant.flags, "edit")
			f.Hosts[0].RunScript(variant.script)
			require.NoError(t, errors.Join(writer.Sync(), writer.WriteRange(4, []byte("-more")), writer.Close()))
			f.RunTool("sync", f.Directory)
			require.Equal(t, variant.expected,
				host.RunScript("stat --printf '%a ' "+variant.copy+".conflict-*; cat "+variant.copy+".conflict-*"))
			require.Empty(t, f.Hosts[0].RunScript("grep -rl edit east || true"))
		})
	}
}

// editFileThatWasMovedIn writes to a file whose handle refers to the version at its former key, outside the host's
// prefix.
func editFileThatWasMovedIn(
	t *testing.T, content string,
) (f *e2e.Fixture, host *e2e.Process, writer *fileagent.File, releaseExports func()) {
	f = e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir intake west east")
	f.ImportObject("intake/scan", content)
	host = f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/west/"})
	f.RunTool("sync", f.Directory)
	releaseExports = f.HoldExports("west/")
	f.Hosts[0].RunScript("mv intake west/new")
	return f, host, host.StartWrite("new/scan", os.O_WRONLY, "edit"), releaseExports
}

func TestPrefixHostKeepsItsEditOfAFileThatWasMovedInAndOut(t *testing.T) {
	for name, variant := range map[string]struct{ script, copy string }{
		"stays outside":   {"true", "scan"},
		"removed outside": {"rm east/new/scan; mv east/new west/", "new/scan"},
	} {
		t.Run(name, func(t *testing.T) {
			content := e2e.GenerateContent(1, 8<<20)
			f, host, writer, releaseExports := editFileThatWasMovedIn(t, content)
			releaseExports()
			f.RunTool("sync", f.Directory)
			f.Hosts[0].RunScript("mv west/new east/")
			f.RunTool("sync", f.Directory)
			f.Hosts[0].RunScript(variant.script)
			require.NoError(t, writer.Close())
			e2e.RequireHandleContent(t, host.OpenFile(host.RunScript("ls "+variant.copy+".conflict-*"), os.O_RDONLY),
				"edit"+content[4:])
		})
	}
}

func TestPrefixHostKeepsItsEditOfAFileThatLeftBeforeAnyExport(t *testing.T) {
	content := e2e.GenerateContent(1, 8<<20)
	f, host, writer, _ := editFileThatWasMovedIn(t, content)
	f.Hosts[0].RunScript("mv west/new east/") // No version of the file has had a key inside the prefix.
	require.NoError(t, writer.Close())
	e2e.RequireHandleContent(t, host.OpenFile(host.RunScript("ls scan.conflict-*"), os.O_RDONLY), "edit"+content[4:])
}

func TestPrefixHostKeepsItsEditOfAFileThatWasRemovedOutsideThePrefix(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript(
		"mkdir west; for index in {0..7}; do mkdir west/$index trash-$index; echo -n original > west/$index/scan; done")
	host := f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/west/"})
	for index := range 8 { // The two directories must be on different shards.
		writer := host.StartWrite(fmt.Sprint(index, "/scan"), os.O_WRONLY, "edit")
		f.Hosts[0].RunScript(fmt.Sprintf("mv west/%d/scan trash-%[1]d; rm trash-%[1]d/scan", index))
		require.NoError(t, writer.Close())
		require.Equal(t, "editinal", host.RunScript(fmt.Sprint("cat ", index, "/scan.conflict-*")))
	}
}
