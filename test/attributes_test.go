package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// waitForOutput waits until script prints expected on host.
func (f *fixture) waitForOutput(host *process, script, expected string) {
	f.t.Helper()
	f.waitUntil(func() error {
		output, err := host.tryScript(script)
		if err == nil && output != expected {
			return fmt.Errorf("%s printed %q, expected %q", script, output, expected)
		}
		return err
	})
}

func (f *fixture) putObjectWithUserMetadata(key, body string, metadata map[string]string) {
	f.t.Helper()
	_, err := f.bucket.SDK.PutObject(f.t.Context(), &s3.PutObjectInput{
		Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key), Body: strings.NewReader(body), Metadata: metadata,
	})
	require.NoError(f.t, err)
}

func (f *fixture) requirePermissions(expected map[string]string) {
	f.t.Helper()
	actual := map[string]string{}
	for path := range expected {
		actual[path] = f.hosts[0].runScript("stat -c '%u:%g %a' " + path)
	}
	require.Equal(f.t, expected, actual)
}

func skipUnlessRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the test changes owners, which needs root")
	}
}

func TestPutKeepsPermissionsOfReplacedFile(t *testing.T) {
	skipUnlessRoot(t)
	f := useSharedCluster(t)
	f.hosts[0].runScript("for name in plain partial; do echo -n old > $name; chown 1001:2000 $name; chmod 660 $name; done; ln -s old symlink")
	f.runTool("sync", f.directory)
	f.importObject("plain", "newer")
	f.importObject("symlink", "newer")
	f.putObjectWithUserMetadata("partial", "newer", map[string]string{"file-group": "3000", "file-permissions": "malformed"})
	f.waitForOutput(f.hosts[0], "cat partial", "newer")
	f.requirePermissions(map[string]string{"plain": "1001:2000 660", "partial": "1001:3000 660", "symlink": "0:0 644"})
}

func TestNewKeysInheritFromNearestDirectoryWithOwnPermissions(t *testing.T) {
	skipUnlessRoot(t)
	f := useSharedCluster(t)
	f.hosts[0].runScript("mkdir -m 2770 team; chown 1001:2000 team; mkdir -m 1777 sticky")
	f.putObject("team/", "")
	f.putObject("team/marked/", "")
	for _, key := range []string{"team/file", "team/a/b/file", "team/marked/file", "sticky/file", "plain/file"} {
		f.importObject(key, "body")
	}
	f.runTool("sync", f.directory)
	f.requirePermissions(map[string]string{
		"team": "1001:2000 2770", "team/a": "1001:2000 2770", "team/a/b": "1001:2000 2770", "team/marked": "1001:2000 2770",
		"team/file": "1001:2000 660", "team/a/b/file": "1001:2000 660", "team/marked/file": "1001:2000 660",
		"sticky/file": "0:0 644", "plain": "0:0 755", "plain/file": "0:0 644",
	})

	f.hosts[0].runScript("chmod 00700 team; chmod 00750 team/marked")
	f.importObject("team/a/b/later", "body")
	f.importObject("team/marked/later", "body")
	f.requirePermissions(map[string]string{"team/a/b/later": "1001:2000 600", "team/marked/later": "1001:2000 640"})
}

var teamMarker = map[string]string{"file-owner": "1001", "file-group": "2000", "file-permissions": "0040775"}

func TestKeysOfExistingBucketInheritFromItsMarkers(t *testing.T) {
	f := startClusterWithUnlistedDirectory(t)
	for _, team := range []string{"looked-up", "imported"} {
		f.putObjectWithUserMetadata(team+"/", "", teamMarker)
		f.putObject(team+"/a/file", "body")
	}
	f.waitForQueuedEvents(0)
	f.runTool("import", f.directory+"/imported")
	f.putObject("imported/b/file", "body")
	f.hosts = []*process{f.startProcess(0)}
	for _, directory := range []string{"imported/b", "imported/a", "looked-up/a"} {
		f.waitForOutput(f.hosts[0], "cat "+directory+"/file", "body")
		f.requirePermissions(map[string]string{directory: "1001:2000 775", directory + "/file": "1001:2000 664"})
	}
}

