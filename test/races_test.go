package test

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
	"duplexfs.dev/duplexfs/internal/testing/verify/testbuild"
)

// waitForWriteAge waits until the gateways have the current version of key, and it is at least age old.
func (f *fixture) waitForWriteAge(key string, age time.Duration) {
	f.t.Helper()
	const timeResolution = time.Second
	f.runTool("sync", f.directory+"/"+key)
	time.Sleep(time.Until(f.headObject(key).LastModified.Add(age + timeResolution)))
}

// waitForOrderedWrite waits until every shard can prove that the current version of key precedes a later write.
func (f *fixture) waitForOrderedWrite(key string) {
	f.t.Helper()
	f.waitForWriteAge(key, 3*time.Second)
}

func TestPutDuringTemporaryFileSurvivesAnyRenames(t *testing.T) {
	for name, test := range map[string]struct {
		script   string
		expected tree
	}{
		"backup":         {"mv doc doc.bak; mv doc.tmp doc; rm doc.bak", tree{"doc": "file", "doc.conflict": "object"}},
		"unlink":         {"rm doc; mv doc.tmp doc", tree{"doc": "file", "doc.conflict": "object"}},
		"two-renames":    {"mkdir d; mv doc.tmp d/new; mv d/new doc; rmdir d", tree{"doc": "object", "doc.conflict": "file"}},
		"rewritten":      {"printf again > doc.tmp; mv doc.tmp new; mv new doc", tree{"doc": "object", "doc.conflict": "again"}},
		"target-edited":  {"printf +edit >> doc; mv doc.tmp doc", tree{"doc": "object+edit", "doc.conflict": "file"}},
		"target-returns": {"mv doc away; mv away doc; mv doc.tmp doc", tree{"doc": "object", "doc.conflict": "file"}},
		"resolved":       {"mv doc.tmp doc; mv doc.conflict-* doc", tree{"doc": "file"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.importObject("doc", "base")
			f.hosts[0].writeFile("doc.tmp", "file")
			f.importObject("doc", "object")
			f.hosts[0].runScript(test.script)
			f.waitForTree(test.expected)
		})
	}
}

func TestTemporaryFileLosesToPutDespiteClockJumpsAndElections(t *testing.T) {
	const directoryCount = 4 // Some are on another shard than the targets.
	f, clockDirectory := startClusterWithSettableClocks(t, devcluster.Config{})
	forEachIndex := func(script string) {
		f.hosts[0].runScript(fmt.Sprintf("for i in $(seq 0 %d); do %s; done", directoryCount-1, script))
	}
	forEachIndex("mkdir d$i; printf file > d$i/tmp")
	for _, gateway := range f.cluster.Gateways {
		require.NoError(t, testbuild.SetClockOffset(clockDirectory, gateway.PID(), -10*time.Minute))
	}
	expected := tree{}
	for index := range directoryCount {
		name := fmt.Sprint("doc", index)
		f.importObject(name, "object")
		expected[name], expected[name+".conflict"] = "object", "file"
	}
	for _, gateway := range f.cluster.Gateways {
		gateway.Kill()
	}
	for _, gateway := range f.cluster.Gateways {
		require.NoError(t, gateway.Restart(t.Context()))
	}
	forEachIndex("mv d$i/tmp doc$i; rmdir d$i")
	f.waitForTree(expected)
}

func TestTemporaryFileInAnotherDirectoryReplacesEarlierPut(t *testing.T) {
	f := useSharedCluster(t)
	expected := tree{}
	for index := range 4 {
		name := fmt.Sprint("doc", index)
		f.importObject(name, "object")
		expected[name] = "file"
	}
	f.waitForOrderedWrite("doc3") // Host 1 has not seen the imports, so they must be older by a margin.
	f.hosts[1].runScript("for name in doc*; do mkdir $name.d; printf file > $name.d/tmp; mv $name.d/tmp $name; rmdir $name.d; done")
	f.waitForTree(expected)
}

func TestSlowWriterReplacesPutThatItsHostHadJustSeen(t *testing.T) {
	f := useSharedCluster(t)
	expected := tree{}
	for index := range 4 {
		name := fmt.Sprint("doc", index)
		require.NoError(t, f.hosts[0].Mkdir(name+".d"))
		f.importObject(name, "object")
		f.hosts[0].writeFile(name+".d/tmp", "file")
		expected[name] = "file"
	}
	f.hosts[0].runScript("sleep 2; for name in doc?; do mv $name.d/tmp $name; rmdir $name.d; done")
	f.waitForTree(expected)
}

