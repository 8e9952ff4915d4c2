package bucket

import (
	"context"
	"errors"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// NewestVersion is the top of the history of a key.
type NewestVersion struct {
	// Object is nil if the key is absent.
	Object *Object
	// ID is that of Object or of the current delete marker. It is empty if the key has no version.
	ID model.VersionID
	// IsIDKnown is false for an absent key on a store that does not name its delete marker.
	IsIDKnown bool
}

// HeadNewest is Head for the current version of key, which may be a delete marker.
func (c *Client) HeadNewest(ctx context.Context, key string) (NewestVersion, error) {
	object, err := c.Head(ctx, key, "")
	if err == nil {
		return NewestVersion{Object: object, ID: object.Version, IsIDKnown: true}, nil
	}
	if !status.Is(err, status.NotFound) {
		return NewestVersion{}, err
	}
	failure, isResponse := errors.AsType[*Error](err)
	if !isResponse {
		return NewestVersion{}, nil
	}
	if failure.deleteMarker != "" {
		c.namesDeleteMarkers.Store(true) // The probe sends the first such request.
	}
	return NewestVersion{ID: failure.deleteMarker, IsIDKnown: c.namesDeleteMarkers.Load()}, nil
}
