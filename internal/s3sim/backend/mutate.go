package backend

import (
	"context"
	"maps"
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
)

// submission holds the mutations of one request for one shard.
type submission struct {
	shard     statemachine.ShardID
	mutations []objects.Mutation
	// indexes holds the position of each mutation in the request.
	indexes []int

	done    chan struct{}
	results []objects.Result
	err     error
}

// Mutate applies mutation. After an error that is not an s3error.Error its outcome is unknown.
func (b *Backend) Mutate(ctx context.Context, mutation objects.Mutation) (objects.Summary, error) {
	results, err := b.MutateAll(ctx, []objects.Mutation{mutation})
	if err != nil {
		return objects.Summary{}, err
	}
	return results[0].Summary, DescribeFailure(results[0].Code)
}

// MutateAll applies independent mutations in parallel, each at most once, and returns their
// results. After an error, the outcome of each one is unknown.
func (b *Backend) MutateAll(ctx context.Context, mutations []objects.Mutation) ([]objects.Result, error) {
	if err := b.markParents(ctx, mutations); err != nil {
		return nil, err
	}
	return b.submitAll(ctx, mutations)
}

// markParents marks each proper ancestor of the directories that mutations change.
func (b *Backend) markParents(ctx context.Context, mutations []objects.Mutation) error {
	unmarked := map[directoryKey]objects.Mutation{}
	for index := range mutations {
		for key := makeDirectoryKey(&mutations[index].Name); key.name != ""; {
			key.name = objects.GetDirectoryName(key.name[:len(key.name)-1])
			if _, isMarked := b.markedParents.GetIfPresent(key); isMarked {
				break
			}
			unmarked[key] = objects.Mutation{Action: objects.MarkParent, Name: objects.Name{Bucket: key.bucket, Key: key.name}}
		}
	}
	if len(unmarked) == 0 {
		return nil
	}
	if _, err := b.submitAll(ctx, slices.Collect(maps.Values(unmarked))); err != nil {
		return err
	}
	for key := range unmarked {
		b.markedParents.Set(key, struct{}{})
	}
	return nil
}

func (b *Backend) submitAll(ctx context.Context, mutations []objects.Mutation) ([]objects.Result, error) {
	results := slices.Repeat([]objects.Result{{Code: objects.Misrouted}}, len(mutations))
	for isComplete := false; !isComplete; {
		if err := b.submitUnrouted(ctx, mutations, results); err != nil {
			return nil, err
		}
		isComplete = true
		for index := range results {
			if results[index].Code != objects.Misrouted {
				continue
			}
			isComplete = false
			if err := b.loadSplit(ctx, &mutations[index].Name); err != nil {
				return nil, err
			}
		}
	}
	return results, nil
}

// submitUnrouted applies each mutation whose result is Misrouted, and replaces that result.
func (b *Backend) submitUnrouted(ctx context.Context, mutations []objects.Mutation, results []objects.Result) error {
	submissions := map[statemachine.ShardID]*submission{}
	for index := range mutations {
		if results[index].Code != objects.Misrouted {
			continue
		}
		shard := b.getShard(&mutations[index].Name)
		pending := submissions[shard]
		if pending == nil {
			pending = &submission{shard: shard, done: make(chan struct{})}
			submissions[shard] = pending
		}
		pending.mutations, pending.indexes = append(pending.mutations, mutations[index]), append(pending.indexes, index)
	}
	for _, pending := range submissions {
		if err := b.writes.addRequest(pending, len(pending.mutations), pending.countBytes()); err != nil {
			return err
		}
	}
	for _, pending := range submissions {
		select {
		case <-pending.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if pending.err != nil {
			return pending.err
		}
		for position, index := range pending.indexes {
			results[index] = pending.results[position]
		}
	}
	return nil
}
