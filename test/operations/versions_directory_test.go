package operations

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// putRetainedCopy stores content as a gateway stores a retained copy of path, and returns its key.
func putRetainedCopy(f *e2e.Fixture, path, content string, uid int, copyTime time.Time) string {
	f.T.Helper()
	root := *f
	root.Bucket = s3client.New(&f.Cluster.Info, "")
	source := f.Directory + "/" + path
	key := keymap.MakeRetainedKeys(source, keymap.MaxKeyBytes).FormatKey(copyTime.UnixNano(), "host7", uint64(uid))
	root.PutObjectWithUserMetadata(key, content, map[string]string{
		"file-owner": strconv.Itoa(uid), "file-permissions": "0100640",
		keymap.ConflictPathMetadataName: url.PathEscape(source),
		keymap.ConflictHostMetadataName: "host7", keymap.ConflictCauseMetadataName: "file-removal",
	})
	return key
}

func TestCopyRestoresAVersionOfADeletedFile(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	large := e2e.GenerateContent(1, 5<<20+17)
	f.Hosts[0].MustWriteFile("scan.pdf", large)
	f.Hosts[0].RunScript("chmod 640 scan.pdf")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("rm scan.pdf")
	f.WaitForTree(e2e.Tree{})
	name := f.Hosts[1].RunScript("find .duplexfs-versions/scan.pdf -type f -perm 640 -printf %f")
	require.Regexp(t, `^\d{8}T\d{6}Z-.+\.pdf$`, name)
	f.Hosts[1].RunScript("cp -a .duplexfs-versions/scan.pdf/" + name + " scan.pdf")
	f.WaitForTree(e2e.Tree{"scan.pdf": large})
	require.Equal(t, "640", f.Hosts[0].RunScript("stat -c %a scan.pdf"))
}

// The readers need more blocks than a mount requests ahead, and some leave theirs unused.
func TestConcurrentReadersOfALargeVersionGetItsBytes(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	f.ImportObject("video.bin", e2e.GenerateContent(1, 33<<20+17))
	f.Hosts[1].RunScript(`version=$(echo .duplexfs-versions/video.bin/*)
		cmp -n 5M "$version" video.bin
		printf '%s\n' 0 1 3000000 20000001 | xargs -P 4 -I OFFSET cmp -i OFFSET "$version" video.bin`)
}

func TestHistoryHasTheVersionsAndRetainedCopiesOfOneKey(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	for _, key := range []string{"doc.txt", "doc.txt.bak", "doc.pdf", "doc"} {
		f.PutObject(key, "first-"+key)
		putRetainedCopy(f, key, "retained-"+key, 0, time.Now())
	}
	f.DeleteObject("doc.txt")
	f.PutObject("doc.txt", "second")
	require.Equal(t, []string{"first-doc.txt", "retained-doc.txt", "second"}, f.Hosts[0].ListHistory(0, "doc.txt"))
	require.Equal(t, []string{"first-doc", "retained-doc"}, f.Hosts[0].ListHistory(0, "doc"))
	require.Empty(t, f.Hosts[0].ListHistory(0, "absent"))
	require.Regexp(t, `^doc\.conflict-\d{8}T\d{6}Z-host7-\w+\.txt$`,
		f.Hosts[0].RunScript("ls .duplexfs-versions/doc.txt | tail -1"))
	require.NotContains(t, f.Hosts[0].RunScript("ls -aR"), ".duplexfs")
	for _, name := range []string{
		"other", "20270101T000000Z-null.txt", "20270101T000000Z-no%20such.txt", "20270101T000000Z-%zz.txt",
	} {
		f.Hosts[0].RequireFailure("cat .duplexfs-versions/doc.txt/"+name, "No such file or directory")
	}
}

