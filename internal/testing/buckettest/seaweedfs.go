package buckettest

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// SeaweedFSProxy gives the simulated store the defects of SeaweedFS 4.18 in listings, directories, conditions and
// copies.
type SeaweedFSProxy struct {
	// Store receives the requests that the proxy does not answer itself.
	Store http.Handler
	// Client and SDK reach the same bucket without the proxy. Client has no prefix.
	Client *bucket.Client
	SDK    *s3.Client

	deletedMarkers sync.Map
}

// requireSuccess drops the connection if a request of the proxy has failed.
func requireSuccess(err error) {
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}

func (p *SeaweedFSProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	response := httptest.NewRecorder()
	response.Header().Set("X-Amz-Request-Id", "1")
	p.serveRequest(response, request)
	for name, values := range response.Header() {
		writer.Header()[name] = values
	}
	writer.WriteHeader(response.Code)
	_, _ = response.Body.WriteTo(writer)
}

func (p *SeaweedFSProxy) serveRequest(response *httptest.ResponseRecorder, request *http.Request) {
	_, key, _ := strings.Cut(request.URL.Path[1:], "/")
	query, isMarker := request.URL.Query(), strings.HasSuffix(key, "/")
	_, isDeletedMarker := p.deletedMarkers.Load(key)
	switch {
	case query.Has("versions"):
		p.listVersions(response, request)
	case query.Has("list-type"):
		p.Store.ServeHTTP(response, request)
		response.Header().Del("Content-Length")
		body := listedItemPattern.ReplaceAllStringFunc(response.Body.String(), omitUploadsDirectory)
		response.Body = bytes.NewBufferString(strings.Replace(body, "<IsTruncated>true", "<IsTruncated>false", 1))
	case request.Method == http.MethodDelete && isMarker && !query.Has("versionId"):
		p.deletedMarkers.Store(key, true)
		response.WriteHeader(http.StatusNoContent)
	case request.Method == http.MethodPut && isDeletedMarker && request.Header.Get("If-Match") != "":
		refuseCondition(response)
	case request.Method == http.MethodPut && isDeletedMarker:
		p.putObject(response, request, key, nil)
		response.Header().Del("X-Amz-Version-Id")
	case request.Method == http.MethodHead && isMarker && query.Has("versionId"):
		response.Header().Set("ETag", `"d41d8cd98f00b204e9800998ecf8427e"`)
	case isMarker:
		p.Store.ServeHTTP(response, request)
		for name := range response.Header() {
			if name == "X-Amz-Version-Id" || strings.HasPrefix(name, "X-Amz-Meta-") {
				response.Header().Del(name)
			}
		}
	case request.Method == http.MethodHead && p.isDirectory(request, key):
		response.Header().Set("ETag", `""`)
	case request.Header.Get("If-None-Match") != "" && p.isDirectory(request, key), p.isNoncurrentRead(request, key):
		refuseCondition(response)
	case request.Header.Get("If-Match") == `""` && p.isDirectory(request, key):
		body, err := io.ReadAll(request.Body)
		requireSuccess(err)
		p.putObject(response, request, key, body)
	case request.Header.Get("X-Amz-Copy-Source") != "":
		p.copyObject(response, request, key)
	default:
		p.Store.ServeHTTP(response, request)
	}
}

var (
	listedItemPattern       = regexp.MustCompile(`<Contents>.*?</Contents>|<CommonPrefixes>.*?</CommonPrefixes>`)
	uploadsDirectoryPattern = regexp.MustCompile(`(>|/|%2F)\.uploads(/|%2F)`)
)

// omitUploadsDirectory returns item, an element of ListObjectsV2, unless it is in a directory named .uploads.
func omitUploadsDirectory(item string) string {
	if uploadsDirectoryPattern.MatchString(item) {
		return ""
	}
	return item
}

func refuseCondition(response http.ResponseWriter) {
	response.WriteHeader(http.StatusPreconditionFailed)
	_, _ = io.WriteString(response, "<Error><Code>PreconditionFailed</Code></Error>")
}