func TestKeysInheritFromMarkerWrittenJustBefore(t *testing.T) {
	f := useSharedCluster(t)
	for round := range 5 {
		team := fmt.Sprint("team", round)
		f.putObjectWithUserMetadata(team+"/", "", teamMarker)
		f.putObject(team+"/file", "body")
		f.putObject(team+"/a/b/file", "body")
		f.waitForOutput(f.hosts[0], "cd "+team+"; stat -c '%u %a' file a a/b a/b/file", "1001 664\n1001 775\n1001 775\n1001 664")
	}
}

func TestObjectMetadataStaysWithTheName(t *testing.T) {
	f := useSharedCluster(t)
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
		f.putObjectWithMetadata(directory+"/doc", "original")
		for _, step := range steps {
			f.hosts[0].runScript("cd " + directory + "; " + step)
			f.runTool("sync", f.directory+"/"+directory)
		}
		f.waitForObject(directory+"/doc", "new")
		f.requireMetadata(directory + "/doc")
	}
}

func TestRenameOverPlainNameKeepsMetadataOfMovedFile(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("plain", "plain")
	f.putObjectWithMetadata("tagged", "tagged")
	f.hosts[0].runScript("mv tagged plain")
	f.waitForTree(tree{"plain": "tagged"})
	f.requireMetadata("plain")
}

func TestPutAdvancesModificationTime(t *testing.T) {
	f := useSharedCluster(t)
	backup := filepath.Join(t.TempDir(), "backup")
	for _, body := range []string{"1", "2", "3", "4"} {
		f.putObject("doc", body)
		f.waitForOutput(f.hosts[0], "cat doc", body)
		require.Equal(t, body, f.hosts[0].runScript("cp -u doc "+backup+"; cat "+backup))
	}

	f.hosts[0].runScript("echo -n old > dated; touch -d 2001-02-03 dated; rsync -t dated " + backup)
	f.runTool("sync", f.directory)
	f.putObjectWithUserMetadata("dated", "new", f.headObject("dated").Metadata)
	f.waitForOutput(f.hosts[0], "cat dated", "new")
	require.Equal(t, "new", f.hosts[0].runScript("rsync -t dated "+backup+"; cat "+backup))
}

func TestLateSaveAdvancesModificationTime(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("doc", "old")
	file := f.hosts[0].startWrite("doc", os.O_WRONLY, "new")
	before := f.hosts[1].runScript("touch doc; stat -c %.9Y doc")
	require.NoError(t, file.Close())
	require.Greater(t, f.hosts[1].runScript("stat -c %.9Y doc"), before)
}

func TestEachEntryChangeAdvancesDirectoryTimeOnAllHosts(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("mkdir inbox")
	// The lookup of a sibling renews the lease under which a host caches the directory.
	const printTime = "[ ! -e absent ]; stat -c %.9Y inbox"
	var previous string
	waitForLaterTime := func(earliest string) {
		t.Helper()
		f.waitUntil(func() error {
			var times []string
			for _, host := range f.hosts {
				times = append(times, host.runScript(printTime))
			}
			if slices.Min(times) != slices.Max(times) || times[0] <= previous || times[0] < earliest {
				return fmt.Errorf("the hosts report %q, expected one time after %s and %s", times, previous, earliest)
			}
			previous = times[0]
			return nil
		})
	}
	waitForLaterTime("")
	f.putObject("inbox/first", "body")
	waitForLaterTime("")
	f.deleteObject("inbox/first")
	waitForLaterTime("")
	waitForLaterTime(f.hosts[1].runScript("touch inbox/{a,b,c,d}; date +%s.%N; rm inbox/a"))
	waitForLaterTime(f.hosts[2].runScript("date +%s.%N; mv inbox/b inbox/e; chmod 750 inbox"))

	f.hosts[0].runScript("touch inbox/{f,g,h}; touch -d @1000000000 inbox")
	f.runTool("sync", f.directory)
	require.Never(t, func() bool {
		output, err := f.hosts[1].tryScript(printTime)
		return err == nil && output != "1000000000.000000000"
	}, 3*time.Second, pollInterval)
}
