package sync

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestLargeFileThatIsRenamedDuringEachUploadIsExported(t *testing.T) {
	const size = 20 << 20
	f := e2e.StartMinimalCluster(t)
	f.ApplyToGateways(control.Rule{
		Action: control.Delay, Delay: 5 * time.Second, Operations: []string{"UploadPart"}, KeyPrefix: f.Bucket.Prefix,
	})
	f.Hosts[0].RunScript(fmt.Sprintf("mkdir 0 1; truncate -s %d 0/0", size))
	path, renameCount := "0/0", 0
	f.WaitUntil(func() error {
		renameCount++
		file, target := f.Hosts[0].OpenFile(path, os.O_WRONLY), fmt.Sprint(renameCount%2, "/", renameCount)
		require.NoError(t, errors.Join(file.WriteRange(0, []byte(target)), file.Close(), f.Hosts[0].Rename(path, target)))
		path = target
		time.Sleep(time.Second) // Each name lasts long enough for its upload to start.
		if len(f.ReadAllVersions()) == 0 {
			return fmt.Errorf("the bucket has no version after %d renames", renameCount)
		}
		return nil
	})
	f.SetStoreFaults(control.Faults{})
	f.WaitForTree(e2e.Tree{"0/": "", "1/": "", path: path + strings.Repeat("\x00", size-len(path))})
}

func TestLargeFileThatIsRecreatedDuringEachUploadIsExported(t *testing.T) {
	for name, vacateName := range map[string]string{ // The gateway checks an upload once per second.
		"unlink":              "rm report; sleep 1.5",
		"backup":              "mv report backup; rm backup; sleep 1.5",
		"backup during write": "mv report backup; { sleep 1.5; truncate -s 9M /dev/stdout; } > report; rm backup",
	} {
		t.Run(name, func(t *testing.T) {
			const size = 9 << 20
			f := e2e.StartMinimalCluster(t)
			f.ApplyToGateways(control.Rule{
				Action: control.Delay, Delay: 4 * time.Second, Operations: []string{"UploadPart"}, KeyPrefix: f.Bucket.Prefix,
			})
			createFile := fmt.Sprintf("truncate -s %d report", size)
			f.WaitUntil(func() error {
				f.Hosts[0].RunScript(createFile + "; sleep 1; " + vacateName)
				if len(f.ReadAllVersions()["report"]) == 0 {
					return errors.New("the bucket has no version of the file")
				}
				return nil
			})
			f.SetStoreFaults(control.Faults{})
			f.Hosts[0].RunScript("rm -f report")
			f.WaitForTree(e2e.Tree{})
		})
	}
}

func TestEachUploadUnderAReusedTemporaryNameIsAborted(t *testing.T) {
	for name, secondTarget := range map[string]string{"two targets": "second", "one target": "first"} {
		t.Run(name, func(t *testing.T) {
			const size = 9 << 20
			f, expected := e2e.StartMinimalCluster(t), e2e.Tree{}
			f.ApplyToGateways(control.Rule{
				Action: control.Hold, Operations: []string{"UploadPart"}, KeyPrefix: f.Bucket.Prefix + "temporary",
			})
			for _, target := range []string{"first", secondTarget} {
				countUploads := f.StartRequestCounter("CreateMultipartUpload")
				countAborts := f.StartRequestCounter("AbortMultipartUpload")
				f.Hosts[0].RunScript(fmt.Sprintf("{ printf %d; head -c %d /dev/zero; } | cat > temporary", len(expected), size-1))
				waitForFirstRequest(f, countUploads)
				require.NoError(t, f.Hosts[0].Rename("temporary", target))
				renameTime := time.Now()
				waitForFirstRequest(f, countAborts)
				require.Less(t, time.Since(renameTime), 18*time.Second,
					"the upload continued until its key had been vacant for 20 s")
				expected[target] = fmt.Sprint(len(expected)) + strings.Repeat("\x00", size-1)
				f.WaitForTree(expected)
			}
		})
	}
}

// renameDuringExport renames a new file from "old" to "new" while its export is in flight. existing has the other keys
// of the bucket.
func renameDuringExport(f *e2e.Fixture, existing e2e.Tree) {
	t := f.T
	existing["old"] = "file"
	holdWrites := func(keys ...string) { // A request is released with the rule that has caught it.
		var faults control.Faults
		for _, key := range keys {
			faults.Rules = append(faults.Rules, control.Rule{
				Action: control.Hold, Operations: e2e.WriteOperations, KeyPrefix: f.Bucket.Prefix + key,
			})
		}
		f.SetStoreFaults(faults)
	}
	f.RunTool("sync", f.Directory)
	holdWrites("new", "old")
	f.Hosts[0].MustWriteFile("old", "file")
	f.WaitForHeldRequests(true)
	require.NoError(t, f.Hosts[0].Rename("old", "new"))
	holdWrites("new")
	// The export and the delete of another file take longer than a delete of the old key would.
	f.Hosts[0].MustWriteFile("other", "file")
	f.WaitForObject("other", "file")
	require.NoError(t, f.Hosts[0].Unlink("other"))
	f.WaitUntil(func() error { return f.CompareBucket(existing) })
	f.SetStoreFaults(control.Faults{})
	f.WaitForTree(e2e.Tree{"new": "file"})
}

