package admin

import (
	"cmp"
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
)

// FindKeptAttributes returns the attributes that version, which stores none, keeps from older ones, or nil if those
// store no mode.
func (s *Server) FindKeptAttributes(
	ctx context.Context, version *bucket.Version,
) (found *model.Attributes, creationTime time.Time, err error) {
	kept, err := s.FindKeptPermissions(ctx, version, protocol.SetPermissions)
	if kept.Missing&protocol.SetMode == 0 {
		found = &kept.Attributes
	}
	return found, kept.CreationTime, err
}

// KeptPermissions is what the older versions of a file store.
type KeptPermissions struct {
	Attributes model.Attributes
	// Missing selects what none of them stores. Unless it is 0, CreationTime is when the file was first written.
	Missing      protocol.AttributeMask
	CreationTime time.Time
}

// FindKeptPermissions takes each permission in missing from the newest version below version that stores it.
func (s *Server) FindKeptPermissions(
	ctx context.Context, version *bucket.Version, missing protocol.AttributeMask,
) (kept KeptPermissions, err error) {
	isOlder, kept := false, KeptPermissions{Missing: missing, CreationTime: version.LastModified}
	var boundary engine.HistoryBoundary
	boundary.AddVersion(&version.Object)
	scanErr := s.Bucket.ScanHistory(ctx, version.Key, func(candidate *bucket.Version) bool {
		if !isOlder {
			isOlder = candidate.Version == version.Version
			return true
		}
		if err = cmp.Or(s.FetchMetadata(ctx, candidate), candidate.Refusal); err != nil || candidate.IsDeleteMarker ||
			boundary.AddVersion(&candidate.Object) {
			return false
		}
		kind, attributes := candidate.GetAttributes(model.Attributes{})
		if kind == model.KindSymlink {
			return false
		}
		(kept.Missing | protocol.SetModifyTime | protocol.SetAccessTime).Copy(&kept.Attributes, &attributes)
		kept.Missing, kept.CreationTime = kept.Missing&FindMissingPermissions(candidate), candidate.LastModified
		return kept.Missing != 0
	})
	return kept, cmp.Or(err, scanErr)
}

func FindMissingPermissions(version *bucket.Version) protocol.AttributeMask {
	return version.Metadata.FindMissingAttributes() & protocol.SetPermissions
}
