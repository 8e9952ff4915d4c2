package reconcile

import (
	"context"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// AwaitLinkExports is AwaitExport for each name of file.
func (s *Service) AwaitLinkExports(ctx context.Context, file model.FileRef) error {
	entry, err := s.findInode(ctx, file)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(syncConcurrency)
	group.Go(func() error { return s.AwaitExport(ctx, file) })
	for index := 0; entry != nil && index < len(entry.OtherNames); index++ {
		location := model.Location{Directory: entry.Location.Directory, Name: entry.OtherNames[index]}
		group.Go(func() error { return s.AwaitExport(ctx, model.FileRef{Location: location, Inode: file.Inode}) })
	}
	return group.Wait()
}

// awaitMarkerIfEmpty waits for the marker that directory gets if a file program has removed its last key.
func (s *Service) awaitMarkerIfEmpty(ctx context.Context, directory *namespace.Directory) error {
	if directory.ID == model.RootDirectory {
		return nil
	}
	if hasKeys, err := s.engine.HasKeys(ctx, directory.Prefix); err != nil || hasKeys {
		return err
	}
	if err := s.ListDirectory(ctx, directory.ID, false); err != nil {
		return err
	}
	return s.finishEmptyCheck(ctx, directory)
}

// finishEmptyCheck runs the pending empty check of a listed directory, and waits for the export of its marker.
func (s *Service) finishEmptyCheck(ctx context.Context, directory *namespace.Directory) error {
	if err := s.removeIfEmpty(ctx, directory.Location.Directory, directory.ID); err != nil {
		return err
	}
	return s.AwaitExport(ctx, directory.GetRef())
}
