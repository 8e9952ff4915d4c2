package contract

import (
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/testbuild"
)

// waitForOrderedWrite waits until every shard can prove that the current version of key precedes a later write.
func waitForOrderedWrite(f *e2e.Fixture, key string) {
	f.T.Helper()
	f.WaitForWriteAge(key, 3*time.Second)
}

func TestPutDuringTemporaryFileSurvivesAnyRenames(t *testing.T) {
	for name, test := range map[string]struct {
		script   string
		expected e2e.Tree
	}{
		"backup": {"mv doc doc.bak; mv doc.tmp doc; rm doc.bak", e2e.Tree{"doc": "file", "doc.conflict": "object"}},
		"unlink": {"rm doc; mv doc.tmp doc", e2e.Tree{"doc": "file", "doc.conflict": "object"}},
		"two-renames": {
			"mkdir d; mv doc.tmp d/new; mv d/new doc; rmdir d", e2e.Tree{"doc": "object", "doc.conflict": "file"},
		},
		"rewritten": {
			"printf again > doc.tmp; mv doc.tmp new; mv new doc", e2e.Tree{"doc": "object", "doc.conflict": "again"},
		},
		"target-edited":  {"printf +edit >> doc; mv doc.tmp doc", e2e.Tree{"doc": "object+edit", "doc.conflict": "file"}},
		"target-returns": {"mv doc away; mv away doc; mv doc.tmp doc", e2e.Tree{"doc": "object", "doc.conflict": "file"}},
		"resolved":       {"mv doc.tmp doc; mv doc.conflict-* doc", e2e.Tree{"doc": "file"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.ImportObject("doc", "base")
			f.Hosts[0].MustWriteFile("doc.tmp", "file")
			f.ImportObject("doc", "object")
			f.Hosts[0].RunScript(test.script)
			f.WaitForTree(test.expected)
		})
	}
}

func TestTemporaryFileLosesToPutDespiteClockJumpsAndElections(t *testing.T) {
	const directoryCount = 4 // Some are on another shard than the targets.
	f, clockDirectory := e2e.StartClusterWithSettableClocks(t, devcluster.Config{})
	forEachIndex := func(script string) {
		f.Hosts[0].RunScript(fmt.Sprintf("for i in $(seq 0 %d); do %s; done", directoryCount-1, script))
	}
	forEachIndex("mkdir d$i; printf file > d$i/tmp")
	for _, gateway := range f.Cluster.Gateways {
		require.NoError(t, testbuild.SetClockOffset(clockDirectory, gateway.PID(), -10*time.Minute))
	}
	expected := e2e.Tree{}
	for index := range directoryCount {
		name := fmt.Sprint("doc", index)
		f.ImportObject(name, "object")
		expected[name], expected[name+".conflict"] = "object", "file"
	}
	for _, gateway := range f.Cluster.Gateways {
		gateway.Kill()
	}
	for _, gateway := range f.Cluster.Gateways {
		require.NoError(t, gateway.Restart(t.Context()))
	}
	forEachIndex("mv d$i/tmp doc$i; rmdir d$i")
	f.WaitForTree(expected)
}

func TestTemporaryFileInAnotherDirectoryReplacesEarlierPut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	expected := e2e.Tree{}
	for index := range 4 {
		name := fmt.Sprint("doc", index)
		f.ImportObject(name, "object")
		expected[name] = "file"
	}
	waitForOrderedWrite(f, "doc3") // Host 1 has not seen the imports, so they must be older by a margin.
	f.Hosts[1].RunScript(
		"for name in doc*; do mkdir $name.d; printf file > $name.d/tmp; mv $name.d/tmp $name; rmdir $name.d; done")
	f.WaitForTree(expected)
}

func TestSlowWriterReplacesPutThatItsHostHadJustSeen(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	expected := e2e.Tree{}
	for index := range 4 {
		name := fmt.Sprint("doc", index)
		require.NoError(t, f.Hosts[0].Mkdir(name+".d"))
		f.ImportObject(name, "object")
		f.Hosts[0].MustWriteFile(name+".d/tmp", "file")
		expected[name] = "file"
	}
	f.Hosts[0].RunScript("sleep 2; for name in doc?; do mv $name.d/tmp $name; rmdir $name.d; done")
	f.WaitForTree(expected)
}