func TestStaleReaderThatReplacesFileKeepsThePut(t *testing.T) {
	for name, replaceFile := range map[string]func(*process) error{
		"truncate": func(p *process) error { return p.WriteFile("doc", []byte("edited text")) },
		"overwrite": func(p *process) error {
			return p.startWrite("doc", os.O_RDWR, "edited text").Close()
		},
		"rename": func(p *process) error {
			return errors.Join(p.WriteFile("tmp", []byte("edited text")), p.Rename("tmp", "doc"))
		},
		"backup": func(p *process) error {
			return errors.Join(p.Rename("doc", "bak"), p.WriteFile("doc", []byte("edited text")), p.Unlink("bak"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			editor := f.startProcess(0)
			f.importObject("doc", "base")
			editor.requireContent("doc", "base")
			f.importObject("doc", "object")
			f.hosts[0].requireContent("doc", "object") // another process
			require.NoError(t, errors.Join(replaceFile(editor), replaceFile(editor)))
			f.waitForTree(tree{"doc": "edited text", "doc.conflict": "object"})
		})
		t.Run(name+"-after-second-read", func(t *testing.T) {
			f := useSharedCluster(t)
			for _, body := range []string{"base", "object"} {
				f.importObject("doc", body)
				f.hosts[0].requireContent("doc", body)
			}
			require.NoError(t, replaceFile(f.hosts[0]))
			f.waitForTree(tree{"doc": "edited text"})
		})
	}
}

func TestSaveDuringSlowPutKeepsBothBodies(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc", "base")
	object := generateContent(1, 12<<20)
	body, sender := io.Pipe()
	result := make(chan error, 1)
	go func() {
		_, err := f.bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey("doc"), Body: struct{ io.Reader }{body}, ContentLength: aws.Int64(int64(len(object))),
		}, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
		body.CloseWithError(err)
		result <- err
	}()
	_, err := io.WriteString(sender, object[:len(object)-1])
	require.NoError(t, err)
	f.hosts[0].writeFile("doc", "file")
	f.waitForObject("doc", "file")
	_, err = io.WriteString(sender, object[len(object)-1:])
	require.NoError(t, errors.Join(err, sender.Close(), <-result))
	f.waitForTree(tree{"doc": object, retainedPrefix + "doc": "file"})
}

func TestPutThatRulesOutRaceLeavesNoConflictCopy(t *testing.T) {
	f := useSharedCluster(t)
	for _, name := range []string{"later", "equal"} {
		f.hosts[0].writeFile(name, "file")
		f.waitForObject(name, "file")
	}
	f.putObject("equal", "file")
	f.hosts[0].runScript("chmod 600 later")
	f.runTool("sync", f.directory)
	f.putObject("later", "object")
	f.runTool("sync", f.directory)
	f.waitForTree(tree{"equal": "file", "later": "object"})
	f.requireRetainedCopies(retainedCopies{"later": {"file"}})
}

func TestWritesThatLandAfterTheirRetriesAreRepaired(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: longLease})
	f.importObject("restored", "base")
	// The delay exceeds the gateway's timeout of 10 s plus its wait of 25 s.
	f.applyToGateways(control.Rule{Action: control.Delay, Delay: 55 * time.Second, Operations: writeOperations, KeyPrefix: f.bucket.Prefix + "re"})
	f.hosts[0].writeFile("removed", "file")
	require.NoError(t, f.hosts[0].Unlink("restored"))
	f.waitUntil(func() error {
		statistics, err := f.cluster.StoreAdmin().GetStatistics(t.Context())
		if err == nil && statistics.HeldRequests < 2 {
			return fmt.Errorf("the store holds %d requests", statistics.HeldRequests)
		}
		return err
	})
	f.setStoreFaults(control.Faults{})
	f.waitForTree(tree{"removed": "file"})
	require.NoError(t, f.hosts[0].Unlink("removed"))
	f.hosts[0].writeFile("restored", "base")
	f.waitForTree(tree{"restored": "base"})
	f.waitForHeldRequests(false)
	f.waitUntil(func() error {
		if versions := f.readAllVersions()["removed"]; len(versions) != 2 {
			return fmt.Errorf("the key has the versions %q, expected the retry and the late write", versions)
		}
		return nil
	})
	f.waitForTree(tree{"restored.conflict": "base"})
}
