package test

import (
	"bytes"
	"compress/gzip"
	"os"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

// startSeaweedFSCluster returns a cluster without a feed whose gateway sees the defects of SeaweedFS.
// writeObjects runs while the gateway is down.
func startSeaweedFSCluster(t *testing.T, writeObjects func(*fixture)) *fixture {
	f, _ := startProxiedSeaweedFSCluster(t, writeObjects)
	return f
}

func startProxiedSeaweedFSCluster(t *testing.T, writeObjects func(*fixture)) (*fixture, *storeProxy) {
	f, proxy := startProxiedCluster(t, "--queue-url=")
	info := &f.cluster.Info
	client := buckettest.OpenConfig(t, bucket.Config{
		Endpoint: info.S3Endpoint, Region: info.Region, Bucket: info.Bucket, Credentials: credentials.NewStaticCredentialsProvider(info.AccessKey, info.SecretKey, ""),
	})
	f.cluster.Gateways[0].Kill()
	proxy.setHandler((&buckettest.SeaweedFSProxy{Store: proxy.store, Client: client, SDK: f.bucket.SDK}).ServeHTTP)
	writeObjects(f)
	f.restartFirstGateway()
	return f, proxy
}

func TestRenameKeepsAGzipBodyOnSeaweedFS(t *testing.T) {
	f, expected := startSeaweedFSCluster(t, func(*fixture) {}), tree{}
	for name, size := range map[string]int{"small.html": 20_000, "large.html": 9 << 20} {
		var body bytes.Buffer
		writer, err := gzip.NewWriterLevel(&body, gzip.NoCompression)
		require.NoError(t, err)
		_, err = writer.Write([]byte(generateContent(1, size)))
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		f.hosts[0].writeFile(name, body.String())
		expected["moved-"+name] = body.String()
	}
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("for name in *.html; do mv $name moved-$name; done")
	require.NoError(t, f.syncAndCompare(expected))
}

func TestObjectsFromBeforeVersioningAreServedOnSeaweedFS(t *testing.T) {
	large, report := generateContent(1, 9<<20), generateContent(2, 400_000)
	f := startSeaweedFSCluster(t, func(f *fixture) {
		f.runWithoutVersioning(func() {
			for name, body := range (tree{"replaced": "old", "deleted": "old", "large": large, "report": report}) {
				f.putObject(name, body)
			}
		})
		f.putObject("replaced", "new")
		f.deleteObject("deleted")
	})
	f.runTool("import", f.directory)
	require.NoError(t, f.compareMounts(tree{"replaced": "new", "large": large, "report": report}))
	f.restartFirstGateway()
	file := f.hosts[0].startWrite("report", os.O_WRONLY, "edit")
	f.putObject("report", "object")
	require.NoError(t, file.Close())
	f.waitForTree(tree{"replaced": "new", "large": large, "report": "object", "report.conflict": "edit" + report[4:]})
}

func TestRemovalOfAMarkerIsRefusedOnSeaweedFS(t *testing.T) {
	f := startSeaweedFSCluster(t, func(f *fixture) { f.putObject("full/doc", "body") })
	require.NoError(t, f.hosts[0].Rename("full", "moved"))
	require.NoError(t, f.hosts[0].Mkdir("moved/empty"))
	f.runTool("sync", f.directory)
	require.ErrorIs(t, f.hosts[0].Rmdir("moved/empty"), syscall.ENOTSUP)
	require.ErrorIs(t, f.hosts[0].Rename("moved", "full"), syscall.ENOTSUP)
	require.NoError(t, f.syncAndCompare(tree{"moved/empty/": "", "moved/doc": "body"}))
}

func TestFileTakesTheNameOfAnEmptiedPrefixOnSeaweedFS(t *testing.T) {
	f := startSeaweedFSCluster(t, func(f *fixture) {
		f.putObject("out/part", "body")
		f.deleteObject("out/part")
	})
	f.hosts[0].writeFile("out", "file")
	require.NoError(t, f.syncAndCompare(tree{"out": "file"}))
}

func TestMarkerWhoseModeSeaweedFSHasDroppedIsPrivate(t *testing.T) {
	f := startSeaweedFSCluster(t, func(*fixture) {})
	f.hosts[0].runScript("mkdir -m 755 parent")
	f.runTool("sync", f.directory)
	f.putObjectWithUserMetadata("parent/private/", "", map[string]string{"file-permissions": "0040700"})
	f.runTool("sync", f.directory)
	f.putObject("parent/private/doc", "body")
	f.putObject("parent/implicit/doc", "body")
	f.runTool("sync", f.directory)
	modes := f.hosts[0].runScript("cd parent; stat -c %a private private/doc implicit implicit/doc")
	require.Equal(t, "700\n600\n755\n644", modes)

	f.hosts[0].runScript("chmod 750 parent/private")
	f.runTool("sync", f.directory)
	f.restartFirstGateway()
	f.runTool("sync", f.directory)
	require.Equal(t, "750", f.hosts[0].runScript("stat -c %a parent/private"))
}
