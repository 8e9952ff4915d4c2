package s3api

import (
	"maps"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/s3sim/backend"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const (
	maxBucketCount = 10_000
	// legacyRegion has no location constraint, and lets an owner create a bucket again.
	legacyRegion = "us-east-1"
)

var (
	bucketNamePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)
	versioningNames   = []string{objects.VersioningEnabled: "Enabled", objects.VersioningSuspended: "Suspended"}
)

// ValidateBucketName returns s3error.InvalidBucketName unless name follows Amazon's rules.
func ValidateBucketName(name string) error {
	if _, err := netip.ParseAddr(name); err == nil || len(name) < 3 || len(name) > 63 ||
		!bucketNamePattern.MatchString(name) {
		return s3error.InvalidBucketName.Errorf("The bucket name %q is not a lower-case DNS name of 3 to 63 characters.",
			name)
	}
	return nil
}

func (x *exchange) listBuckets() error {
	limit, err := x.parseCount("max-buckets", maxBucketCount, maxBucketCount)
	if err != nil {
		return err
	}
	if err := x.Catalog.WaitForRevision(x.ctx, 0); err != nil {
		return err
	}
	buckets := x.Catalog.GetSettings().Buckets
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(buckets)), func(name string) bool {
		return name <= x.query.Get("continuation-token") || !strings.HasPrefix(name, x.query.Get("prefix"))
	})
	document := newXMLWriter("ListAllMyBucketsResult", xmlNamespace).addOwner("Owner")
	if limit = max(limit, 1); len(names) > limit {
		names = names[:limit]
		document.addText("ContinuationToken", names[limit-1])
	}
	document.openElement("Buckets")
	for _, name := range names {
		document.openElement("Bucket").addText("Name", name).addTime("CreationDate",
			buckets[name].Created.UnixNano()).closeElement()
	}
	return x.writeXML(http.StatusOK, document)
}

func (x *exchange) createBucket() error {
	if err := ValidateBucketName(x.bucketName); err != nil {
		return err
	}
	var request struct{ LocationConstraint string }
	if len(x.document) > 0 {
		if err := decodeXML(x.document, &request); err != nil {
			return err
		}
	}
	if request.LocationConstraint != "" && request.LocationConstraint != x.Region {
		return s3error.IllegalLocationConstraint.Errorf("The location constraint is %q, expected %q.",
			request.LocationConstraint, x.Region)
	}
	err := x.Catalog.Update(x.ctx, func(settings *backend.Settings) error {
		switch exists := settings.Buckets[x.bucketName] != nil; {
		case exists && x.Region == legacyRegion:
		case exists:
			return s3error.BucketAlreadyOwnedByYou.Errorf("The bucket %q already exists.", x.bucketName)
		case len(settings.Buckets) >= maxBucketCount:
			return s3error.TooManyBuckets.Errorf("The store already has %d buckets.", maxBucketCount)
		default:
			settings.AddBucket(x.bucketName, backend.Bucket{})
		}
		return nil
	})
	if err != nil {
		return err
	}
	x.setHeader("Location", "/"+x.bucketName)
	return x.writeStatus(http.StatusOK)
}

func (x *exchange) headBucket() error {
	x.setHeader("x-amz-bucket-region", x.Region)
	return x.writeStatus(http.StatusOK)
}

func (x *exchange) deleteBucket() error {
	versions, _, err := x.Backend.List(x.ctx, x.bucket, backend.ListQuery{Listing: objects.AllVersions, Limit: 1})
	switch {
	case err != nil:
		return err
	case len(versions) > 0:
		return s3error.BucketNotEmpty.Errorf("The bucket %q still has versions or delete markers.", x.bucketName)
	case x.bucket.HasFeed:
		// The emptiness check is not atomic with the removal, so a concurrent write could be lost.
		return s3error.AccessDenied.Errorf("The bucket %q is named by --bucket, and cannot be deleted.", x.bucketName)
	}
	if err := x.abortAllUploads(); err != nil {
		return err
	}
	err = x.Catalog.Update(x.ctx, func(settings *backend.Settings) error {
		delete(settings.Buckets, x.bucketName)
		return nil
	})
	if err != nil {
		return err
	}
	return x.writeStatus(http.StatusNoContent)
}

func (x *exchange) abortAllUploads() error {
	for {
		uploads, _, err := x.Backend.List(x.ctx, x.bucket, backend.ListQuery{Listing: objects.Uploads, Limit: maxPageSize})
		if err != nil || len(uploads) == 0 {
			return err
		}
		mutations := make([]objects.Mutation, len(uploads))
		for index, upload := range uploads {
			mutations[index] = objects.Mutation{
				Action: objects.AbortUpload, Name: x.bucket.GetName(upload.Key),
				Version: &objects.Version{Upload: upload.Summary.Rank},
			}
		}
		if _, err := x.Backend.MutateAll(x.ctx, mutations); err != nil {
			return err
		}
	}
}

func (x *exchange) getBucketLocation() error {
	document := newXMLWriter("LocationConstraint", xmlNamespace)
	if x.Region != legacyRegion {
		document.writeStrings(x.Region)
	}
	return x.writeXML(http.StatusOK, document)
}

func (x *exchange) getBucketVersioning() error {
	return x.writeXML(http.StatusOK,
		newXMLWriter("VersioningConfiguration", xmlNamespace).addOptionalText("Status", versioningNames[x.bucket.Versioning]))
}

func (x *exchange) putBucketVersioning() error {
	var request struct{ Status string }
	if err := decodeXML(x.document, &request); err != nil {
		return err
	}
	versioning := slices.Index(versioningNames, request.Status)
	if versioning <= 0 {
		return s3error.MalformedXML.Errorf("The versioning status is %q, expected Enabled or Suspended.", request.Status)
	}
	err := x.Catalog.Update(x.ctx, func(settings *backend.Settings) error {
		bucket, err := settings.GetBucket(x.bucketName)
		if err == nil {
			bucket.Versioning = objects.Versioning(versioning)
		}
		return err
	})
	if err != nil {
		return err
	}
	return x.writeStatus(http.StatusOK)
}
