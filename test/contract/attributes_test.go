package contract

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestPutKeepsPermissionsOfReplacedFile(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript(
		"for name in plain partial; do echo -n old > $name; chown 1001:2000 $name; chmod 660 $name; done; ln -s old symlink")
	f.RunTool("sync", f.Directory)
	f.ImportObject("plain", "newer")
	f.ImportObject("symlink", "newer")
	f.PutObjectWithUserMetadata("partial", "newer", map[string]string{
		"file-group": "3000", "file-permissions": "malformed",
	})
	f.WaitForOutput(f.Hosts[0], "cat partial", "newer")
	f.RequirePermissions(map[string]string{"plain": "1001:2000 660", "partial": "1001:3000 600", "symlink": "0:0 644"})
}

func TestNewKeysInheritFromNearestDirectoryWithOwnPermissions(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("mkdir -m 2770 team; chown 1001:2000 team; mkdir -m 1777 sticky")
	f.PutObject("team/", "")
	f.PutObject("team/marked/", "")
	for _, key := range []string{"team/file", "team/a/b/file", "team/marked/file", "sticky/file", "plain/file"} {
		f.ImportObject(key, "body")
	}
	f.RunTool("sync", f.Directory)
	f.RequirePermissions(map[string]string{
		"team": "1001:2000 2770", "team/a": "1001:2000 2770", "team/a/b": "1001:2000 2770", "team/marked": "1001:2000 2770",
		"team/file": "1001:2000 660", "team/a/b/file": "1001:2000 660", "team/marked/file": "1001:2000 660",
		"sticky/file": "0:0 644", "plain": "0:0 755", "plain/file": "0:0 644",
	})

	f.Hosts[0].RunScript("chmod 00700 team; chmod 00750 team/marked")
	f.ImportObject("team/a/b/later", "body")
	f.ImportObject("team/marked/later", "body")
	f.RequirePermissions(map[string]string{"team/a/b/later": "1001:2000 600", "team/marked/later": "1001:2000 640"})
}

var teamMarker = map[string]string{"file-owner": "1001", "file-group": "2000", "file-permissions": "0040775"}

func TestKeysOfExistingBucketInheritFromItsMarkers(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	for _, team := range []string{"looked-up", "imported"} {
		f.PutObjectWithUserMetadata(team+"/", "", teamMarker)
		f.PutObject(team+"/a/file", "body")
	}
	f.WaitForQueuedEvents(0)
	f.RunTool("import", f.Directory+"/imported")
	f.PutObject("imported/b/file", "body")
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	for _, directory := range []string{"imported/b", "imported/a", "looked-up/a"} {
		f.WaitForOutput(f.Hosts[0], "cat "+directory+"/file", "body")
		f.RequirePermissions(map[string]string{directory: "1001:2000 775", directory + "/file": "1001:2000 664"})
	}
}

func TestKeysInheritFromMarkerWrittenJustBefore(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for round := range 5 {
		team := fmt.Sprint("team", round)
		f.PutObjectWithUserMetadata(team+"/", "", teamMarker)
		f.PutObject(team+"/file", "body")
		f.PutObject(team+"/a/b/file", "body")
		f.WaitForOutput(f.Hosts[0], "cd "+team+"; stat -c '%u %a' file a a/b a/b/file",
			"1001 664\n1001 775\n1001 775\n1001 664")
	}
}

