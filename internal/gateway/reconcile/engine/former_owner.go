package engine

import (
	"context"
	"log/slog"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// causeFormerOwner is the cause of a conflict copy that a cluster makes after the transfer of its prefix.
	causeFormerOwner = "former-owner"
	// formerOwnerModeMask restricts such a copy, because the directory that protected the file is not exported.
	formerOwnerModeMask = 0o700
)

// FormerOwner is what an Engine needs once another cluster has taken over the prefix.
type FormerOwner interface {
	HasLostOwnership() bool
	// UploadCopy is content.Service.Upload.
	UploadCopy(ctx context.Context, upload *content.Upload) (model.ObjectRef, error)
}

func (e *Engine) hasLostOwnership() bool {
	return e.FormerOwner != nil && e.FormerOwner.HasLostOwnership()
}

// exportAsFormerOwner ends the export of a key without changing any object, which the successor may have used.
// Bytes that no current object has become a conflict copy. Deletes, renames and attributes are dropped.
func (e *Engine) exportAsFormerOwner(ctx context.Context, state keyState) error {
	source, err := e.readSource(ctx, state.Name, state.Record.Mark.Directory)
	if err != nil {
		return err
	}
	needsCopy := needsWrite(state, source) && source.File.Inode != 0 && source.File.Location.Name != ""
	if needsCopy {
		needsCopy, err = e.lacksCurrentObject(ctx, source)
	}
	switch {
	case err != nil:
	case needsCopy:
		err = e.storeFormerOwnerCopy(ctx, state, source)
	case needsWrite(state, source):
		slog.Warn("change not exported", "audit", true, "path", state.Name, "cause", causeFormerOwner)
	}
	if err != nil {
		return err
	}
	return e.advanceRecord(ctx, state, keytable.Transition{ClearMark: state.Record.Mark.Count})
}

// lacksCurrentObject reports whether the bytes of source are in no current object.
func (e *Engine) lacksCurrentObject(ctx context.Context, source *namespace.ExportSource) (bool, error) {
	version := source.Sync.Source
	if version == nil || source.Sync.Revision != source.Snapshot.Stat.Revision {
		return true, nil
	}
	current, err := e.headListedObject(ctx, version.Key, "")
	return !isVersion(current, version), err
}

// storeFormerOwnerCopy uses the first conflict name that is vacant, or that an earlier attempt has used.
func (e *Engine) storeFormerOwnerCopy(ctx context.Context, state keyState, source *namespace.ExportSource) error {
	directory, err := e.GetCurrentDirectory(ctx, source.File.Location.Directory)
	if err != nil {
		return err
	}
	copied := *source
	copied.NeedsMetadata = false
	copied.Snapshot.Stat.Attributes.Mode &= formerOwnerModeMask
	nonce := uint64(source.File.Inode)<<32 ^ source.Change ^ uint64(source.Snapshot.Stat.ChangeTime)
	for attempt := 0; ; attempt++ {
		copyKey := directory.FormatConflictKey(source.File.Location.Name, source, attempt)
		isNewCopy := strings.Contains(source.File.Location.Name, keymap.ConflictInfix) && !state.Record.Base.Exists()
		if attempt == 0 && isNewCopy {
			copyKey = state.Name
		}
		upload, err := e.PrepareUpload(ctx, copyKey, copied, "")
		if err != nil {
			return err
		}
		exportID := formatExportID(copyKey, nonce)
		upload.UserMetadata[ExportMetadataName] = exportID + ":"
		upload.Condition = bucket.Condition{IsByFormerOwner: true}
		_, err = e.FormerOwner.UploadCopy(ctx, upload)
		if err == nil {
			slog.Warn("conflict copy created", "audit", true, "path", copyKey, "original_path", state.Name,
				"host", source.Sync.Host, "cause", causeFormerOwner)
		}
		if !status.Is(err, status.Stale) {
			return err
		}
		existing, headErr := e.headListedObject(ctx, copyKey, "")
		if headErr != nil || existing == nil {
			return status.Errorf(status.Unavailable, "store conflict copy %q: %v; then: %v", copyKey, err, headErr)
		}
		if strings.HasPrefix(existing.Metadata.User[ExportMetadataName], exportID) {
			return nil
		}
	}
}
