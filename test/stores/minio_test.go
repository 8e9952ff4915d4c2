package stores

import (
	"bytes"
	"io"
	"net/http"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestChangesOfAnEncryptedMarkerAreExportedOnMinIO(t *testing.T) {
	f := e2e.StartMinIOCluster(t)
	for _, script := range []string{"mkdir private", "chmod 750 private", "chmod 700 private"} {
		f.Hosts[0].RunScript(script)
		f.RunTool("sync", f.Directory)
	}
	require.Equal(t, "0040700", f.HeadObject("private/").Metadata["file-permissions"])
	require.NoError(t, f.Hosts[0].Rmdir("private"))
	f.WaitForTree(e2e.Tree{})
}

func TestAliasReachesNoMarkerOnMinIO(t *testing.T) {
	f := e2e.StartMinIOCluster(t)
	f.PutObject("payroll/", "")
	f.WaitForTree(e2e.Tree{"payroll/": ""})
	_, err := f.Hosts[0].Stat("payroll__XLDIR__")
	require.ErrorIs(t, err, syscall.ENOENT)
}

func TestDirectoryThatWouldNotBeListedIsRefusedOnMinIO(t *testing.T) {
	f := e2e.StartMinIOCluster(t)
	f.ImportObject("out", "file")
	require.NoError(t, f.Hosts[0].Unlink("out"))
	require.ErrorIs(t, f.Hosts[0].Mkdir("out"), syscall.ENOTSUP)
	require.NoError(t, f.Hosts[0].Mkdir("other"))
	require.ErrorIs(t, f.Hosts[0].Rename("other", "out"), syscall.ENOTSUP)
	f.WaitForTree(e2e.Tree{"other/": ""})
}

func TestRenameThatWouldHideASubdirectoryIsRefusedOnMinIO(t *testing.T) {
	f := e2e.StartMinIOCluster(t)
	f.Hosts[0].RunScript(
		"mkdir -p claim/year next/year/notes; echo -n old > claim/year/notes; echo -n new > next/year/notes/first")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("rm -r claim")
	require.ErrorIs(t, f.Hosts[0].Rename("next", "claim"), syscall.ENOTSUP)
	f.Hosts[0].RunScript("mv next/year/notes next/year/remarks; mv next claim")
	f.WaitForObject("claim/year/remarks/first", "new")
}

// MinIO dates a PUT before it waits for the key's lock, which a conditional PUT holds. The proxy stores the same order.
func TestPutThatMinIORanksBelowAnExportIsKept(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t, "--queue-url=")
	minIO := &e2e.MinIOProxy{Fixture: f, Store: proxy.Store}
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if !e2e.IsRequestTo(request, http.MethodPut, "doc") {
			minIO.ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		_, putErr := f.Bucket.PutObject(t.Context(), "doc", []byte("object"))
		output, err := f.Bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey("doc"), Body: bytes.NewReader(body),
			Metadata: e2e.ParseUserMetadata(request),
		})
		if putErr != nil || err != nil {
			panic(http.ErrAbortHandler)
		}
		writer.Header().Set("ETag", *output.ETag)
		writer.Header().Set("X-Amz-Version-Id", *output.VersionId)
	})
	f.RestartFirstGateway()
	f.Hosts[0].MustWriteFile("doc", "file")
	f.WaitForTree(e2e.Tree{"doc": "file", "doc.conflict": "object"})
}