func TestObjectMetadataStaysWithTheName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	// Both sides agree after each step.
	stepsByDirectory := map[string][]string{
		"backup":           {"mv doc doc.bak; echo -n new > doc; rm doc.bak"},
		"slow-backup":      {"mv doc doc.bak", "echo -n new > doc", "rm doc.bak"},
		"unlink":           {"rm doc", "echo -n new > doc"},
		"two-renames":      {"echo -n new > doc.tmp; mv doc doc.bak; mv doc.tmp doc; rm doc.bak"},
		"exported-source":  {"echo -n new > doc.tmp", "mv doc.tmp doc"},
		"other-directory":  {"mkdir stage; echo -n new > stage/a; mv stage/a stage/b", "mv stage/b doc; rmdir stage"},
		"repeated-backups": {"for text in a b new; do mv doc doc.bak; echo -n $text > doc; rm doc.bak; done"},
		"restored-backup":  {"echo old > doc.bak", "mv doc doc.bak; echo -n new > doc.bak", "mv doc.bak doc"},
	}
	for directory, steps := range stepsByDirectory {
		putObjectWithMetadata(f, directory+"/doc", "original")
		for _, step := range steps {
			f.Hosts[0].RunScript("cd " + directory + "; " + step)
			f.RunTool("sync", f.Directory+"/"+directory)
		}
		f.WaitForObject(directory+"/doc", "new")
		requireMetadata(f, directory+"/doc")
	}
}

func TestRenameOverPlainNameKeepsMetadataOfMovedFile(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("plain", "plain")
	putObjectWithMetadata(f, "tagged", "tagged")
	f.Hosts[0].RunScript("mv tagged plain")
	f.WaitForTree(e2e.Tree{"plain": "tagged"})
	requireMetadata(f, "plain")
}

func TestPutAdvancesModificationTime(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	backup := filepath.Join(t.TempDir(), "backup")
	for _, body := range []string{"1", "2", "3", "4"} {
		f.PutObject("doc", body)
		f.WaitForOutput(f.Hosts[0], "cat doc", body)
		require.Equal(t, body, f.Hosts[0].RunScript("cp -u doc "+backup+"; cat "+backup))
	}

	f.Hosts[0].RunScript("echo -n old > dated; touch -d 2001-02-03 dated; rsync -t dated " + backup)
	f.RunTool("sync", f.Directory)
	f.PutObjectWithUserMetadata("dated", "new", f.HeadObject("dated").Metadata)
	f.WaitForOutput(f.Hosts[0], "cat dated", "new")
	require.Equal(t, "new", f.Hosts[0].RunScript("rsync -t dated "+backup+"; cat "+backup))
}

func TestLateSaveAdvancesModificationTime(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("doc", "old")
	file := f.Hosts[0].StartWrite("doc", os.O_WRONLY, "new")
	before := f.Hosts[1].RunScript("touch doc; stat -c %.9Y doc")
	require.NoError(t, file.Close())
	require.Greater(t, f.Hosts[1].RunScript("stat -c %.9Y doc"), before)
}

func TestEachEntryChangeAdvancesDirectoryTimeOnAllHosts(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("mkdir inbox")
	// The lookup of a sibling renews the lease under which a host caches the directory.
	const printTime = "[ ! -e absent ]; stat -c %.9Y inbox"
	var previous string
	waitForLaterTime := func(earliest string) {
		t.Helper()
		f.WaitUntil(func() error {
			var times []string
			for _, host := range f.Hosts {
				times = append(times, host.RunScript(printTime))
			}
			if slices.Min(times) != slices.Max(times) || times[0] <= previous || times[0] < earliest {
				return fmt.Errorf("the hosts report %q, expected one time after %s and %s", times, previous, earliest)
			}
			previous = times[0]
			return nil
		})
	}
	waitForLaterTime("")
	f.PutObject("inbox/first", "body")
	waitForLaterTime("")
	f.DeleteObject("inbox/first")
	waitForLaterTime("")
	waitForLaterTime(f.Hosts[1].RunScript("touch inbox/{a,b,c,d}; date +%s.%N; rm inbox/a"))
	waitForLaterTime(f.Hosts[2].RunScript("date +%s.%N; mv inbox/b inbox/e; chmod 750 inbox"))

	f.Hosts[0].RunScript("touch inbox/{f,g,h}; touch -d @1000000000 inbox")
	f.RunTool("sync", f.Directory)
	require.Never(t, func() bool {
		output, err := f.Hosts[1].TryScript(printTime)
		return err == nil && output != "1000000000.000000000"
	}, 3*time.Second, e2e.PollInterval)
}