// isNoncurrentRead reports whether request is a GET whose If-Match is not the ETag of the current version.
func (p *SeaweedFSProxy) isNoncurrentRead(request *http.Request, key string) bool {
	if request.Method != http.MethodGet || request.Header.Get("If-Match") == "" {
		return false
	}
	current, err := p.Client.Head(request.Context(), key, "")
	return status.Is(err, status.NotFound) || err == nil && current.ETag != request.Header.Get("If-Match")
}

func (p *SeaweedFSProxy) isDirectory(request *http.Request, key string) bool {
	versions := p.readVersions(request, key)
	return slices.ContainsFunc(versions, func(version bucket.Version) bool {
		return strings.HasPrefix(version.Key, key+"/")
	}) && versions[0].Key != key
}

func (p *SeaweedFSProxy) putObject(response http.ResponseWriter, request *http.Request, key string, body []byte) {
	written, err := p.Client.Put(request.Context(), key, nil, bucket.Condition{Unconditional: true}, body)
	requireSuccess(err)
	response.Header().Set("ETag", written.ETag)
	response.Header().Set("X-Amz-Version-Id", string(written.Version))
}

// copyObject writes zeros in place of a gzip body with a text type.
func (p *SeaweedFSProxy) copyObject(response http.ResponseWriter, request *http.Request, key string) {
	source, err := url.Parse(request.Header.Get("X-Amz-Copy-Source"))
	requireSuccess(err)
	_, sourceKey, _ := strings.Cut(source.Path, "/")
	object, body, err := p.Client.Get(request.Context(), sourceKey, model.VersionID(source.Query().Get("versionId")))
	switch query := request.URL.Query(); {
	case err != nil || !bytes.HasPrefix(body, []byte("\x1f\x8b")) ||
		!strings.HasPrefix(object.Metadata.ContentType, "text/"):
		p.Store.ServeHTTP(response, request)
	case query.Has("uploadId"):
		number, _ := strconv.ParseInt(query.Get("partNumber"), 10, 32)
		bucketName, _, _ := strings.Cut(source.Path, "/")
		part, err := p.SDK.UploadPart(request.Context(), &s3.UploadPartInput{
			Bucket: &bucketName, Key: &key, UploadId: new(query.Get("uploadId")), PartNumber: new(int32(number)),
			Body: bytes.NewReader(make([]byte, len(body))),
		})
		requireSuccess(err)
		_, _ = fmt.Fprintf(response, "<CopyPartResult><ETag>%s</ETag></CopyPartResult>", *part.ETag)
	default:
		p.putObject(response, request, key, make([]byte, len(body)))
		_, _ = fmt.Fprintf(response, "<CopyObjectResult><ETag>%s</ETag></CopyObjectResult>", response.Header().Get("ETag"))
	}
}

func (p *SeaweedFSProxy) readVersions(request *http.Request, prefix string) (versions []bucket.Version) {
	for query := (bucket.VersionsRequest{Prefix: prefix}); ; {
		page, err := p.Client.ListVersions(request.Context(), query)
		requireSuccess(err)
		if versions = append(versions, page.Versions...); !page.IsTruncated {
			slices.SortStableFunc(versions, func(left, right bucket.Version) int {
				return cmp.Or(strings.Compare(left.Key, right.Key), cmp.Compare(getStartRank(&left), getStartRank(&right)))
			})
			return versions
		}
		query.KeyMarker, query.VersionMarker = page.NextKeyMarker, page.NextVersionMarker
	}
}

// SlowBody is the body of a PUT that SeaweedFSProxy lists as if it had begun before all other writes of its key.
const SlowBody = "the body of a slow PUT"

func getStartRank(version *bucket.Version) int {
	if version.ETag == fmt.Sprintf(`"%x"`, md5.Sum([]byte(SlowBody))) {
		return 1
	}
	return 0
}

// getStoredPath returns the components of the path at which SeaweedFS keeps version. A common prefix has no version id.
func getStoredPath(version *bucket.Version) []string {
	if version.Version == "" || version.Version == bucket.NullVersion {
		return strings.Split(strings.TrimSuffix(version.Key, "/"), "/")
	}
	return strings.Split(version.Key+".versions", "/")
}