func TestRenameDuringExportKeepsTheOldKeyUntilTheNewOneExists(t *testing.T) {
	renameDuringExport(e2e.StartMinimalCluster(t), e2e.Tree{})
}

func TestRenameDuringExportKeepsTheMetadataOfTheReplacedObject(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.PutObjectWithUserMetadata("new", "object", map[string]string{"claim": "4711"})
	renameDuringExport(f, e2e.Tree{"new": "object"})
	require.Equal(t, "4711", f.HeadObject("new").Metadata["claim"])
}

func TestHugeSparseFilesDoNotBlockTheSaveOfALargeFile(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"UploadPart"}, KeyPrefix: f.Bucket.Prefix + "huge",
	})
	countUploads := f.StartRequestCounter("CreateMultipartUpload")
	f.Hosts[0].RunScript("truncate -s 64G huge{1,2,3,4}")
	waitForFirstRequest(f, func() int { return countUploads() / 4 })
	f.Hosts[0].RunScript("truncate -s 65M large; rm huge*")
	f.WaitForTree(e2e.Tree{"large": strings.Repeat("\x00", 65<<20)})
}

func waitForFirstRequest(f *e2e.Fixture, countRequests func() int) {
	f.T.Helper()
	f.WaitUntil(func() error {
		if countRequests() == 0 {
			return errors.New("the gateway has not sent the request")
		}
		return nil
	})
}

func TestBacklogOfLargeFilesSlowsOnlyTheirWriters(t *testing.T) {
	f := e2e.FillLargeFileBacklog(t, 2)
	require.NoError(t, e2e.SaveLargeFile(f.Hosts[1], "other"))
	f.Hosts[0].MustWriteFile("small", "content")
	f.WaitForObject("small", "content")
}

func TestUploadOfRemovedContentIsAborted(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ApplyToGateways(control.Rule{
		Action: control.Delay, Delay: 8 * time.Second, Operations: []string{"UploadPart"}, KeyPrefix: f.Bucket.Prefix,
	})
	for _, step := range []struct {
		script   string
		expected e2e.Tree
	}{
		{"rm huge", e2e.Tree{}},
		{"printf truncated >huge", e2e.Tree{"huge": "truncated"}},
		{"printf replaced >new; mv new huge", e2e.Tree{"huge": "replaced"}},
	} {
		countUploads := f.StartRequestCounter("CreateMultipartUpload")
		countAborts := f.StartRequestCounter("AbortMultipartUpload")
		f.Hosts[0].RunScript("truncate -s 64G huge")
		waitForFirstRequest(f, countUploads)
		f.Hosts[0].RunScript(step.script)
		waitForFirstRequest(f, countAborts)
		f.WaitForTree(step.expected)
	}
}

func TestBusyLargeFileAddsFewVersions(t *testing.T) {
	const fileSize, exportInterval = 8 << 20, 8 * time.Second
	f := e2e.UseSharedCluster(t)
	startTime, expected := time.Now(), strings.Repeat("x", fileSize)
	f.Hosts[0].MustWriteFile("log", expected)
	f.Hosts[0].RunScript("for line in {1..60}; do echo >>log; sleep 0.1; done")
	f.WaitForObject("log", expected+strings.Repeat("\n", 60))
	versions, err := f.Bucket.ListVersions(t.Context())
	require.NoError(t, err)
	require.LessOrEqual(t, len(versions["log"]), 2+int(time.Since(startTime)/exportInterval))
}

func TestMoveSlowsDownWhenItsPrefixIsThrottled(t *testing.T) {
	const fileCount = 3000
	f := e2e.StartMinimalCluster(t)
	var uploads errgroup.Group
	uploads.SetLimit(32)
	for index := range fileCount {
		uploads.Go(func() error {
			_, err := f.Bucket.PutObject(t.Context(), fmt.Sprint("old/", index), nil)
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	f.RunTool("sync", f.Directory)

	f.SetStoreFaults(control.Faults{PrefixWriteRate: 500})
	countCopies := f.StartRequestCounter("CopyObject")
	countPuts := f.StartRequestCounter("PutObject")
	require.NoError(t, f.Hosts[0].Rename("old", "new"))
	f.RunTool("drain")
	requestCount := countCopies() + countPuts()
	t.Logf("%d write requests copied %d files", requestCount, fileCount)
	require.GreaterOrEqual(t, requestCount, fileCount)
	require.Less(t, requestCount, fileCount*3/2)
}
