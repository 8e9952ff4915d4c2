package content

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// selectOrigin returns the version whose metadata upload inherits: own, one that the file has inherited from, or nil.
// It has the encryption of either, and the lock of own.
func (s *Service) selectOrigin(
	ctx context.Context, upload *Upload, own *model.ObjectRef, needsTags bool,
) (origin *bucket.Object, isReplaced bool, err error) {
	var replaced *bucket.Object
	if !upload.KeepAttributes {
		if replaced, err = s.readReplacedMetadata(ctx, upload); err != nil {
			return nil, false, err
		}
		if replaced, err = s.applyFallbacks(ctx, replaced, upload); err != nil {
			return nil, false, err
		}
	}
	origin, err = s.readMetadata(ctx, upload, own, needsTags || replaced != nil)
	if err != nil || replaced == nil {
		return origin, false, err
	}
	replaced.Lock = bucket.ObjectLock{}
	if origin != nil {
		replaced.Lock = origin.Lock
	}
	origin = s.mergeOrigins(replaced, origin)
	return origin, origin == replaced, nil
}

// mergeOrigins returns own if that has metadata from an object client, and otherwise replaced. Either may be nil.
func (s *Service) mergeOrigins(replaced, own *bucket.Object) *bucket.Object {
	if replaced == nil || own == nil {
		return cmp.Or(replaced, own)
	}
	s.bucket.ShareEncryption(&own.Metadata, &replaced.Metadata)
	if hasClientMetadata(own) {
		return own
	}
	return replaced
}

// applyFallbacks merges replaced, which may be nil, with each of the Fallbacks and EncryptionSources of upload that the
// gateway may read.
func (s *Service) applyFallbacks(ctx context.Context, replaced *bucket.Object, upload *Upload) (*bucket.Object, error) {
	for index, version := range slices.Concat(upload.Fallbacks, upload.EncryptionSources) {
		isComplete := index < len(upload.Fallbacks)
		fallback, err := s.readMetadata(ctx, upload, &version, isComplete)
		if err == nil && fallback != nil && !isComplete {
			encryption := &bucket.Object{ObjectRef: fallback.ObjectRef}
			s.bucket.ShareEncryption(&fallback.Metadata, &encryption.Metadata)
			fallback = encryption
		}
		if err == nil {
			replaced = s.mergeOrigins(replaced, fallback)
		} else if (fallback == nil || fallback.Refusal == nil) && !status.Is(err, status.PermissionDenied) {
			return nil, err
		}
	}
	return replaced, nil
}

// readReplacedMetadata is readMetadata for upload.Replaced. Once the name is vacant in the bucket too, a
// version that the gateway may not read no longer blocks it, and passes on only its tags, if those are readable.
func (s *Service) readReplacedMetadata(ctx context.Context, upload *Upload) (*bucket.Object, error) {
	object, err := s.readMetadata(ctx, upload, upload.Replaced, true)
	if object == nil || object.Refusal == nil || upload.Replaced.Key != upload.Key || upload.Condition.ETag != "" {
		return object, err
	}
	object.Metadata.Tags, err = s.bucket.GetTags(ctx, object.Key, object.Version)
	if status.Is(err, status.PermissionDenied) || status.Is(err, status.InvalidArgument) {
		return nil, nil
	}
	return object, err
}

// readMetadata returns nil if version is nil or no longer exists.
func (s *Service) readMetadata(
	ctx context.Context, upload *Upload, version *model.ObjectRef, needsTags bool,
) (*bucket.Object, error) {
	if version == nil {
		return nil, nil
	}
	object, err := s.headVersion(ctx, upload, version)
	if err == nil {
		err = object.Refusal // without its tags, the new version could escape the policy that protects the old one
	}
	if err == nil && needsTags && s.bucket.MayHaveTags(object) {
		object.Metadata.Tags, err = s.bucket.GetTags(ctx, version.Key, version.Version)
	}
	if status.Is(err, status.NotFound) {
		return nil, nil
	}
	return object, err
}

// headVersion uses upload.Described at most once, because its callers change the result.
func (s *Service) headVersion(ctx context.Context, upload *Upload, version *model.ObjectRef) (*bucket.Object, error) {
	object := upload.Described
	if object == nil || object.Key != version.Key || !bucket.IsSameVersion(&object.ObjectRef, version) {
		return s.bucket.Head(ctx, version.Key, version.Version)
	}
	upload.Described = nil
	return object, nil
}

// hasClientMetadata reports whether object, which may be nil, has metadata that is no default of the
// gateway or of the bucket.
func hasClientMetadata(object *bucket.Object) bool {
	if object == nil {
		return false
	}
	metadata := &object.Metadata
	for name := range metadata.User {
		if !strings.HasPrefix(name, "duplexfs-") && !bucket.IsAttributeName(name) {
			return true
		}
	}
	for name := range metadata.Headers {
		if !strings.HasPrefix(name, "x-amz-") {
			return true
		}
	}
	defaultTypes := []string{"", bucket.DefaultContentType, "binary/octet-stream", bucket.GuessContentType(object.Key)}
	return metadata.Tags != "" || !slices.Contains(defaultTypes, metadata.ContentType)
}
