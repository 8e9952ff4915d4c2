package content

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"hash"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

// maxDigestBytes bounds the time that an export spends reading bytes that the store could copy.
const maxDigestBytes = 1 << 30

// renewContentDescriptions removes the items of metadata that describe other bytes than those of upload.
// It computes the digest again, because without one rclone compares only the sizes.
func (s *Service) renewContentDescriptions(ctx context.Context, upload *Upload, metadata *bucket.Metadata) error {
	hadDigest, size := metadata.User[bucket.DigestName] != "", upload.getSize()
	if metadata.RemoveContentDescriptions(); !hadDigest || size > maxDigestBytes {
		return nil
	}
	defer s.startPinning(ctx, upload.Snapshot.Extents)()
	digest := md5.New()
	for start := uint64(0); start < size; start += uploadedPartBytes {
		if err := s.hashRange(ctx, digest, upload, start, min(start+uploadedPartBytes, size)); err != nil {
			return err
		}
	}
	metadata.SetUser(bucket.DigestName, base64.StdEncoding.EncodeToString(digest.Sum(nil)))
	return nil
}

func (s *Service) hashRange(ctx context.Context, digest hash.Hash, upload *Upload, start, end uint64) error {
	if err := s.partBudget.bytes.Acquire(ctx, int64(end-start)); err != nil {
		return err
	}
	defer s.partBudget.bytes.Release(int64(end - start))
	segments, err := s.ReadRange(ctx, upload.Snapshot.Extents, start, end)
	for _, segment := range segments {
		digest.Write(segment)
	}
	return err
}
