package admin

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// resolveTimeout keeps a file that a program saves without a pause from blocking the other resolutions.
const resolveTimeout = 30 * time.Second

// ConflictFilter selects copies. Its zero value selects all.
type ConflictFilter struct {
	Kind   string
	Causes []string
	// MinAge and MaxAge are relative to this machine's clock. A MaxAge of 0 is no limit.
	MinAge, MaxAge time.Duration
}

// Validate names the flag of an invalid field.
func (f *ConflictFilter) Validate() error {
	switch {
	case f.Kind != "" && f.Kind != KindConflict && f.Kind != KindRetained:
		return status.Errorf(status.InvalidArgument, "--kind is %q, expected conflict or retained", f.Kind)
	case f.MinAge < 0 || f.MaxAge < 0:
		return status.Errorf(status.InvalidArgument, "--older-than %v and --newer-than %v must not be negative",
			f.MinAge, f.MaxAge)
	}
	return nil
}

// SelectCopies removes from copies those that f does not select.
func (f *ConflictFilter) SelectCopies(copies []Conflict) []Conflict {
	return slices.DeleteFunc(copies, func(conflict Conflict) bool {
		age := max(time.Since(conflict.Time), 0)
		return f.Kind != "" && conflict.Kind != f.Kind ||
			len(f.Causes) > 0 && !slices.Contains(f.Causes, conflict.Cause) ||
			age < f.MinAge || f.MaxAge > 0 && age > f.MaxAge
	})
}

// BulkResolution is the result of ResolveConflicts.
type BulkResolution struct {
	ResolvedCount int               `json:"resolved"`
	CauseByPath   map[string]string `json:"failed"`
}

// ValidateSide fails unless keep applies to copies of kind.
func ValidateSide(keep Side, kind string) error {
	switch {
	case !slices.Contains([]Side{KeepCurrent, KeepCopy, KeepBoth}, keep):
		return status.Errorf(status.InvalidArgument, "--keep is %q, expected current, copy or both", keep)
	case kind == KindRetained && keep != KeepCurrent:
		return status.Errorf(status.InvalidArgument, "--keep %s does not apply to retained copies", keep)
	}
	return nil
}

// ResolveConflicts resolves copies, which ListAllCopies has returned, and calls onFinished after each. The copies of
// one file are resolved from the oldest to the newest, so with KeepCopy the newest has the name. A failure skips the
// rest of that file's copies.
func (c *Client) ResolveConflicts(
	ctx context.Context, copies []Conflict, keep Side, onFinished func(),
) *BulkResolution {
	copiesByOriginal := map[string][]Conflict{}
	for _, conflict := range slices.Backward(copies) {
		copiesByOriginal[conflict.OriginalPath] = append(copiesByOriginal[conflict.OriginalPath], conflict)
	}
	var mutex sync.Mutex
	result := &BulkResolution{CauseByPath: map[string]string{}}
	groups := slices.Collect(maps.Values(copiesByOriginal))
	_ = RunConcurrently(ctx, groups, func(ctx context.Context, group *[]Conflict) error {
		var err error
		for _, conflict := range *group {
			if err == nil {
				err = c.resolveListedCopy(ctx, &conflict, keep)
			}
			mutex.Lock()
			if err == nil {
				result.ResolvedCount++
			} else {
				result.CauseByPath[conflict.Path] = err.Error()
			}
			onFinished()
			mutex.Unlock()
		}
		return nil
	})
	return result
}

func (c *Client) resolveListedCopy(ctx context.Context, conflict *Conflict, keep Side) (err error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	if conflict.Kind == KindRetained {
		_, err = c.resolveRetainedCopy(ctx, conflict.Path, keep)
	} else {
		_, err = c.resolveConflictCopy(ctx, conflict, keep, "")
	}
	return err
}

// Print writes r as text.
func (r *BulkResolution) Print(output io.Writer) {
	for _, path := range slices.Sorted(maps.Keys(r.CauseByPath)) {
		fmt.Fprintf(output, "%s: %s\n", QuoteText(path), QuoteText(r.CauseByPath[path]))
	}
	fmt.Fprintf(output, "Resolved: %d. Failed: %d.\n", r.ResolvedCount, len(r.CauseByPath))
}
