package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

const (
	emptyETag  = `"d41d8cd98f00b204e9800998ecf8427e"`
	sealedETag = `"20000f00afd23eed82040ff3281278137b30bc1fa25ba72cb000d863cdb896e16042e1fc00b82377b26a6591962d6c72"`
)

// minIOProxy gives the simulated store the directories of MinIO with SSE-S3. Markers have no version id, the alias NAME__XLDIR__,
// and another ETag in HEAD and If-Match than in listings. An emptied directory stays a common prefix. Nothing is listed below a key with a version.
type minIOProxy struct {
	*fixture
	store http.Handler
}

func startMinIOCluster(t *testing.T) *fixture {
	f, proxy := startProxiedCluster(t, "--queue-url=")
	proxy.setHandler((&minIOProxy{f, proxy.store}).ServeHTTP)
	f.restartFirstGateway()
	return f
}

func (p *minIOProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	_, key, _ := strings.Cut(request.URL.Path[1:], "/")
	key = strings.Replace(key, "__XLDIR__", "/", 1)
	writer.Header().Set("X-Amz-Request-Id", "1")
	switch query, isMarker := request.URL.Query(), strings.HasSuffix(key, "/"); {
	case query.Has("delete") || request.Method == http.MethodDelete && request.Header.Get("If-Match") != "":
		writeStoreError(writer, http.StatusNotImplemented, "NotImplemented")
	case isMarker && request.Method == http.MethodHead:
		p.headMarker(writer, request, key)
	case isMarker && request.Method == http.MethodPut:
		p.putMarker(writer, request, key)
	case query.Has("delimiter") && strings.Contains(query.Get("prefix"), "/probe/"):
		_, _ = fmt.Fprintf(writer, "<ListBucketResult><CommonPrefixes><Prefix>%s/</Prefix></CommonPrefixes></ListBucketResult>", query.Get("prefix"))
	case p.isBelowObject(request, query.Get("prefix")):
		_, _ = io.WriteString(writer, "<ListBucketResult></ListBucketResult>")
	default:
		p.store.ServeHTTP(writer, request)
	}
}

func (p *minIOProxy) isBelowObject(request *http.Request, prefix string) bool {
	key := prefix[:max(0, strings.LastIndexByte(prefix, '/'))]
	if key == "" {
		return false
	}
	listing, err := p.bucket.SDK.ListObjectVersions(request.Context(), &s3.ListObjectVersionsInput{Bucket: p.bucket.Bucket, Prefix: &key})
	return err == nil && len(listing.Versions) > 0 && *listing.Versions[0].Key == key
}

func (p *minIOProxy) headMarker(writer http.ResponseWriter, request *http.Request, key string) {
	marker, err := p.bucket.SDK.HeadObject(request.Context(), &s3.HeadObjectInput{Bucket: p.bucket.Bucket, Key: &key})
	if err != nil {
		writer.WriteHeader(http.StatusNotFound)
		return
	}
	writer.Header().Set("ETag", sealedETag)
	writer.Header().Set("Last-Modified", marker.LastModified.UTC().Format(http.TimeFormat))
	for name, value := range marker.Metadata {
		writer.Header().Set("X-Amz-Meta-"+name, value)
	}
}

func parseUserMetadata(request *http.Request) map[string]string {
	metadata := map[string]string{}
	for header, values := range request.Header {
		if name, isMetadata := strings.CutPrefix(header, "X-Amz-Meta-"); isMetadata {
			metadata[name] = values[0]
		}
	}
	return metadata
}

func (p *minIOProxy) putMarker(writer http.ResponseWriter, request *http.Request, key string) {
	if request.Header.Get("If-Match") != "" && request.Header.Get("If-Match") != sealedETag {
		writeStoreError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
		return
	}
	if _, err := p.bucket.SDK.PutObject(request.Context(), &s3.PutObjectInput{Bucket: p.bucket.Bucket, Key: &key, Metadata: parseUserMetadata(request)}); err != nil {
		panic(http.ErrAbortHandler)
	}
	writer.Header().Set("ETag", emptyETag)
}

func TestChangesOfAnEncryptedMarkerAreExportedOnMinIO(t *testing.T) {
	f := startMinIOCluster(t)
	for _, script := range []string{"mkdir private", "chmod 750 private", "chmod 700 private"} {
		f.hosts[0].runScript(script)
		f.runTool("sync", f.directory)
	}
	require.Equal(t, "0040700", f.headObject("private/").Metadata["file-permissions"])
	require.NoError(t, f.hosts[0].Rmdir("private"))
	f.waitForTree(tree{})
}

func TestAliasReachesNoMarkerOnMinIO(t *testing.T) {
	f := startMinIOCluster(t)
	f.putObject("payroll/", "")
	f.waitForTree(tree{"payroll/": ""})
	_, err := f.hosts[0].Stat("payroll__XLDIR__")
	require.ErrorIs(t, err, syscall.ENOENT)
}

func TestDirectoryThatWouldNotBeListedIsRefusedOnMinIO(t *testing.T) {
	f := startMinIOCluster(t)
	f.importObject("out", "file")
	require.NoError(t, f.hosts[0].Unlink("out"))
	require.ErrorIs(t, f.hosts[0].Mkdir("out"), syscall.ENOTSUP)
	require.NoError(t, f.hosts[0].Mkdir("other"))
	require.ErrorIs(t, f.hosts[0].Rename("other", "out"), syscall.ENOTSUP)
	f.waitForTree(tree{"other/": ""})
}

func TestRenameThatWouldHideASubdirectoryIsRefusedOnMinIO(t *testing.T) {
	f := startMinIOCluster(t)
	f.hosts[0].runScript("mkdir -p claim/year next/year/notes; echo -n old > claim/year/notes; echo -n new > next/year/notes/first")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("rm -r claim")
	require.ErrorIs(t, f.hosts[0].Rename("next", "claim"), syscall.ENOTSUP)
	f.hosts[0].runScript("mv next/year/notes next/year/remarks; mv next claim")
	f.waitForObject("claim/year/remarks/first", "new")
}

// MinIO dates a PUT before it waits for the key's lock, which a conditional PUT holds. The proxy stores the same order.
func TestPutThatMinIORanksBelowAnExportIsKept(t *testing.T) {
	f, proxy := startProxiedCluster(t, "--queue-url=")
	minIO := &minIOProxy{f, proxy.store}
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if !isRequestTo(request, http.MethodPut, "doc") {
			minIO.ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		_, putErr := f.bucket.PutObject(t.Context(), "doc", []byte("object"))
		output, err := f.bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey("doc"), Body: bytes.NewReader(body), Metadata: parseUserMetadata(request),
		})
		if putErr != nil || err != nil {
			panic(http.ErrAbortHandler)
		}
		writer.Header().Set("ETag", *output.ETag)
		writer.Header().Set("X-Amz-Version-Id", *output.VersionId)
	})
	f.restartFirstGateway()
	f.hosts[0].writeFile("doc", "file")
	f.waitForTree(tree{"doc": "file", "doc.conflict": "object"})
}
