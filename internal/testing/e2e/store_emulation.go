package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

const (
	emptyETag  = `"d41d8cd98f00b204e9800998ecf8427e"`
	sealedETag = `"20000f00afd23eed82040ff3281278137b30bc1fa25ba72cb000d863cdb896e16042e1fc00b82377b26a6591962d6c72"`
)

// MinIOProxy gives the simulated store the directories of MinIO with SSE-S3. Markers have no version id, the alias
// NAME__XLDIR__, and another ETag in HEAD and If-Match than in listings. An emptied directory stays a common prefix.
// Nothing is listed below a key with a version.
type MinIOProxy struct {
	*Fixture
	Store http.Handler
}

func StartMinIOCluster(t *testing.T) *Fixture {
	f, proxy := StartProxiedCluster(t, "--queue-url=")
	proxy.SetHandler((&MinIOProxy{f, proxy.Store}).ServeHTTP)
	f.RestartFirstGateway()
	return f
}

func (p *MinIOProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	_, key, _ := strings.Cut(request.URL.Path[1:], "/")
	key = strings.Replace(key, "__XLDIR__", "/", 1)
	writer.Header().Set("X-Amz-Request-Id", "1")
	switch query, isMarker := request.URL.Query(), strings.HasSuffix(key, "/"); {
	case query.Has("delete") || request.Method == http.MethodDelete && request.Header.Get("If-Match") != "":
		WriteStoreError(writer, http.StatusNotImplemented, "NotImplemented")
	case isMarker && request.Method == http.MethodHead:
		p.headMarker(writer, request, key)
	case isMarker && request.Method == http.MethodPut:
		p.putMarker(writer, request, key)
	case query.Has("delimiter") && strings.Contains(query.Get("prefix"), "/probe/"):
		_, _ = fmt.Fprintf(writer,
			"<ListBucketResult><CommonPrefixes><Prefix>%s/</Prefix></CommonPrefixes></ListBucketResult>", query.Get("prefix"))
	case p.isBelowObject(request, query.Get("prefix")):
		_, _ = io.WriteString(writer, "<ListBucketResult></ListBucketResult>")
	default:
		p.Store.ServeHTTP(writer, request)
	}
}

func (p *MinIOProxy) isBelowObject(request *http.Request, prefix string) bool {
	key := prefix[:max(0, strings.LastIndexByte(prefix, '/'))]
	if key == "" {
		return false
	}
	listing, err := p.Bucket.SDK.ListObjectVersions(request.Context(),
		&s3.ListObjectVersionsInput{Bucket: p.Bucket.Bucket, Prefix: &key})
	return err == nil && len(listing.Versions) > 0 && *listing.Versions[0].Key == key
}

func (p *MinIOProxy) headMarker(writer http.ResponseWriter, request *http.Request, key string) {
	marker, err := p.Bucket.SDK.HeadObject(request.Context(), &s3.HeadObjectInput{Bucket: p.Bucket.Bucket, Key: &key})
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

func ParseUserMetadata(request *http.Request) map[string]string {
	metadata := map[string]string{}
	for header, values := range request.Header {
		if name, isMetadata := strings.CutPrefix(header, "X-Amz-Meta-"); isMetadata {
			metadata[name] = values[0]
		}
	}
	return metadata
}

func (p *MinIOProxy) putMarker(writer http.ResponseWriter, request *http.Request, key string) {
	if request.Header.Get("If-Match") != "" && request.Header.Get("If-Match") != sealedETag {
		WriteStoreError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
		return
	}
	if _, err := p.Bucket.SDK.PutObject(request.Context(), &s3.PutObjectInput{
		Bucket: p.Bucket.Bucket, Key: &key, Metadata: ParseUserMetadata(request),
	}); err != nil {
		panic(http.ErrAbortHandler)
	}
	writer.Header().Set("ETag", emptyETag)
}

// StartSeaweedFSCluster returns a cluster without a feed whose gateway sees the defects of SeaweedFS.
// writeObjects runs while the gateway is down.
func StartSeaweedFSCluster(t *testing.T, writeObjects func(*Fixture)) *Fixture {
	f, _ := StartProxiedSeaweedFSCluster(t, writeObjects)
	return f
}

func StartProxiedSeaweedFSCluster(t *testing.T, writeObjects func(*Fixture)) (*Fixture, *StoreProxy) {
	f, proxy := StartProxiedCluster(t, "--queue-url=")
	info := &f.Cluster.Info
	client := buckettest.OpenConfig(t, bucket.Config{
		Endpoint: info.S3Endpoint, Region: info.Region, Bucket: info.Bucket,
		Credentials: credentials.NewStaticCredentialsProvider(info.AccessKey, info.SecretKey, ""),
	})
	f.Cluster.Gateways[0].Kill()
	proxy.SetHandler((&buckettest.SeaweedFSProxy{Store: proxy.Store, Client: client, SDK: f.Bucket.SDK}).ServeHTTP)
	writeObjects(f)
	f.RestartFirstGateway()
	return f, proxy
}
