package test

import (
	"fmt"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// listHistory returns the sorted contents of the versions and retained copies of name that uid can see.
func (p *process) listHistory(uid int, name string) []string {
	p.t.Helper()
	script := `for file in .duplexfs-versions/` + name + `/*; do [[ $file == *"*" ]] || { cat "$file"; echo; }; done`
	return slices.Sorted(slices.Values(strings.Fields(p.runScript(formatAsUser(uid, script)))))
}

func formatAsUser(uid int, script string) string {
	return fmt.Sprintf("LC_ALL=C setpriv --reuid %d --regid %[1]d --clear-groups bash -ec '%s'", uid, script)
}

func (p *process) requireFailure(script, expectedMessage string) {
	p.t.Helper()
	output, err := p.tryScript("export LC_ALL=C; " + script)
	require.Error(p.t, err, script)
	require.Contains(p.t, output, expectedMessage, script)
}

// saveVersion puts content as a version of path with the attributes of a file.
func (f *fixture) saveVersion(path, content string, uid int, mode string) {
	f.t.Helper()
	metadata := map[string]string{
		"file-owner": strconv.Itoa(uid), "file-group": "2000", "file-permissions": "0100" + mode,
	}
	f.putObjectWithUserMetadata(path, content, metadata)
}

// putRetainedCopy stores content as a gateway stores a retained copy of path, and returns its key.
func (f *fixture) putRetainedCopy(path, content string, uid int, copyTime time.Time) string {
	f.t.Helper()
	root := *f
	root.bucket = s3client.New(&f.cluster.Info, "")
	source := f.directory + "/" + path
	key := keymap.MakeRetainedKeys(source, keymap.MaxKeyBytes).FormatKey(copyTime.UnixNano(), "host7", uint64(uid))
	root.putObjectWithUserMetadata(key, content, map[string]string{
		"file-owner": strconv.Itoa(uid), "file-permissions": "0100640",
		keymap.ConflictPathMetadataName: url.PathEscape(source),
		keymap.ConflictHostMetadataName: "host7", keymap.ConflictCauseMetadataName: "file-removal",
	})
	return key
}

func TestCopyRestoresAVersionOfADeletedFile(t *testing.T) {
	skipUnlessRoot(t)
	f := useSharedCluster(t)
	large := generateContent(1, 5<<20+17)
	f.hosts[0].writeFile("scan.pdf", large)
	f.hosts[0].runScript("chmod 640 scan.pdf")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("rm scan.pdf")
	f.waitForTree(tree{})
	name := f.hosts[1].runScript("find .duplexfs-versions/scan.pdf -type f -perm 640 -printf %f")
	require.Regexp(t, `^\d{8}T\d{6}Z-.+\.pdf$`, name)
	f.hosts[1].runScript("cp -a .duplexfs-versions/scan.pdf/" + name + " scan.pdf")
	f.waitForTree(tree{"scan.pdf": large})
	require.Equal(t, "640", f.hosts[0].runScript("stat -c %a scan.pdf"))
}

func TestHistoryHasTheVersionsAndRetainedCopiesOfOneKey(t *testing.T) {
	skipUnlessRoot(t)
	f := useSharedCluster(t)
	for _, key := range []string{"doc.txt", "doc.txt.bak", "doc.pdf", "doc"} {
		f.putObject(key, "first-"+key)
		f.putRetainedCopy(key, "retained-"+key, 0, time.Now())
	}
	f.deleteObject("doc.txt")
	f.putObject("doc.txt", "second")
	require.Equal(t, []string{"first-doc.txt", "retained-doc.txt", "second"}, f.hosts[0].listHistory(0, "doc.txt"))
	require.Equal(t, []string{"first-doc", "retained-doc"}, f.hosts[0].listHistory(0, "doc"))
	require.Empty(t, f.hosts[0].listHistory(0, "absent"))
	require.Regexp(t, `^doc\.conflict-\d{8}T\d{6}Z-host7-\w+\.txt$`,
		f.hosts[0].runScript("ls .duplexfs-versions/doc.txt | tail -1"))
	require.NotContains(t, f.hosts[0].runScript("ls -aR"), ".duplexfs")
	for _, name := range []string{
		"other", "20270101T000000Z-null.txt", "20270101T000000Z-no%20such.txt", "20270101T000000Z-%zz.txt",
	} {
		f.hosts[0].requireFailure("cat .duplexfs-versions/doc.txt/"+name, "No such file or directory")
	}
}

func TestHistoryIsReadOnly(t *testing.T) {
	skipUnlessRoot(t)
	f := useSharedCluster(t)
	f.importObject("doc", "content")
	for _, command := range []string{
		"echo x > $version", "echo x >> $version", "truncate -s 0 $version", "rm $version",
		"chmod 666 $version", "touch $version",
		"mv $version $version.old", "touch $history/new", "mkdir $history/new", "ln -s doc $history/new",
		"rmdir $history", "mv doc $history/",
	} {
		f.hosts[0].requireFailure("history=.duplexfs-versions/doc; version=$(echo $history/*); "+command,
			"Read-only file system")
	}
	f.hosts[0].requireFailure("ln .duplexfs-versions/doc/* link", "Invalid cross-device link")
	f.hosts[0].requireFailure("flock -s .duplexfs-versions/doc/* true", "No locks available")
	f.hosts[0].runScript("df .duplexfs-versions/doc; cd .duplexfs-versions/doc; sync . *; cmp * ../../doc")
	f.waitForTree(tree{"doc": "content"})
}

func TestRenameCannotReplaceTheHistory(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("mkdir forged")
	require.ErrorIs(t, f.hosts[0].Rename("forged", ".duplexfs-versions"), syscall.EROFS)
	require.Equal(t, "forged", f.hosts[1].runScript("ls -A"))
}

func TestKeyNamedLikeTheHistoryStaysReachable(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("a/.duplexfs-versions/doc", "in a directory")
	f.importObject("b/.duplexfs-versions", "a file")
	f.waitForTree(tree{"a/.duplexfs-versions/doc": "in a directory", "b/.duplexfs-versions": "a file"})
	f.hosts[0].runScript("rm -r a/.duplexfs-versions b")
	f.waitForTree(tree{"a/": ""})
}

func TestUserSeesOnlyTheVersionsThatRecordItAsOwner(t *testing.T) {
	f := startSmallCluster(t)
	host := f.hosts[0]
	f.saveVersion("doc", "first-user", 1001, "666")
	f.putRetainedCopy("doc", "first-user-retained", 1001, time.Now())
	f.putObject("doc", "no-owner")
	f.deleteObject("doc")
	f.saveVersion("doc", "second-user", 1002, "644")
	require.Len(t, host.listHistory(0, "doc"), 4)
	require.Equal(t, []string{"first-user", "first-user-retained"}, host.listHistory(1001, "doc"))
	require.Equal(t, []string{"second-user"}, host.listHistory(1002, "doc"))
	require.Empty(t, host.listHistory(1003, "doc"))
	// Root keeps each version open, so the kernel has its entry and its attributes.
	holder := f.startProcess(0)
	for _, path := range strings.Fields(host.runScript("ls -d .duplexfs-versions/doc/*")) {
		_, err := holder.openFile(path, 0).ReadToEnd(0)
		require.NoError(t, err)
		host.requireFailure(formatAsUser(1003, "cat "+path), "No such file or directory")
		host.requireFailure(formatAsUser(1003, "stat "+path), "No such file or directory")
		_, err = host.tryScript("exec 3< " + path + "; " + formatAsUser(1003, "cat /proc/self/fd/3"))
		require.Error(t, err, "another user has reopened %s", path)
	}
}

func TestOwnerReadsNoVersionThatItCouldNotHaveRead(t *testing.T) {
	f := startSmallCluster(t)
	f.saveVersion("unreadable", "content", 1001, "244")
	f.hosts[0].runScript("mkdir -m 700 private")
	f.saveVersion("private/doc", "content", 1001, "644")
	f.hosts[0].requireFailure(formatAsUser(1001, "cat .duplexfs-versions/unreadable/*"), "Permission denied")
	f.hosts[0].requireFailure(formatAsUser(1001, "ls private/.duplexfs-versions/doc"), "Permission denied")
	require.Equal(t, []string{"content"}, f.hosts[0].listHistory(0, "unreadable"))
}

func TestHistoryFollowsTheCertificateOfTheHost(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir inside")
	f.saveVersion("doc", "of-root", 0, "644")
	f.saveVersion("doc", "of-nobody", 65534, "644")
	f.putObject("doc", "no-owner")
	f.putObject("inside/doc", "inside")
	f.putRetainedCopy("inside/doc", "retained", 0, time.Now())
	require.Equal(t, []string{"of-nobody"}, f.addRestrictedHost(pki.Identity{RootSquash: true}).listHistory(0, "doc"))
	confined := f.addRestrictedHost(pki.Identity{Prefix: f.directory + "/inside/", ReadOnly: true})
	require.Equal(t, []string{"inside", "retained"}, confined.listHistory(0, "doc"))
}

func TestLongHistoryIsListedInPages(t *testing.T) {
	skipUnlessRoot(t)
	const versionCount, retainedCount = 600, 300
	f := useSharedCluster(t)
	var expected []string
	for index := range versionCount {
		expected = append(expected, fmt.Sprint("version", index))
		f.putObject("log", expected[index])
	}
	f.putObject("log2", "another key")
	for index := range retainedCount {
		expected = append(expected, fmt.Sprint("retained", index))
		f.putRetainedCopy("log", expected[versionCount+index], 0, time.Unix(int64(index), 0))
	}
	require.ElementsMatch(t, expected, strings.Fields(f.hosts[0].runScript("grep -rh . .duplexfs-versions/log")))
}

func TestOwnerThatAPrivateDirectoryExcludedReadsNoRetainedCopyAfterItsRemoval(t *testing.T) {
	f := startSmallCluster(t)
	host, releaseExports := f.hosts[0], f.holdExports("")
	host.runScript(`mkdir -m 700 private; mkdir -m 777 public; touch {private/foreign,public/own}.log; chown 1001 */*.log`)
	foreign := host.startWrite("private/foreign.log", os.O_WRONLY, "secret")
	host.runScript(`exec 3< <(` + formatAsUser(1001, `exec 4>> public/own.log; echo; while [ -e public ]; do sleep 0.1; done
		printf own >&4`) + `); read <&3; rm -r private public; cat <&3`)
	require.NoError(t, foreign.Close())
	releaseExports()
	f.runTool("sync", "/")
	root := (&fixture{t: t}).startProcessOnMount(f.cluster.Info.Mounts[0].Path)
	require.Equal(t, []string{"secret"}, root.listHistory(0, "foreign.log"))
	require.Empty(t, root.listHistory(1001, "foreign.log"))
	require.Equal(t, []string{"own"}, root.listHistory(1001, "own.log"))
}

func TestFormerOwnerOfARemovedFileReadsNoLaterSave(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript(`touch doc; chown 1001 doc; exec 3<> doc; rm doc
		python3 -c 'import os; os.fchown(3, 0, 0); os.write(3, b"secret"); os.fsync(3)'`)
	f.requireRetainedCopies(retainedCopies{"doc": {"secret"}})
	require.Empty(t, f.hosts[0].listHistory(1001, "doc"))
}

func TestCopyWithAttributesDoesNotGiveAwayTheContentThatItReplaces(t *testing.T) {
	f := startSmallCluster(t)
	host := f.hosts[0]
	metadata := map[string]string{"file-owner": "0", "file-group": "0", "file-permissions": "0100600"}
	for name, content := range map[string]string{"written": "public", "emptied": ""} {
		f.putObjectWithUserMetadata(name, "secret", metadata)
		f.runTool("sync", f.directory+"/"+name)
		require.Equal(t, fmt.Sprint("1001:1002:4755:", len(content)), strings.TrimSpace(host.runScript(fmt.Sprintf(
			`printf '%s' > source; chown 1001:1002 source; chmod 4755 source; cp -p source %s
			stat -c %%u:%%g:%%a:%%s %[2]s`,
			content, name))))
		f.runTool("sync", "/")
		require.NotContains(t, host.listHistory(1001, name), "secret")
	}
	f.requireRetainedCopies(retainedCopies{"written": {"secret"}, "emptied": {"secret"}})
	require.NotContains(t, host.listHistory(1001, "written"), "secret")
	require.NotContains(t, host.listHistory(1001, "emptied"), "secret")
}