// selectItems returns the versions and common prefixes of request, in the order of their stored paths.
func (p *SeaweedFSProxy) selectItems(request *http.Request) (items []bucket.Version) {
	query := request.URL.Query()
	prefix, keyMarker, isPastMarker := query.Get("prefix"), query.Get("key-marker"), false
	for _, version := range p.readVersions(request, strings.TrimSuffix(prefix, ".versions")) {
		suffix, hasPrefix := strings.CutPrefix(strings.Join(getStoredPath(&version), "/"), prefix)
		if name, _, isBelow := strings.Cut(suffix, "/"); isBelow && query.Get("delimiter") != "" {
			version.Key, version.Version = prefix+name+"/", ""
		} else if strings.HasSuffix(version.Key, "/") {
			continue
		}
		if version.Version == bucket.NullVersion {
			if version.IsLatest = true; version.Size > 8<<20 {
				version.ETag = `"00000000000000000000000000000000-2"`
			}
		}
		if hasPrefix && !strings.Contains("/"+version.Key, "/.uploads") && (version.Key > keyMarker || isPastMarker) {
			items = append(items, version)
		}
		isPastMarker = isPastMarker ||
			version.Key == keyMarker && version.Version != "" && string(version.Version) == query.Get("version-id-marker")
	}
	if directory := prefix[:strings.LastIndex(prefix, "/")+1]; directory != "" && keyMarker == "" &&
		strings.HasSuffix(prefix, ".versions") {
		if marker, err := p.Client.Head(request.Context(), directory, ""); err == nil &&
			marker.Metadata.ContentType != bucket.GuessContentType(directory) {
			marker.Version = bucket.NullVersion
			items = append(items, bucket.Version{Object: *marker, IsLatest: true})
		}
	}
	items = slices.CompactFunc(items, func(left, right bucket.Version) bool {
		return left.Key == right.Key && left.Version == right.Version
	})
	slices.SortStableFunc(items, func(left, right bucket.Version) int {
		return slices.Compare(getStoredPath(&left), getStoredPath(&right))
	})
	return items
}

func (p *SeaweedFSProxy) listVersions(response io.Writer, request *http.Request) {
	limit, _ := strconv.Atoi(cmp.Or(request.URL.Query().Get("max-keys"), "1000"))
	items := p.selectItems(request)
	items = items[:min(len(items), limit+1)]
	getSortKey := func(item *bucket.Version) string {
		if item.Version == bucket.NullVersion {
			return item.Key + "\x00"
		}
		return item.Key
	}
	slices.SortStableFunc(items, func(left, right bucket.Version) int {
		return strings.Compare(getSortKey(&left), getSortKey(&right))
	})
	document := []byte("<ListVersionsResult><EncodingType>url</EncodingType>")
	if len(items) > limit {
		items = items[:limit]
		document = fmt.Appendf(document,
			"<IsTruncated>true</IsTruncated><NextKeyMarker>%s</NextKeyMarker><NextVersionIdMarker>%s</NextVersionIdMarker>",
			url.QueryEscape(items[limit-1].Key), items[limit-1].Version)
	}
	for _, item := range items {
		if item.Version == "" {
			document = fmt.Appendf(document, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", url.QueryEscape(item.Key))
			continue
		}
		element := "Version"
		if item.IsDeleteMarker {
			element = "DeleteMarker"
		}
		document = fmt.Appendf(document,
			"<%s><Key>%s</Key><VersionId>%s</VersionId><IsLatest>%t</IsLatest><ETag>%s</ETag><Size>%d</Size>"+
				"<LastModified>%s</LastModified></%[1]s>",
			element, url.QueryEscape(item.Key), item.Version, item.IsLatest, item.ETag, item.Size,
			item.LastModified.Format(time.RFC3339))
	}
	_, _ = response.Write(append(document, "</ListVersionsResult>"...))
}