func TestHistoryIsReadOnly(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "content")
	for _, command := range []string{
		"echo x > $version", "echo x >> $version", "truncate -s 0 $version", "rm $version",
		"chmod 666 $version", "touch $version",
		"mv $version $version.old", "touch $history/new", "mkdir $history/new", "ln -s doc $history/new",
		"rmdir $history", "mv doc $history/",
	} {
		f.Hosts[0].RequireFailure("history=.duplexfs-versions/doc; version=$(echo $history/*); "+command,
			"Read-only file system")
	}
	f.Hosts[0].RequireFailure("ln .duplexfs-versions/doc/* link", "Invalid cross-device link")
	f.Hosts[0].RequireFailure("flock -s .duplexfs-versions/doc/* true", "No locks available")
	f.Hosts[0].RunScript("df .duplexfs-versions/doc; cd .duplexfs-versions/doc; sync . *; cmp * ../../doc")
	f.WaitForTree(e2e.Tree{"doc": "content"})
}

func TestRenameCannotReplaceTheHistory(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("mkdir forged")
	require.ErrorIs(t, f.Hosts[0].Rename("forged", ".duplexfs-versions"), syscall.EROFS)
	require.Equal(t, "forged", f.Hosts[1].RunScript("ls -A"))
}

func TestKeyNamedLikeTheHistoryStaysReachable(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("a/.duplexfs-versions/doc", "in a directory")
	f.ImportObject("b/.duplexfs-versions", "a file")
	f.WaitForTree(e2e.Tree{"a/.duplexfs-versions/doc": "in a directory", "b/.duplexfs-versions": "a file"})
	f.Hosts[0].RunScript("rm -r a/.duplexfs-versions b")
	f.WaitForTree(e2e.Tree{"a/": ""})
}

func TestUserSeesOnlyTheVersionsThatRecordItAsOwner(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	host := f.Hosts[0]
	f.SaveVersion("doc", "first-user", 1001, "666")
	putRetainedCopy(f, "doc", "first-user-retained", 1001, time.Now())
	f.PutObject("doc", "no-owner")
	f.DeleteObject("doc")
	f.SaveVersion("doc", "second-user", 1002, "644")
	require.Len(t, host.ListHistory(0, "doc"), 4)
	require.Equal(t, []string{"first-user", "first-user-retained"}, host.ListHistory(1001, "doc"))
	require.Equal(t, []string{"second-user"}, host.ListHistory(1002, "doc"))
	require.Empty(t, host.ListHistory(1003, "doc"))
	// Root keeps each version open, so the kernel has its entry and its attributes.
	holder := f.StartProcess(0)
	for _, path := range strings.Fields(host.RunScript("ls -d .duplexfs-versions/doc/*")) {
		_, err := holder.OpenFile(path, 0).ReadToEnd(0)
		require.NoError(t, err)
		host.RequireFailure(e2e.FormatAsUser(1003, "cat "+path), "No such file or directory")
		host.RequireFailure(e2e.FormatAsUser(1003, "stat "+path), "No such file or directory")
		_, err = host.TryScript("exec 3< " + path + "; " + e2e.FormatAsUser(1003, "cat /proc/self/fd/3"))
		require.Error(t, err, "another user has reopened %s", path)
	}
}

func TestOwnerReadsNoVersionThatItCouldNotHaveRead(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.SaveVersion("unreadable", "content", 1001, "244")
	f.Hosts[0].RunScript("mkdir -m 700 private")
	f.SaveVersion("private/doc", "content", 1001, "644")
	f.Hosts[0].RequireFailure(e2e.FormatAsUser(1001, "cat .duplexfs-versions/unreadable/*"), "Permission denied")
	f.Hosts[0].RequireFailure(e2e.FormatAsUser(1001, "ls private/.duplexfs-versions/doc"), "Permission denied")
	require.Equal(t, []string{"content"}, f.Hosts[0].ListHistory(0, "unreadable"))
}

func TestHistoryFollowsTheCertificateOfTheHost(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir inside")
	f.SaveVersion("doc", "of-root", 0, "644")
	f.SaveVersion("doc", "of-nobody", 65534, "644")
	f.PutObject("doc", "no-owner")
	f.PutObject("inside/doc", "inside")
	putRetainedCopy(f, "inside/doc", "retained", 0, time.Now())
	require.Equal(t, []string{"of-nobody"}, f.AddRestrictedHost(pki.Identity{RootSquash: true}).ListHistory(0, "doc"))
	confined := f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/inside/", ReadOnly: true})
	require.Equal(t, []string{"inside", "retained"}, confined.ListHistory(0, "doc"))
}

