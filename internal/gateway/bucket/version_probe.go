package bucket

import (
	"context"
	"crypto/sha256"
	"fmt"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// A permission record names a version id, so no record applies in a copy of the bucket that has ids of its own. Two
// objects reveal such a copy: a probe that is written once, and a witness whose key hashes the version id of the probe.

const (
	versionProbeKey      = ReservedPrefix + "version-probe"
	maxProbeVersionCount = 100
)

func makeVersionWitnessKey(id model.VersionID) string {
	return fmt.Sprintf("%s-%x", versionProbeKey, sha256.Sum256([]byte(id)))
}

// storeVersionProbe precedes the write of a permission record. It sends requests only until it has succeeded once.
func (c *Client) storeVersionProbe(ctx context.Context) error {
	if c.records.hasProbe.Load() || version.GetActive() < 5 {
		return nil
	}
	_, err := c.Put(ctx, versionProbeKey, nil, Condition{})
	if err != nil && !status.Is(err, status.Stale) {
		return err
	}
	probe, err := c.headOrList(ctx, versionProbeKey, "")
	if err == nil {
		_, err = c.Put(ctx, makeVersionWitnessKey(probe.Version), nil, Condition{})
	}
	if err != nil && !status.Is(err, status.Stale) {
		return err
	}
	c.records.hasProbe.Store(true)
	return nil
}

// ProbeEarlierRecords stores the probe if the bucket has permission records, which cluster version 4 wrote without one.
func (c *Client) ProbeEarlierRecords(ctx context.Context) error {
	hasRecords, err := c.hasPermissionRecords(ctx)
	if !hasRecords {
		return err
	}
	return c.storeVersionProbe(ctx)
}

func (c *Client) hasPermissionRecords(ctx context.Context) (bool, error) {
	page, err := c.List(ctx, ListRequest{Prefix: permissionRecordPrefix, Limit: 1})
	return err == nil && (len(page.Versions) > 0 || page.IsTruncated), err
}

// CheckVersionIDs fails with status.InvalidArgument if the bucket has permission records for other version ids.
func (c *Client) CheckVersionIDs(ctx context.Context) error {
	var probes []Version
	err := c.ScanHistory(ctx, versionProbeKey, func(probe *Version) bool {
		probes = append(probes, *probe)
		return len(probes) < maxProbeVersionCount
	})
	if err != nil || len(probes) == 0 || probes[0].IsDeleteMarker {
		return err
	}
	for _, probe := range probes { // The restore of a backup adds a version above the one that has the witness.
		_, err = c.headOrList(ctx, makeVersionWitnessKey(probe.Version), "")
		if !status.Is(err, status.NotFound) {
			return err
		}
	}
	hasRecords, err := c.hasPermissionRecords(ctx)
	if !hasRecords {
		return err
	}
	return status.Errorf(status.InvalidArgument, "this bucket is a copy with other version ids than its source, so "+
		"private uploads would get the permissions of their directories: use a replica that keeps version ids, or "+
		"delete the key %q to accept that", versionProbeKey)
}
