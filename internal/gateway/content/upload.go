package content

import (
	"bytes"
	"cmp"
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// maxPutBytes and maxCopyBytes keep a single write well within bucket.WriteLifetime.
	maxPutBytes  = 8 << 20
	maxCopyBytes = 64 << 20
	// MaxSmallFileBytes is the largest export that has the budget of small files. Such an export is
	// also cached, so that its next read needs no GET.
	MaxSmallFileBytes = 1 << 20
	// ExportCacheBytes holds the chunks that a gateway receives at 100 MB/s until their export.
	ExportCacheBytes = 32 << 20
)

// Upload describes one attempt to write a revision to the bucket.
type Upload struct {
	// File is the entry that Snapshot was read from.
	File     model.FileRef
	Key      string
	Snapshot *model.Snapshot
	// Origin, if set, is the version whose content headers, user metadata, tags, storage class and
	// encryption settings the new version inherits.
	Origin *model.ObjectRef
	// Described, if set, is the result of a HEAD that the caller has just sent. It spares one of the same version.
	Described *bucket.Object
	// Replaced, if set, is the version of the file that had the name before. It takes precedence over
	// Origin, unless that has metadata from an object client.
	Replaced *model.ObjectRef
	// Fallbacks rank between Replaced and Origin, the last one highest. Those that the gateway may not read are skipped.
	Fallbacks []model.ObjectRef
	// EncryptionSources are Fallbacks that pass on only their encryption.
	EncryptionSources []model.ObjectRef
	// KeepAttributes inherits the file attributes too, instead of writing those of Snapshot.
	KeepAttributes bool
	// UserMetadata overrides the inherited items. An empty value clears one.
	UserMetadata map[string]string
	Condition    bucket.Condition
	// Confirm verifies that the caller is still entitled to write. It is called just before the
	// write if Condition.IssuedAt is older than bucket.MaxIssueAge.
	Confirm func(context.Context) error
	// IsObsolete, if not nil, is polled during a multipart upload. True aborts it with status.Stale.
	IsObsolete func(context.Context) bool
}

// Upload creates at most one version, by PUT, server-side copy or multipart upload. Its errors are
// those of package bucket, of ReadExtent and of Confirm.
func (s *Service) Upload(ctx context.Context, upload *Upload) (written model.ObjectRef, err error) {
	capabilities, err := s.bucket.GetCapabilities()
	if err != nil {
		return model.ObjectRef{}, err
	}
	source := findUnchangedObject(upload.Snapshot)
	isCopy := upload.IsSingleCopy() && capabilities.CanCopyObjects()
	metadata, err := s.buildMetadata(ctx, upload, source, !isCopy)
	if err != nil {
		return model.ObjectRef{}, err
	}
	written, err = s.writeVersion(ctx, upload, metadata, isCopy)
	if metadata.RemoveRefusedStorageClass(err) || s.bucket.RemoveRefusedEncryption(ctx, metadata, err) {
		written, err = s.writeVersion(ctx, upload, metadata, isCopy)
	}
	if err == nil {
		s.bucket.PutLongTags(ctx, &written, metadata)
		for _, version := range []*model.ObjectRef{upload.Origin, upload.Replaced} {
			if version != nil && version.Key == upload.Key {
				s.markReplaced(version)
			}
		}
	}
	return written, err
}

func (s *Service) writeVersion(
	ctx context.Context, upload *Upload, metadata *bucket.Metadata, isCopy bool,
) (model.ObjectRef, error) {
	switch capabilities, _ := s.bucket.GetCapabilities(); {
	case isCopy:
		condition, err := upload.renewCondition(ctx)
		if err != nil {
			return model.ObjectRef{}, err
		}
		return s.bucket.Copy(ctx, upload.Key, findUnchangedObject(upload.Snapshot), metadata, condition)
	case upload.getSize() <= maxPutBytes:
		return s.putObject(ctx, upload, metadata)
	case !capabilities.ConditionalComplete:
		return model.ObjectRef{}, status.Errorf(status.Unsupported,
			"export %q: a file of more than %d bytes needs a conditional CompleteMultipartUpload, which the store lacks",
			upload.Key, maxPutBytes)
	default:
		return s.uploadInParts(ctx, upload, metadata)
	}
}

// IsSingleCopy reports whether one CopyObject can make the upload, on a store with Capabilities.CanCopyObjects.
func (u *Upload) IsSingleCopy() bool {
	return findUnchangedObject(u.Snapshot) != nil && u.getSize() <= maxCopyBytes
}

func (u *Upload) getSize() uint64 {
	if u.Snapshot.Stat.Kind == model.KindDirectory {
		return 0
	}
	return u.Snapshot.Stat.Size
}

