package engine

import (
	"context"
	"errors"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

// SeaweedFS lists a version by the start of its write, so the one that a gateway write has replaced can be listed
// below versions that it had itself overwritten. See journal/bugs/overlapping-puts-on-seaweedfs.md.

// canFollowReplacedVersion reports whether suspect can have ended after the version that above, a gateway write, meant
// to replace.
func (e *Engine) canFollowReplacedVersion(
	ctx context.Context, state keyState, above, suspect historyItem,
) (bool, error) {
	if isByStart, err := e.Store.ListsVersionsByStart(); !isByStart {
		return true, err
	}
	var isReplaced func(model.VersionID) bool
	if deletion := state.Record.History.FindBurial(above.ID, suspect.ID); deletion != nil {
		isReplaced = deletion.IsDeleteOf
	} else if above.isMarker {
		return true, nil
	} else {
		export, err := e.getExportMetadata(ctx, state.Name, above.ID)
		if _, isRefusal := errors.AsType[refusalError](err); err != nil && !isRefusal {
			return false, err
		}
		isReplaced = func(version model.VersionID) bool { return version == export.replaced }
	}
	canFollow := true
	err := e.Store.ScanHistory(ctx, state.Name, func(version *bucket.Version) bool {
		if !isReplaced(version.Version) {
			return true
		}
		// Times have whole seconds. In a tie, suspect would have failed the condition, which a single request checks as it
		// commits.
		isTieUndecided := version.ETag == suspect.ETag || isMultipartETag(above.ETag)
		canFollow = suspect.writeTime.After(version.LastModified) ||
			suspect.writeTime.Equal(version.LastModified) && isTieUndecided
		return false
	})
	return canFollow, err
}