func TestStaleReaderThatReplacesFileKeepsThePut(t *testing.T) {
	for name, replaceFile := range map[string]func(*e2e.Process) error{
		"truncate": func(p *e2e.Process) error { return p.WriteFile("doc", []byte("edited text")) },
		"overwrite": func(p *e2e.Process) error {
			return p.StartWrite("doc", os.O_RDWR, "edited text").Close()
		},
		"rename": func(p *e2e.Process) error {
			return errors.Join(p.WriteFile("tmp", []byte("edited text")), p.Rename("tmp", "doc"))
		},
		"backup": func(p *e2e.Process) error {
			return errors.Join(p.Rename("doc", "bak"), p.WriteFile("doc", []byte("edited text")), p.Unlink("bak"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			editor := f.StartProcess(0)
			f.ImportObject("doc", "base")
			editor.RequireContent("doc", "base")
			f.ImportObject("doc", "object")
			f.Hosts[0].RequireContent("doc", "object") // another process
			require.NoError(t, errors.Join(replaceFile(editor), replaceFile(editor)))
			f.WaitForTree(e2e.Tree{"doc": "edited text", "doc.conflict": "object"})
		})
		t.Run(name+"-after-second-read", func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			for _, body := range []string{"base", "object"} {
				f.ImportObject("doc", body)
				f.Hosts[0].RequireContent("doc", body)
			}
			require.NoError(t, replaceFile(f.Hosts[0]))
			f.WaitForTree(e2e.Tree{"doc": "edited text"})
		})
	}
}

func TestSaveDuringSlowPutKeepsBothBodies(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "base")
	object := e2e.GenerateContent(1, 12<<20)
	body, sender := io.Pipe()
	result := make(chan error, 1)
	go func() {
		_, err := f.Bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey("doc"), Body: struct{ io.Reader }{body},
			ContentLength: aws.Int64(int64(len(object))),
		}, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
		body.CloseWithError(err)
		result <- err
	}()
	_, err := io.WriteString(sender, object[:len(object)-1])
	require.NoError(t, err)
	f.Hosts[0].MustWriteFile("doc", "file")
	f.WaitForObject("doc", "file")
	_, err = io.WriteString(sender, object[len(object)-1:])
	require.NoError(t, errors.Join(err, sender.Close(), <-result))
	f.WaitForTree(e2e.Tree{"doc": object, e2e.RetainedPrefix + "doc": "file"})
}

func TestPutThatRulesOutRaceLeavesNoConflictCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, name := range []string{"later", "equal"} {
		f.Hosts[0].MustWriteFile(name, "file")
		f.WaitForObject(name, "file")
	}
	f.PutObject("equal", "file")
	f.Hosts[0].RunScript("chmod 600 later")
	f.RunTool("sync", f.Directory)
	f.PutObject("later", "object")
	f.RunTool("sync", f.Directory)
	f.WaitForTree(e2e.Tree{"equal": "file", "later": "object"})
	f.RequireRetainedCopies(e2e.RetainedCopies{"later": {"file"}})
}

func TestWritesThatLandAfterTheirRetriesAreRepaired(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: e2e.LongLease})
	f.ImportObject("restored", "base")
	// The delay exceeds the gateway's timeout of 10 s plus its wait of 25 s.
	f.ApplyToGateways(control.Rule{
		Action: control.Delay, Delay: 55 * time.Second, Operations: e2e.WriteOperations, KeyPrefix: f.Bucket.Prefix + "re",
	})
	f.Hosts[0].MustWriteFile("removed", "file")
	require.NoError(t, f.Hosts[0].Unlink("restored"))
	f.WaitUntil(func() error {
		statistics, err := f.Cluster.StoreAdmin().GetStatistics(t.Context())
		if err == nil && statistics.HeldRequests < 2 {
			return fmt.Errorf("the store holds %d requests", statistics.HeldRequests)
		}
		return err
	})
	f.SetStoreFaults(control.Faults{})
	f.WaitForTree(e2e.Tree{"removed": "file"})
	require.NoError(t, f.Hosts[0].Unlink("removed"))
	f.Hosts[0].MustWriteFile("restored", "base")
	f.WaitForTree(e2e.Tree{"restored": "base"})
	f.WaitForHeldRequests(false)
	f.WaitUntil(func() error {
		if versions := f.ReadAllVersions()["removed"]; len(versions) != 2 {
			return fmt.Errorf("the key has the versions %q, expected the retry and the late write", versions)
		}
		return nil
	})
	f.WaitForTree(e2e.Tree{"restored.conflict": "base"})
}