// hasBytesOfOrigin reports whether u only renames an object or changes its attributes. An empty object has no
// extent that would show this, and the target of a symlink never changes.
func (u *Upload) hasBytesOfOrigin() bool {
	hasFixedBytes := u.getSize() == 0 || u.Snapshot.Stat.Kind == model.KindSymlink
	return findUnchangedObject(u.Snapshot) != nil || hasFixedBytes && u.Origin != nil && u.Origin.Size == u.getSize()
}

// findUnchangedObject returns the object version that has exactly the bytes of snapshot, or nil.
func findUnchangedObject(snapshot *model.Snapshot) *model.ObjectRef {
	if len(snapshot.Extents) != 1 {
		return nil
	}
	extent := &snapshot.Extents[0]
	if extent.Object == nil || extent.Length != snapshot.Stat.Size || extent.Length != extent.Object.Size {
		return nil
	}
	return extent.Object
}

// renewCondition returns a condition that is recent enough to be signed.
func (u *Upload) renewCondition(ctx context.Context) (bucket.Condition, error) {
	condition := u.Condition
	if now := clock.Now(); u.Confirm != nil && now-condition.IssuedAt > bucket.MaxIssueAge {
		condition.IssuedAt = now
		return condition, u.Confirm(ctx)
	}
	return condition, nil
}

// buildMetadata reads the inherited metadata at export time, because tags and the storage class
// change without a new version. source is the result of findUnchangedObject.
func (s *Service) buildMetadata(
	ctx context.Context, upload *Upload, source *model.ObjectRef, needsTags bool,
) (*bucket.Metadata, error) {
	metadata := &bucket.Metadata{}
	origin, isReplaced, err := s.selectOrigin(ctx, upload, cmp.Or(upload.Origin, source), needsTags)
	if err != nil {
		return nil, err
	}
	if origin != nil {
		metadata = &origin.Metadata
		metadata.ReplacesTags = isReplaced
		if upload.hasBytesOfOrigin() {
			metadata.Lock, err = s.bucket.ConfirmObjectLock(ctx, cmp.Or(upload.Origin, source), origin.Lock)
		}
		if err != nil {
			return nil, err
		}
		if hasSameBytes := upload.getSize() == origin.Size &&
			(origin.Size == 0 || source != nil && source.ETag == origin.ETag); !hasSameBytes {
			if err := s.renewContentDescriptions(ctx, upload, metadata); err != nil {
				return nil, err
			}
		}
		// A guessed type follows the name, so that "x.tmp" renamed to "x.pdf" becomes a PDF.
		if metadata.HasAttributes() && metadata.ContentType == bucket.GuessContentType(origin.Key) &&
			bucket.GuessContentType(upload.Key) != bucket.DefaultContentType {
			metadata.ContentType = ""
		}
	}
	if metadata.ContentType == "" {
		metadata.ContentType = bucket.GuessContentType(upload.Key)
	}
	if metadata.RemoveArchiveStorageClass(); source == nil || isReplaced {
		metadata.RemoveColdStorageClass()
	}
	for name, value := range upload.UserMetadata {
		// An item is cleared and not omitted, because a SeaweedFS copy keeps the omitted items.
		if value != "" || metadata.User[name] != "" {
			metadata.SetUser(name, value)
		}
	}
	if !upload.KeepAttributes {
		metadata.SetAttributes(upload.Snapshot.Stat.Kind, upload.Snapshot.Stat.Attributes)
	}
	return metadata, nil
}

func (s *Service) putObject(ctx context.Context, upload *Upload, metadata *bucket.Metadata) (model.ObjectRef, error) {
	size := upload.getSize()
	budget := s.putBudget
	if size > MaxSmallFileBytes {
		budget = s.partBudget.bytes
	}
	if err := budget.Acquire(ctx, int64(size)); err != nil {
		return model.ObjectRef{}, err
	}
	defer budget.Release(int64(size))
	body, err := s.ReadRange(ctx, upload.Snapshot.Extents, 0, size)
	if err != nil {
		return model.ObjectRef{}, err
	}
	condition, err := upload.renewCondition(ctx)
	if err != nil {
		return model.ObjectRef{}, err
	}
	written, err := s.bucket.Put(ctx, upload.Key, metadata, condition, body...)
	if err == nil && size > 0 && size <= MaxSmallFileBytes {
		whole := &cachedRange{data: joinSegments(body, upload.Snapshot.Extents)}
		s.cache.Set(objectRange{written, 0, size}, whole)
		if condition.ETag != "" {
			s.successors.addVersion(written, whole)
		}
	}
	return written, err
}

// joinSegments returns body, the content of extents, for the cache. It shares the buffer of a whole chunk.
func joinSegments(body [][]byte, extents model.Extents) []byte {
	if len(body) == 1 && len(extents) == 1 && extents[0].Chunk != nil && int(extents[0].Chunk.Size) == len(body[0]) {
		return body[0]
	}
	return bytes.Join(body, nil)
}
