package bucket

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Head describes a version of key, or the current one if version is empty. It returns
// status.NotFound for an absent key or a delete marker, and for an absent version only if a listing
// agrees. A version that the gateway may list but not read has Object.Refusal.
func (c *Client) Head(ctx context.Context, key string, version model.VersionID) (*Object, error) {
	object, err := c.headOrList(ctx, key, version)
	if err == nil && object.lacksLength {
		err = c.completeObject(ctx, object)
	}
	if err == nil && canBePage(object, version) {
		err = c.confirmByListing(ctx, object, version)
	}
	if err == nil {
		err = c.addPermissionRecord(ctx, object)
	}
	if err == nil {
		err = c.addMarkerRecord(ctx, object)
	}
	if err != nil {
		return nil, err
	}
	return object, nil
}

// headOrList is Head without the further requests that a successful response can need.
func (c *Client) headOrList(ctx context.Context, key string, version model.VersionID) (*Object, error) {
	object, err := c.sendHead(ctx, key, version)
	if !needsListing(err, version) {
		return object, err
	}
	// The failure has no body. If it concerns every request, such as expired credentials or a missing
	// bucket, the listing names the cause or repairs it. It also decides for a store without request ids.
	var listed *Version
	err = c.ScanHistory(ctx, key, func(candidate *Version) bool {
		if version == "" || candidate.Version == version {
			listed = candidate
		}
		return listed == nil
	})
	if err != nil {
		return nil, err
	}
	if object, err = c.sendHead(ctx, key, version); !needsListing(err, version) {
		return object, err
	}
	if listed == nil || listed.IsDeleteMarker {
		return nil, status.Errorf(status.NotFound, "key %q has no object with version %q", key, version)
	}
	if object = decodeListedObject(err, listed); object != nil {
		return object, nil
	}
	if !isRefused(err) {
		return nil, status.Errorf(status.Unavailable, "version %q of key %q is listed, but: %v", listed.Version, key, err)
	}
	listed.Refusal = err
	return &listed.Object, nil
}

// needsListing reports whether the error of a HEAD of version leaves open whether that version exists.
func needsListing(err error, version model.VersionID) bool {
	failure, ok := errors.AsType[*Error](err)
	return isRefused(err) || ok && (failure.isFromProxy || version != "" && failure.HTTPStatus == http.StatusNotFound)
}

func (c *Client) sendHead(ctx context.Context, key string, version model.VersionID) (*Object, error) {
	request := c.newRequest(headObject, key)
	request.addQuery("versionId", string(version))
	response, err := c.store.send(ctx, request)
	if err != nil {
		return nil, err
	}
	object := decodeObject(key, response.header)
	if err := c.rejectDirectory(ctx, object); err != nil {
		return nil, err
	}
	// Some stores list no versions of a marker.
	if err := checkHeadResponse(request, response); err != nil && !c.isMarkerKey(key) {
		return nil, err
	}
	object.lacksLength = response.header.Get("Content-Length") == "" && object.ETag != emptyETag &&
		object.ETag != directoryETag
	return object, nil
}

// Get is Head with the whole body, which may have at most 256 MiB.
func (c *Client) Get(ctx context.Context, key string, version model.VersionID) (*Object, []byte, error) {
	request := c.newRequest(getObject, key)
	request.addQuery("versionId", string(version))
	response, err := c.store.send(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	object := decodeObject(key, response.header)
	object.Size = uint64(len(response.body))
	return object, response.body, nil
}

// ReadRange fills destination with the bytes of source from offset. It returns status.DataLoss if
// the version no longer exists, and status.Archived if it must be restored first.
func (c *Client) ReadRange(ctx context.Context, source *model.ObjectRef, offset uint64, destination []byte) error {
	data, err := c.DownloadRange(ctx, source, offset, len(destination), nil)
	copy(destination, data)
	return err
}

// DownloadRange is ReadRange into a new buffer of length bytes. It calls reserveBuffer, unless that is nil, each time
// that the store begins to send them, so that a request without an answer needs no memory.
func (c *Client) DownloadRange(
	ctx context.Context, source *model.ObjectRef, offset uint64, length int, reserveBuffer func(),
) ([]byte, error) {
	if length == 0 {
		return nil, nil
	}
	request := c.newRequest(getObjectRange, source.Key)
	request.addQuery("versionId", string(source.Version))
	if offset != 0 || uint64(length) != source.Size {
		request.addHeader("range", formatRange(offset, uint64(length)))
	}
	request.expectedBytes, request.reserveBuffer = length, reserveBuffer
	sendRead := c.sendRead
	if isOverwritable(source) {
		sendRead = c.readOverwritable
	}
	response, err := sendRead(ctx, request, source)
	if err != nil {
		return nil, err
	}
	return response.body, nil
}

// MayHaveTags reports whether GetTags can find any tag on a version that Head returned.
func (c *Client) MayHaveTags(object *Object) bool {
	capabilities, _ := c.GetCapabilities()
	return object.TagCount > 0 || !capabilities.HeadCountsTags
}

// GetTags returns the tags of a version, in the form of Metadata.Tags.
func (c *Client) GetTags(ctx context.Context, key string, version model.VersionID) (string, error) {
	request := c.newRequest(getObjectTagging, key)
	request.addSubresource("tagging")
	request.addQuery("versionId", string(version))
	var result struct {
		Tags []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	if _, err := c.store.sendForXML(ctx, request, &result); err != nil {
		return "", err
	}
	var fields []field
	for _, tag := range result.Tags {
		fields = append(fields, field{string(appendEscaped(nil, tag.Key, false)), tag.Value})
	}
	return string(appendQuery(nil, fields)), nil
}

func formatRange(offset, length uint64) string {
	return fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)
}
