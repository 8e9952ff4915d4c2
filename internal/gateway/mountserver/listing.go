package mountserver

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// scanDelayPerEntry keeps the repeated scans of a long page to about a sixth of the shard's time.
const scanDelayPerEntry = 8 * time.Microsecond

const listedNameCheckConcurrency = 32

// sharedPage answers all the equal requests that arrived before its scan began. It is immutable.
type sharedPage struct {
	reply *protocol.ReadDirectoryReply
	// nextScanDelay applies to the requests that arrived during the scan.
	nextScanDelay time.Duration
}

func (c *call) readDirectory(
	ctx context.Context, request *protocol.ReadDirectoryRequest,
) (*protocol.ReadDirectoryReply, error) {
	if err := c.preparePrefixCheck(ctx, request.Directory); err != nil {
		return nil, err
	}
	query := namespace.DirectoryQuery{Origin: makeOrigin(c.identity), Request: *request}
	if request.Limit == 0 || request.Limit > protocol.MaxListedEntryCount {
		query.Request.Limit = protocol.MaxListedEntryCount
	}
	if _, err := c.authorizeDirectory(ctx, &query.Origin, request.Directory, model.AccessRead); err != nil {
		return nil, err
	}
	reply, err := c.readSharedPage(ctx, query)
	isAuthorized := err == nil || status.Is(err, status.Unlisted)
	needsCheck := isAuthorized && request.CheckBucket
	if request.After == "" && err == nil && !needsCheck {
		if reply.More || len(reply.Compressed) > 0 { // More is part of the compressed bytes.
			c.Syncer.NoteListing(request.Directory)
		} else {
			c.Syncer.NoteImportedListing(request.Directory)
		}
		needsCheck = c.Syncer.NeedsCheck(model.Location{Directory: request.Directory})
	}
	if request.After == "" && needsCheck && request.AcceptsEmptyPage {
		isListed, err := c.Syncer.ListNextPage(ctx, request.Directory)
		if err != nil || !isListed {
			return &protocol.ReadDirectoryReply{More: true}, err
		}
	}
	if request.After == "" && needsCheck {
		if err = c.Syncer.ListDirectory(ctx, request.Directory, true); err == nil && request.CheckBucket {
			err = c.Syncer.PruneSubdirectories(ctx, request.Directory)
		}
		if err != nil {
			return nil, err
		}
		earlier := reply
		reply, err = c.readSharedPage(ctx, query)
		if err == nil && earlier != nil && request.CheckBucket {
			reply, err = c.checkVanishedDirectories(ctx, query, earlier, reply)
		}
	}
	for status.Is(err, status.Unlisted) {
		query.Request.Limit = min(query.Request.Limit, namespace.MaxScanLength) // each entry can cost a HEAD
		isListed, prepareErr := c.Syncer.PreparePage(ctx, &query.Request)
		if prepareErr != nil {
			return nil, prepareErr
		}
		reply, err = c.readSharedPage(ctx, query)
		if status.Is(err, status.Unlisted) && !isListed && request.AcceptsEmptyPage {
			return &protocol.ReadDirectoryReply{More: true}, nil
		}
	}
	if err == nil {
		err = c.term.recalls.awaitRecalls(ctx, model.Location{Directory: request.Directory})
	}
	return reply, err
}

// checkVanishedDirectories returns page, or a later one if it lacks a subdirectory of earlier, the same page before a
// comparison with the bucket. That takes a prefix with new keys for unchanged while its emptied directory still exists,
// and the periodic prune can follow.
func (c *call) checkVanishedDirectories(
	ctx context.Context, query namespace.DirectoryQuery, earlier, page *protocol.ReadDirectoryReply,
) (*protocol.ReadDirectoryReply, error) {
	unchecked, err := listSubdirectories(earlier)
	for err == nil {
		var listed map[string]bool
		listed, err = listSubdirectories(page)
		vanished := slices.DeleteFunc(slices.Collect(maps.Keys(unchecked)), func(name string) bool { return listed[name] })
		if err != nil || len(vanished) == 0 {
			break
		}
		maps.DeleteFunc(unchecked, func(name string, _ bool) bool { return !listed[name] })
		err = c.checkListedNames(ctx, query.Request.Directory, vanished)
		if err == nil {
			page, err = c.readSharedPage(ctx, query)
		}
	}
	return page, err
}

func listSubdirectories(page *protocol.ReadDirectoryReply) (map[string]bool, error) {
	page, err := page.Decompress()
	if err != nil {
		return nil, err
	}
	names := map[string]bool{}
	for _, entry := range page.Entries {
		if entry.Kind == model.KindDirectory {
			names[entry.Name] = true
		}
	}
	return names, nil
}

func (c *call) readSharedPage(
	ctx context.Context, query namespace.DirectoryQuery,
) (*protocol.ReadDirectoryReply, error) {
	key := query
	key.Origin.Host = ""
	page, err := c.term.listings.Do(ctx, key, func(previous sharedPage) (page sharedPage, err error) {
		if previous.nextScanDelay > 0 && clock.Sleep(ctx, previous.nextScanDelay) != nil {
			return page, ctx.Err()
		}
		page.reply, err = namespace.ReadCheckedDirectory(ctx, c.term.leader, query, func(names []string) error {
			return c.checkListedNames(ctx, query.Request.Directory, names)
		})
		if err == nil && len(page.reply.Entries) > namespace.MaxScanLength {
			page = sharedPage{page.reply.Compress(), time.Duration(len(page.reply.Entries)) * scanDelayPerEntry}
		}
		return page, err
	})
	return page.reply, err
}

func (c *call) checkListedNames(ctx context.Context, directory model.InodeID, names []string) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(listedNameCheckConcurrency)
	for _, name := range names {
		checks.Go(func() error { return c.Syncer.CheckName(ctx, model.Location{Directory: directory, Name: name}) })
	}
	return checks.Wait()
}
