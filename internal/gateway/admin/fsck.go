package admin

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// A directory takes one listing. The comparison of its content also reads inspectConcurrency objects at a time.
	directoryConcurrency        = 64
	contentDirectoryConcurrency = 16
	// maxSuspectCount bounds memory: the walk pauses at this many suspects until they are decided.
	maxSuspectCount = 100_000
	// maxListedDifferences bounds CheckReport.Differences.
	maxListedDifferences = 10_000
	recheckInterval      = 500 * time.Millisecond
)

// CheckOptions configures Check.
type CheckOptions struct {
	// Path is the file or directory to check, relative to the root.
	Path string
	// CompareContent compares every byte, instead of ETags and sizes.
	CompareContent bool
	// SettleTime is how long a disagreement must last, with no progress of the side that is behind, to be a difference.
	SettleTime time.Duration
	// ReportProgress, if set, receives the number of files compared so far.
	ReportProgress func(fileCount int)
}

// CheckReport is the result of Check.
type CheckReport struct {
	FileCount      int `json:"files"`
	DirectoryCount int `json:"directories"`
	// UnlistedCount counts the directories that are not fully imported. Mounts ask the bucket for
	// their other names, so only their imported entries are compared.
	UnlistedCount int `json:"unlisted_directories"`
	// InFlightCount counts the disagreements that ended, or made progress, during the check.
	InFlightCount   int          `json:"in_flight"`
	DifferenceCount int          `json:"difference_count"`
	Differences     []PathStatus `json:"differences"`
	// PageCount counts the pages of evicted state, which only a check of the root reads. With PageProblems, no file
	// is compared.
	PageCount    int      `json:"evicted_pages"`
	PageProblems []string `json:"page_problems,omitempty"`
	// StoppedShards were not asked for their unpublished writes, which can belong to a file that has left them since.
	StoppedShards []statemachine.ShardID `json:"stopped_shards,omitempty"`
}

type checker struct {
	*Client
	options CheckOptions

	mutex    sync.Mutex
	report   CheckReport
	suspects map[string]PathStatus
}

func (c *Client) inspectExistingPath(ctx context.Context, path string) (*PathStatus, error) {
	result, err := c.InspectPath(ctx, path)
	if err == nil && result.State == StateAbsent {
		return nil, status.Errorf(status.NotFound, "%q exists on neither side", path)
	}
	return result, err
}

// Check compares the file side with the bucket on a live cluster. It repairs nothing.
func (c *Client) Check(ctx context.Context, options CheckOptions) (*CheckReport, error) {
	root, err := c.inspectExistingPath(ctx, options.Path)
	if err != nil {
		return nil, err
	}
	run := &checker{
		Client: c, options: options, report: CheckReport{Differences: []PathStatus{}}, suspects: map[string]PathStatus{},
	}
	if root.IsDirectory && root.Key == "" {
		err = c.checkPages(ctx, &run.report)
	}
	if err != nil || len(run.report.PageProblems) > 0 {
		return &run.report, err
	}
	run.report.StoppedShards = c.listStoppedShards(ctx)
	drafts, err := c.listDrafts(ctx, options.Path, run.report.StoppedShards)
	if err != nil {
		return nil, err
	}
	draftDeadline := clock.Now()
	for _, draft := range drafts {
		draftDeadline = max(draftDeadline, clock.Now()+options.SettleTime-getDraftAge(&draft.DraftSummary))
	}
	if root.IsDirectory {
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(directoryConcurrency)
		if options.CompareContent {
			group.SetLimit(contentDirectoryConcurrency)
		}
		group.Go(func() error { return run.walkDirectory(groupContext, group, root.Key) })
		err = group.Wait()
	} else {
		run.report.FileCount = 1
		root, err = run.inspectKey(ctx, root.Key)
	}
	if err != nil {
		return nil, err
	}
	if !root.State.IsAgreed() {
		run.suspects[root.Key] = *root
	}
	if err := run.settleSuspects(ctx); err != nil {
		return nil, err
	}
	if drafts, err = c.awaitPublication(ctx, drafts, draftDeadline, run.report.StoppedShards); err != nil {
		return nil, err
	}
	for _, draft := range drafts {
		key, _ := ParseKey(draft.path) // The path is that of an entry.
		run.addDifference(PathStatus{Key: key, State: StateUnpublished, Inode: draft.File.Inode})
	}
	slices.SortFunc(run.report.Differences, func(left, right PathStatus) int {
		return strings.Compare(left.Key, right.Key)
	})
	return &run.report, nil
}

