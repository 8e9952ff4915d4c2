package test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func TestLargeFileThatIsRenamedDuringEachUploadIsExported(t *testing.T) {
	const size = 20 << 20
	f := startMinimalCluster(t)
	f.applyToGateways(control.Rule{Action: control.Delay, Delay: 5 * time.Second, Operations: []string{"UploadPart"}, KeyPrefix: f.bucket.Prefix})
	f.hosts[0].runScript(fmt.Sprintf("mkdir 0 1; truncate -s %d 0/0", size))
	path, renameCount := "0/0", 0
	f.waitUntil(func() error {
		renameCount++
		file, target := f.hosts[0].openFile(path, os.O_WRONLY), fmt.Sprint(renameCount%2, "/", renameCount)
		require.NoError(t, errors.Join(file.WriteRange(0, []byte(target)), file.Close(), f.hosts[0].Rename(path, target)))
		path = target
		time.Sleep(time.Second) // Each name lasts long enough for its upload to start.
		if len(f.readAllVersions()) == 0 {
			return fmt.Errorf("the bucket has no version after %d renames", renameCount)
		}
		return nil
	})
	f.setStoreFaults(control.Faults{})
	f.waitForTree(tree{"0/": "", "1/": "", path: path + strings.Repeat("\x00", size-len(path))})
}

func TestLargeFileThatIsRecreatedDuringEachUploadIsExported(t *testing.T) {
	for name, vacateName := range map[string]string{ // The gateway checks an upload once per second.
		"unlink":              "rm report; sleep 1.5",
		"backup":              "mv report backup; rm backup; sleep 1.5",
		"backup during write": "mv report backup; { sleep 1.5; truncate -s 9M /dev/stdout; } > report; rm backup",
	} {
		t.Run(name, func(t *testing.T) {
			const size = 9 << 20
			f := startMinimalCluster(t)
			f.applyToGateways(control.Rule{Action: control.Delay, Delay: 4 * time.Second, Operations: []string{"UploadPart"}, KeyPrefix: f.bucket.Prefix})
			createFile := fmt.Sprintf("truncate -s %d report", size)
			f.waitUntil(func() error {
				f.hosts[0].runScript(createFile + "; sleep 1; " + vacateName)
				if len(f.readAllVersions()["report"]) == 0 {
					return errors.New("the bucket has no version of the file")
				}
				return nil
			})
			f.setStoreFaults(control.Faults{})
			f.hosts[0].runScript("rm -f report")
			f.waitForTree(tree{})
		})
	}
}

func TestEachUploadUnderAReusedTemporaryNameIsAborted(t *testing.T) {
	for name, secondTarget := range map[string]string{"two targets": "second", "one target": "first"} {
		t.Run(name, func(t *testing.T) {
			const size = 9 << 20
			f, expected := startMinimalCluster(t), tree{}
			f.applyToGateways(control.Rule{Action: control.Hold, Operations: []string{"UploadPart"}, KeyPrefix: f.bucket.Prefix + "temporary"})
			for _, target := range []string{"first", secondTarget} {
				countUploads, countAborts := f.startRequestCounter("CreateMultipartUpload"), f.startRequestCounter("AbortMultipartUpload")
				f.hosts[0].runScript(fmt.Sprintf("{ printf %d; head -c %d /dev/zero; } | cat > temporary", len(expected), size-1))
				f.waitForFirstRequest(countUploads)
				require.NoError(t, f.hosts[0].Rename("temporary", target))
				renameTime := time.Now()
				f.waitForFirstRequest(countAborts)
				require.Less(t, time.Since(renameTime), 18*time.Second, "the upload continued until its key had been vacant for 20 s")
				expected[target] = fmt.Sprint(len(expected)) + strings.Repeat("\x00", size-1)
				f.waitForTree(expected)
			}
		})
	}
}

// renameDuringExport renames a new file from "old" to "new" while its export is in flight. existing has the other keys of the bucket.
func (f *fixture) renameDuringExport(existing tree) {
	t := f.t
	existing["old"] = "file"
	holdWrites := func(key string) {
		f.applyToGateways(control.Rule{Action: control.Hold, Operations: writeOperations, KeyPrefix: f.bucket.Prefix + key})
	}
	f.runTool("sync", f.directory)
	holdWrites("")
	f.hosts[0].writeFile("old", "file")
	f.waitForHeldRequests(true)
	require.NoError(t, f.hosts[0].Rename("old", "new"))
	holdWrites("new")
	// The export and the delete of another file take longer than a delete of the old key would.
	f.hosts[0].writeFile("other", "file")
	f.waitForObject("other", "file")
	require.NoError(t, f.hosts[0].Unlink("other"))
	f.waitUntil(func() error { return f.compareBucket(existing) })
	f.setStoreFaults(control.Faults{})
	f.waitForTree(tree{"new": "file"})
}

func TestRenameDuringExportKeepsTheOldKeyUntilTheNewOneExists(t *testing.T) {
	startMinimalCluster(t).renameDuringExport(tree{})
}

func TestRenameDuringExportKeepsTheMetadataOfTheReplacedObject(t *testing.T) {
	f := startMinimalCluster(t)
	f.putObjectWithUserMetadata("new", "object", map[string]string{"claim": "4711"})
	f.renameDuringExport(tree{"new": "object"})
	require.Equal(t, "4711", f.headObject("new").Metadata["claim"])
}

func TestHugeSparseFilesDoNotBlockTheSaveOfALargeFile(t *testing.T) {
	f := startMinimalCluster(t)
	f.applyToGateways(control.Rule{Action: control.Hold, Operations: []string{"UploadPart"}, KeyPrefix: f.bucket.Prefix + "huge"})
	countUploads := f.startRequestCounter("CreateMultipartUpload")
	f.hosts[0].runScript("truncate -s 64G huge{1,2,3,4}")
	f.waitForFirstRequest(func() int { return countUploads() / 4 })
	f.hosts[0].runScript("truncate -s 65M large; rm huge*")
	f.waitForTree(tree{"large": strings.Repeat("\x00", 65<<20)})
}
