package s3api

import (
	"net/http"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

type resource uint8

const (
	serviceResource resource = iota
	bucketResource
	objectResource
)

// route identifies an operation.
type route struct {
	resource    resource
	method      string
	subresource string
	isCopy      bool
}

type operation struct {
	name  string
	serve func(*exchange) error
	// receivesItself is true if serve reads the body and calls injectFaults.
	receivesItself bool
	// failsWithStatusOK is true if Amazon S3 can send the status before it knows the outcome.
	failsWithStatusOK bool
}

var operations = map[route]*operation{
	{serviceResource, http.MethodGet, "", false}: {name: "ListBuckets", serve: (*exchange).listBuckets},

	{bucketResource, http.MethodPut, "", false}:    {name: "CreateBucket", serve: (*exchange).createBucket},
	{bucketResource, http.MethodHead, "", false}:   {name: "HeadBucket", serve: (*exchange).headBucket},
	{bucketResource, http.MethodDelete, "", false}: {name: "DeleteBucket", serve: (*exchange).deleteBucket},
	{bucketResource, http.MethodGet, "location", false}: {
		name: "GetBucketLocation", serve: (*exchange).getBucketLocation,
	},
	{bucketResource, http.MethodGet, "versioning", false}: {
		name: "GetBucketVersioning", serve: (*exchange).getBucketVersioning,
	},
	{bucketResource, http.MethodPut, "versioning", false}: {
		name: "PutBucketVersioning", serve: (*exchange).putBucketVersioning,
	},
	{bucketResource, http.MethodGet, "", false}:          {name: "ListObjects", serve: (*exchange).listObjects},
	{bucketResource, http.MethodGet, "list-type", false}: {name: "ListObjectsV2", serve: (*exchange).listObjectsV2},
	{bucketResource, http.MethodGet, "versions", false}:  {name: "ListObjectVersions", serve: (*exchange).listVersions},
	{bucketResource, http.MethodGet, "uploads", false}:   {name: "ListMultipartUploads", serve: (*exchange).listUploads},
	{bucketResource, http.MethodPost, "delete", false}: {
		name: "DeleteObjects", serve: (*exchange).deleteObjects, receivesItself: true,
	},

	{objectResource, http.MethodGet, "", false}:  {name: "GetObject", serve: (*exchange).getObject},
	{objectResource, http.MethodHead, "", false}: {name: "HeadObject", serve: (*exchange).getObject},
	{objectResource, http.MethodPut, "", false}: {
		name: "PutObject", serve: (*exchange).putObject, receivesItself: true,
	},
	{objectResource, http.MethodPut, "", true}: {
		name: "CopyObject", serve: (*exchange).copyObject, failsWithStatusOK: true,
	},
	{objectResource, http.MethodDelete, "", false}:        {name: "DeleteObject", serve: (*exchange).deleteObject},
	{objectResource, http.MethodGet, "tagging", false}:    {name: "GetObjectTagging", serve: (*exchange).getTags},
	{objectResource, http.MethodPut, "tagging", false}:    {name: "PutObjectTagging", serve: (*exchange).putTags},
	{objectResource, http.MethodDelete, "tagging", false}: {name: "DeleteObjectTagging", serve: (*exchange).deleteTags},
	{objectResource, http.MethodPost, "uploads", false}: {
		name: "CreateMultipartUpload", serve: (*exchange).createUpload,
	},
	{objectResource, http.MethodPut, "uploadId", false}: {
		name: "UploadPart", serve: (*exchange).uploadPart, receivesItself: true,
	},
	{objectResource, http.MethodPut, "uploadId", true}: {
		name: "UploadPartCopy", serve: (*exchange).copyPart, failsWithStatusOK: true,
	},
	{objectResource, http.MethodGet, "uploadId", false}: {name: "ListParts", serve: (*exchange).listParts},
	{objectResource, http.MethodPost, "uploadId", false}: {
		name: "CompleteMultipartUpload", serve: (*exchange).completeUpload, failsWithStatusOK: true,
	},
	{objectResource, http.MethodDelete, "uploadId", false}: {name: "AbortMultipartUpload", serve: (*exchange).abortUpload},
}

// arguments lists the query parameters that do not select an operation. Any other one names a
// subresource, so that PUT /bucket/key?acl can never overwrite the object.
var arguments = []string{
	"bucket-region", "continuation-token", "delimiter", "encoding-type", "fetch-owner", "key-marker", "marker",
	"max-buckets", "max-keys",
	"max-parts", "max-uploads", "part-number-marker", "partNumber", "prefix", "start-after", "upload-id-marker",
	"version-id-marker", "versionId",
}

func isArgument(name string) bool {
	return strings.HasPrefix(name, "X-Amz-") || strings.HasPrefix(name, "x-") || strings.HasPrefix(name, "response-") ||
		slices.Contains(arguments, name)
}

func (x *exchange) findOperation() (*operation, error) {
	requested := route{method: x.request.Method, isCopy: x.getHeader("X-Amz-Copy-Source") != ""}
	switch {
	case x.bucketName == "" && x.key != "":
		return nil, s3error.InvalidURI.Errorf("The path %q has no bucket name.", x.request.Path)
	case x.key != "":
		requested.resource = objectResource
	case x.bucketName != "":
		requested.resource = bucketResource
	}
	for _, parameter := range x.query {
		if !isArgument(parameter.Name) && parameter.Name != requested.subresource {
			requested.subresource = strings.TrimPrefix(requested.subresource+"&"+parameter.Name, "&")
		}
	}
	if found := operations[requested]; found != nil {
		return found, nil
	}
	return nil, s3error.NotImplemented.Errorf("The simulated store does not implement %s with the subresource %q.",
		requested.method, requested.subresource)
}