// InspectPath compares one file with its key. For a directory it compares only its existence.
func (c *Client) InspectPath(ctx context.Context, path string) (*PathStatus, error) {
	return CallGateway(ctx, c, path, inspectPathMethod, &pathRequest{path})
}

func (c *checker) inspectKey(ctx context.Context, key string) (*PathStatus, error) {
	return CallGateway(ctx, c.Client, key, inspectKeyMethod, &inspectRequest{key, c.options.CompareContent})
}

func (c *checker) walkDirectory(ctx context.Context, group *errgroup.Group, prefix string) error {
	for after := ""; ; {
		reply, err := CallGateway(ctx, c.Client, prefix, compareMethod, &compareRequest{
			prefix, after, c.options.CompareContent,
		})
		if err != nil {
			return err
		}
		if err := c.recordPage(ctx, reply); err != nil {
			return err
		}
		for _, subprefix := range reply.Subprefixes {
			walk := func() error { return c.walkDirectory(ctx, group, subprefix) }
			if !group.TryGo(walk) {
				if err := walk(); err != nil {
					return err
				}
			}
		}
		if after = reply.Next; after == "" {
			return nil
		}
	}
}

func (c *checker) recordPage(ctx context.Context, reply *compareReply) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.report.FileCount += reply.FileCount; c.options.ReportProgress != nil {
		c.options.ReportProgress(c.report.FileCount)
	}
	if reply.Next == "" {
		if c.report.DirectoryCount++; !reply.IsImported {
			c.report.UnlistedCount++
		}
	}
	for _, suspect := range reply.Suspects {
		c.suspects[suspect.Key] = suspect
	}
	if len(c.suspects) < maxSuspectCount {
		return nil
	}
	return c.settleSuspects(ctx)
}

// settleSuspects inspects the suspects until each has advanced, or the settle time has passed. That time
// does not run for the keys of a directory move in progress, which has no fixed bound.
func (c *checker) settleSuspects(ctx context.Context) error {
	deadline := clock.Now() + c.options.SettleTime
	for isFinal := false; len(c.suspects) > 0 && !isFinal; {
		if err := clock.Sleep(ctx, min(recheckInterval, c.options.SettleTime)); err != nil {
			return err
		}
		isFinal = clock.Now() >= deadline && !c.isWaitingForMove(ctx)
		results, err := inspectConcurrently(ctx, slices.Collect(maps.Keys(c.suspects)), c.inspectKey)
		if err != nil {
			return err
		}
		for _, result := range results {
			if result.hasAdvancedFrom(c.suspects[result.Key]) {
				delete(c.suspects, result.Key)
				c.report.InFlightCount++
			} else {
				c.suspects[result.Key] = result
			}
		}
	}
	for _, difference := range c.suspects {
		c.addDifference(difference)
	}
	clear(c.suspects)
	return nil
}

func (c *checker) addDifference(difference PathStatus) {
	if c.report.DifferenceCount++; c.report.DifferenceCount <= maxListedDifferences {
		c.report.Differences = append(c.report.Differences, difference)
	}
}

// hasAdvancedFrom reports whether the sides agree, or the one that was behind in earlier has taken a change of the
// other. A further change of the side that is ahead is no progress.
func (p *PathStatus) hasAdvancedFrom(earlier PathStatus) bool {
	switch {
	case p.State.IsAgreed():
		return true
	case earlier.State == StateImporting:
		return p.FileVersion != earlier.FileVersion
	case earlier.State == StateExporting, earlier.State == StateMoving, earlier.State == StateDeleting:
		return p.BucketVersion != earlier.BucketVersion || p.State == StateImporting ||
			p.FileVersion != earlier.FileVersion && p.FileVersion == p.BucketVersion && p.FileVersion != ""
	}
	return *p != earlier
}

func (c *checker) isWaitingForMove(ctx context.Context) bool {
	for _, suspect := range c.suspects {
		if suspect.State == StateMoving || suspect.State == StateDeleting {
			current := c.GetStatus(ctx)
			return len(current.Moves) > 0 || current.MoveBacklog > current.StuckCount
		}
	}
	return false
}

// InspectKey compares the current version of key with the entry at its path.
func (c *Client) InspectKey(ctx context.Context, key string) (*PathStatus, error) {
	return CallGateway(ctx, c, strings.TrimSuffix(key, "/"), inspectKeyMethod, &inspectRequest{Key: key})
}