func TestLongHistoryIsListedInPages(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	const versionCount, retainedCount = 600, 300
	f := e2e.UseSharedCluster(t)
	var expected []string
	for index := range versionCount {
		expected = append(expected, fmt.Sprint("version", index))
		f.PutObject("log", expected[index])
	}
	f.PutObject("log2", "another key")
	for index := range retainedCount {
		expected = append(expected, fmt.Sprint("retained", index))
		putRetainedCopy(f, "log", expected[versionCount+index], 0, time.Unix(int64(index), 0))
	}
	require.ElementsMatch(t, expected, strings.Fields(f.Hosts[0].RunScript("grep -rh . .duplexfs-versions/log")))
}

func TestOwnerThatAPrivateDirectoryExcludedReadsNoRetainedCopyAfterItsRemoval(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	host, releaseExports := f.Hosts[0], f.HoldExports("")
	host.RunScript(`mkdir -m 700 private; mkdir -m 777 public; touch {private/foreign,public/own}.log; chown 1001 */*.log`)
	foreign := host.StartWrite("private/foreign.log", os.O_WRONLY, "secret")
	host.RunScript(`exec 3< <(` +
		e2e.FormatAsUser(1001, `exec 4>> public/own.log; echo; while [ -e public ]; do sleep 0.1; done
		printf own >&4`) + `); read <&3; rm -r private public; cat <&3`)
	require.NoError(t, foreign.Close())
	releaseExports()
	f.RunTool("sync", "/")
	require.NoError(t, f.CompareRetainedCopies(e2e.RetainedCopies{
		"private/foreign.log": {"secret"}, "public/own.log": {"own"},
	}))
	host.RunScript("mkdir -m 755 private public")
	listHistory := func(uid int, directory, name string) []string {
		path := filepath.Join(f.Cluster.Info.Mounts[0].Path, f.Directory, directory)
		return (&e2e.Fixture{T: t}).StartProcessOnMount(path).ListHistory(uid, name)
	}
	require.Equal(t, []string{"secret"}, listHistory(0, "private", "foreign.log"))
	require.Empty(t, listHistory(1001, "private", "foreign.log"))
	require.Equal(t, []string{"own"}, listHistory(1001, "public", "own.log"))
}

func TestFormerOwnerOfARemovedFileReadsNoLaterSave(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript(`touch doc; chown 1001 doc; exec 3<> doc; rm doc
		python3 -c 'import os; os.fchown(3, 0, 0); os.write(3, b"secret"); os.fsync(3)'`)
	f.RequireRetainedCopies(e2e.RetainedCopies{"doc": {"secret"}})
	require.Empty(t, f.Hosts[0].ListHistory(1001, "doc"))
}

func TestCopyWithAttributesDoesNotGiveAwayTheContentThatItReplaces(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	host := f.Hosts[0]
	metadata := map[string]string{"file-owner": "0", "file-group": "0", "file-permissions": "0100600"}
	for name, content := range map[string]string{"written": "public", "emptied": ""} {
		f.PutObjectWithUserMetadata(name, "secret", metadata)
		f.RunTool("sync", f.Directory+"/"+name)
		require.Equal(t, fmt.Sprint("1001:1002:4755:", len(content)), strings.TrimSpace(host.RunScript(fmt.Sprintf(
			`printf '%s' > source; chown 1001:1002 source; chmod 4755 source; cp -p source %s
			stat -c %%u:%%g:%%a:%%s %[2]s`,
			content, name))))
		f.RunTool("sync", "/")
		require.NotContains(t, host.ListHistory(1001, name), "secret")
	}
	f.RequireRetainedCopies(e2e.RetainedCopies{"written": {"secret"}, "emptied": {"secret"}})
	require.NotContains(t, host.ListHistory(1001, "written"), "secret")
	require.NotContains(t, host.ListHistory(1001, "emptied"), "secret")
}
