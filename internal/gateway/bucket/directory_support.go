package bucket

import (
	"context"
	"crypto/rand"
	"path"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// This file finds and refuses the changes of directories that a store cannot represent.

// CheckDirectoryKey returns status.Unsupported if a store without Capabilities.ListsBelowObjects would not list a
// directory with the name of key.
func (c *Client) CheckDirectoryKey(ctx context.Context, key string) error {
	hasVersion := false
	if err := c.ScanHistory(ctx, key, func(*Version) bool {
		hasVersion = true
		return false
	}); !hasVersion {
		return err
	}
	return status.Errorf(status.Unsupported,
		"%q cannot be a directory, because the store lists nothing below a key that has versions: use another name, "+
			"or delete those versions permanently", key)
}

// CheckNameLength returns status.NameTooLong if the store cannot have a file or directory marker with the last
// component name. MinIO appends markerSuffix to that of a marker, and SeaweedFS versionsSuffix to that of a file.
func (c *Client) CheckNameLength(name string, isDirectory bool) error {
	capabilities := c.capabilities.Load()
	if capabilities == nil || len(name) <= keymap.MaxPortableNameBytes || isDirectory && capabilities.LiteralMarkers ||
		!isDirectory && capabilities.OrderedListings {
		return nil
	}
	return status.Errorf(status.NameTooLong, "name %q has %d bytes; the store's limit is %d", name, len(name),
		keymap.MaxPortableNameBytes)
}

// CheckMarkerDelete returns status.Unsupported without Capabilities.DeletesMarkers.
// The caller has waited for contact with the bucket, and so for the probe.
func (c *Client) CheckMarkerDelete() error {
	if capabilities := c.capabilities.Load(); capabilities != nil && !capabilities.DeletesMarkers {
		return status.Errorf(status.Unsupported,
			"a directory that has or contains a marker cannot be removed or renamed, "+
				"because the store does not delete markers in a versioned bucket")
	}
	return nil
}

func (p *prober) getMarkerKey() string { return path.Dir(p.key) + "-directory/" }

// testMarkers sets found.DeletesMarkers and found.LiteralMarkers. Both hold if a marker is a versioned object.
func (p *prober) testMarkers(ctx context.Context, found *Capabilities) error {
	key := p.getMarkerKey()
	if _, err := p.client.Put(ctx, key, nil, Condition{}); err != nil && !status.Is(err, status.Stale) {
		return err
	}
	found.DeletesMarkers, found.LiteralMarkers = true, true
	marker, err := p.client.Head(ctx, key, "")
	if status.Is(err, status.NotFound) {
		return errProbeObjectChanged
	} else if err != nil || marker.Version != NullVersion {
		return err
	}
	hasAlias, err := p.hasObject(ctx, strings.TrimSuffix(key, "/")+markerSuffix)
	if err != nil {
		return err
	}
	// The delete of an unversioned marker is permanent, so Object Lock refuses it.
	if _, err := p.client.Delete(ctx, key, Condition{Unconditional: true}); err != nil && !isRefused(err) {
		return err
	}
	isKept, err := p.hasObject(ctx, key)
	found.DeletesMarkers, found.LiteralMarkers = !isKept, !hasAlias
	return err
}

// listsBelowObjects removes its key by id, since no listing may have it.
func (p *prober) listsBelowObjects(ctx context.Context) (bool, error) {
	child, err := p.client.Put(ctx, p.key+"/"+rand.Text(), nil, Condition{}, []byte(rand.Text()))
	if err != nil {
		return false, err
	}
	defer func() { _ = p.client.removeVersion(ctx, child.Key, child.Version) }() // it is a reserved key
	first, err := p.client.findFirstObject(ctx, p.key+"/")
	return first != nil, err
}
