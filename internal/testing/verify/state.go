package verify

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
	"duplexfs.dev/duplexfs/internal/testing/verify/database"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

const (
	agentsPerMount      = 6
	downloadConcurrency = 8
	bucketReadTimeout   = time.Minute
)

// stateReader reads every file on every mount and every version in the bucket.
type stateReader struct {
	mounts        []devcluster.MountInfo
	rootDirectory string
	bucket        *s3client.Client
	// retainedBucket is limited to the retained copies of rootDirectory.
	retainedBucket *s3client.Client
	// contentByVersion caches the payload.Content of each version, which is immutable.
	contentByVersion sync.Map
}

func (r *stateReader) readState(ctx context.Context) (history.State, error) {
	state := history.State{Mounts: map[string]map[string]payload.Content{}}
	var group errgroup.Group
	group.Go(func() (err error) {
		state.Versions, err = r.readVersions(ctx, r.bucket)
		return err
	})
	group.Go(func() (err error) {
		state.Retained, err = r.readRetainedCopies(ctx)
		return err
	})
	for _, mount := range r.mounts {
		files := map[string]payload.Content{}
		state.Mounts[mount.Host] = files
		group.Go(func() error {
			if err := readTree(filepath.Join(mount.Path, r.rootDirectory), files); err != nil {
				return fmt.Errorf("%s: %w", mount.Host, err)
			}
			return nil
		})
	}
	err := group.Wait()
	return state, err
}

// listDirectories lists every directory on the first mount.
func (r *stateReader) listDirectories() error {
	agent, err := fileagent.Start(filepath.Join(r.mounts[0].Path, r.rootDirectory))
	if err != nil {
		return err
	}
	defer agent.Stop()
	_, err = agent.ListTree(".")
	return err
}

// skipEqualPaths removes the leading violations whose file is now equal on both sides, or that name
// no file. It returns an error if any remain.
func (r *stateReader) skipEqualPaths(ctx context.Context, violations []check.Violation) ([]check.Violation, error) {
	agent, err := fileagent.Start(filepath.Join(r.mounts[0].Path, r.rootDirectory))
	if err != nil {
		return violations, err
	}
	defer agent.Stop()
	for index, violation := range violations {
		if violation.Path == "" || strings.HasSuffix(violation.Path, "/") {
			continue
		}
		file, fileErr := agent.ReadFile(violation.Path)
		object, objectErr := r.bucket.GetObject(ctx, violation.Path, "")
		if (fileErr == nil) != (objectErr == nil) || !bytes.Equal(file, object) {
			return violations[index:], fmt.Errorf("%s still differs", violation.Path)
		}
	}
	return nil, nil
}

func readTree(directory string, files map[string]payload.Content) error {
	var agents [agentsPerMount]*fileagent.Agent
	for index := range agents {
		var err error
		if agents[index], err = fileagent.Start(directory); err != nil {
			return err
		}
		defer agents[index].Stop()
	}
	paths, err := agents[0].ListTree(".")
	if err != nil {
		return err
	}
	contents := make([]payload.Content, len(paths))
	var group errgroup.Group
	for firstIndex, agent := range agents {
		group.Go(func() error {
			for index := firstIndex; index < len(paths); index += len(agents) {
				data, err := agent.ReadTreeEntry(paths[index])
				if err != nil {
					return err
				}
				contents[index] = decodeContent(paths[index], data)
			}
			return nil
		})
	}
	err = group.Wait()
	for index, path := range paths {
		files[path] = contents[index]
	}
	return err
}

func (r *stateReader) readRetainedCopies(ctx context.Context) (map[string]payload.Content, error) {
	versionsByKey, err := r.readVersions(ctx, r.retainedBucket)
	copies := map[string]payload.Content{}
	for key, versions := range versionsByKey {
		current := versions[len(versions)-1]
		if !current.IsDeleteMarker {
			copies[key] = current.Content
		}
	}
	return copies, err
}

func (r *stateReader) readVersions(ctx context.Context, bucket *s3client.Client) (map[string][]history.Version, error) {
	ctx, cancel := context.WithTimeout(ctx, bucketReadTimeout)
	defer cancel()
	listing, err := bucket.ListVersions(ctx)
	if err != nil {
		return nil, err
	}
	delete(listing, "") // The object of the root directory.
	versionsByKey := map[string][]history.Version{}
	var group errgroup.Group
	group.SetLimit(downloadConcurrency)
	for key, listed := range listing {
		versions := make([]history.Version, len(listed))
		versionsByKey[key] = versions
		for index, version := range listed {
			versions[index] = history.Version{ID: version.ID, IsDeleteMarker: version.IsDeleteMarker}
			if !version.IsDeleteMarker {
				group.Go(func() error { return r.readContent(ctx, bucket, key, &versions[index]) })
			}
		}
	}
	return versionsByKey, group.Wait()
}

func (r *stateReader) readContent(
	ctx context.Context, bucket *s3client.Client, key string, version *history.Version,
) error {
	cacheKey := [2]string{bucket.Prefix + key, version.ID}
	if content, isCached := r.contentByVersion.Load(cacheKey); isCached {
		version.Content = content.(payload.Content)
		return nil
	}
	data, err := bucket.GetObject(ctx, key, version.ID)
	if err != nil {
		return fmt.Errorf("version %s of %s: %w", version.ID, key, err)
	}
	version.Content = decodeContent(key, data)
	r.contentByVersion.Store(cacheKey, version.Content)
	return nil
}

func decodeContent(path string, data []byte) payload.Content {
	if history.GetWorkload(path) == history.Database {
		return database.Decode(path, data)
	}
	return payload.Decode(data)
}
