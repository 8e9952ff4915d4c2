package bucket

import (
	"context"
	"fmt"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// StatePagePrefix has one encrypted object for each page of the cluster's evicted state.
const StatePagePrefix = ReservedPrefix + "evicted/"

// StatePages implements shard.PageStore.
type StatePages struct{ Client *Client }

// PutPage returns the version of the new object.
func (p StatePages) PutPage(ctx context.Context, name string, body []byte) (version string, err error) {
	object, err := p.Client.Put(ctx, StatePagePrefix+name, nil, Condition{}, body)
	return string(object.Version), err
}

// GetPage reads by version, so that neither a PUT nor a delete marker hides the page. Without that version it
// accepts a copy that an operator has put back, which the caller authenticates.
func (p StatePages) GetPage(ctx context.Context, name, version string) ([]byte, error) {
	key := StatePagePrefix + name
	body, err := p.getVersion(ctx, key, model.VersionID(version))
	if !status.Is(err, status.NotFound) && !status.Is(err, status.InvalidArgument) {
		return body, err
	}
	object, headErr := p.Client.Head(ctx, key, model.VersionID(version)) // Unlike a GET, it confirms an absence.
	if status.Is(headErr, status.NotFound) || status.Is(headErr, status.InvalidArgument) {
		object, headErr = p.Client.Head(ctx, key, "")
	}
	if status.Is(headErr, status.NotFound) {
		return nil, status.Errorf(status.DataLoss, "key %q has no version %q", key, version)
	}
	if headErr != nil {
		return nil, headErr
	}
	return p.getVersion(ctx, key, object.Version)
}

// getVersion refuses the response of a proxy, which the caller would take for a corrupt page.
func (p StatePages) getVersion(ctx context.Context, key string, version model.VersionID) ([]byte, error) {
	object, body, err := p.Client.Get(ctx, key, version)
	if err == nil && object.Version != version {
		return nil, status.Errorf(status.Unavailable, "the response for version %q of key %q has version %q",
			version, key, object.Version)
	}
	return body, err
}

// RepairPage removes the later versions and delete markers of the key. If version is gone, it removes only the markers
// above a copy that an operator has put back.
func (p StatePages) RepairPage(ctx context.Context, name, version string) (change string, err error) {
	key := StatePagePrefix + name
	current, err := p.Client.Head(ctx, key, "")
	switch {
	case err != nil && !status.Is(err, status.NotFound):
		return "", err
	case err == nil && (current.Metadata.IsArchived() || current.IsInArchiveTier):
		return "is archived, so its files cannot be used", nil
	case err == nil && current.Version == model.VersionID(version):
		return "", nil
	}
	var later []Version
	hasVersion := false
	err = p.Client.ScanHistory(ctx, key, func(listed *Version) bool {
		if hasVersion = listed.Version == model.VersionID(version); !hasVersion {
			later = append(later, *listed)
		}
		return !hasVersion
	})
	if err != nil {
		return "", err
	}
	if !hasVersion {
		copyIndex := slices.IndexFunc(later, func(listed Version) bool { return !listed.IsDeleteMarker })
		if copyIndex < 0 {
			return "", status.Errorf(status.DataLoss, "key %q has no version %q", key, version)
		}
		later = later[:copyIndex]
	}
	for _, listed := range later {
		change = "was deleted or overwritten, and has been restored"
		err = p.Client.RemoveReservedVersion(ctx, key, listed.Version)
		if err != nil {
			return fmt.Sprintf("was deleted or overwritten, and will be lost when its version expires: %v", err), nil
		}
	}
	return change, nil
}

// DeletePage leaves a delete marker where a policy or Object Lock forbids more.
func (p StatePages) DeletePage(ctx context.Context, name, version string) error {
	key := StatePagePrefix + name
	if version == "" {
		object, err := p.Client.Head(ctx, key, "")
		if err != nil {
			return ignoreFinalRefusal(err)
		}
		version = string(object.Version)
	}
	err := p.Client.RemoveReservedVersion(ctx, key, model.VersionID(version))
	if err != nil && !status.Is(err, status.NotFound) && ignoreFinalRefusal(err) == nil {
		_, err = p.Client.Delete(ctx, key, Condition{Unconditional: true})
	}
	return ignoreFinalRefusal(err)
}

func ignoreFinalRefusal(err error) error {
	if status.Is(err, status.NotFound) {
		return nil
	}
	return ignorePointerRefusal(err)
}
