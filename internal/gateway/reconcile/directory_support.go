package reconcile

import (
	"cmp"
	"context"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
)

// CheckDirectoryRemoval implements mountserver.Syncer.
func (s *Service) CheckDirectoryRemoval(ctx context.Context, directory model.InodeID) error {
	if refusal := s.bucket.CheckMarkerDelete(); refusal != nil {
		return s.engine.RejectMarkers(ctx, directory, refusal)
	}
	return nil
}

// CheckNameLength implements mountserver.Syncer.
func (s *Service) CheckNameLength(name string, kind model.Kind) error {
	component, isDirectory := keymap.DecodeName(name), kind == model.KindDirectory
	return cmp.Or(s.bucket.CheckNameLength(component, isDirectory), s.bucket.CheckListedName(component, isDirectory))
}

// CheckDirectoryName implements mountserver.Syncer.
func (s *Service) CheckDirectoryName(ctx context.Context, location model.Location) error {
	if capabilities, err := s.bucket.GetCapabilities(); err != nil || capabilities.ListsBelowObjects {
		return err
	}
	// The mutation reports a name that is in use.
	if entry, err := s.engine.GetSummary(ctx, location); entry != nil || err != nil {
		return engine.IgnoreStale(err)
	}
	directory, err := s.engine.GetCurrentDirectory(ctx, location.Directory)
	if err != nil {
		return engine.IgnoreStale(err)
	}
	return s.bucket.CheckDirectoryKey(ctx, directory.GetKey(location.Name, model.KindFile))
}

// CheckSubdirectoryNames implements mountserver.Syncer.
func (s *Service) CheckSubdirectoryNames(ctx context.Context, directory model.InodeID, prefix string) error {
	if capabilities, err := s.bucket.GetCapabilities(); err != nil || capabilities.ListsBelowObjects {
		return err
	}
	return s.engine.CheckMovedSubdirectories(ctx, directory, prefix, s.bucket.CheckDirectoryKey)
}
