package bucket

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// PointerPrefix has one object for each noncurrent version that is the only copy of a renamed file. Its body is
// the version id, a newline and the key.
const PointerPrefix = ReservedPrefix + "displaced/"

const maxPointerBytes = 4096

func encodePointer(key string, version model.VersionID) (pointerKey string, body []byte) {
	body = fmt.Appendf(nil, "%s\n%s", version, key)
	digest := sha256.Sum256(body)
	return fmt.Sprintf("%s%x", PointerPrefix, digest[:16]), body
}

// ignorePointerRefusal keeps a policy that forbids pointers from blocking exports.
func ignorePointerRefusal(err error) error {
	switch status.GetCode(err) {
	case status.PermissionDenied, status.InvalidArgument, status.Unsupported:
		return nil
	}
	return err
}

// PutPointer stores the pointer to version of key. It returns nil if that exists, or if the store refuses it.
func (c *Client) PutPointer(ctx context.Context, key string, version model.VersionID) error {
	pointerKey, body := encodePointer(key, version)
	if _, err := c.Put(ctx, pointerKey, nil, Condition{}, body); !status.Is(err, status.Stale) {
		return ignorePointerRefusal(err)
	}
	return nil
}

// RemovePointer removes the pointer to version of key. It returns nil if that is absent, or if the store refuses the
// request.
func (c *Client) RemovePointer(ctx context.Context, key string, version model.VersionID) error {
	pointerKey, _ := encodePointer(key, version)
	pointer, err := c.Head(ctx, pointerKey, "")
	if status.Is(err, status.NotFound) {
		return nil
	}
	// Object Lock permits only a delete marker.
	if err == nil && c.RemoveReservedVersion(ctx, pointerKey, pointer.Version) != nil {
		_, err = c.Delete(ctx, pointerKey, Condition{Unconditional: true})
	}
	return ignorePointerRefusal(err)
}

// ReadPointer returns the key and the version that the object at pointerKey names. It fails with status.NotFound if
// that is no pointer.
func (c *Client) ReadPointer(ctx context.Context, pointerKey string) (model.ObjectRef, error) {
	pointer, err := c.Head(ctx, pointerKey, "")
	if err != nil {
		return model.ObjectRef{}, err
	}
	body := make([]byte, min(pointer.Size, maxPointerBytes))
	if len(body) > 0 {
		if err := c.ReadRange(ctx, &pointer.ObjectRef, 0, body); err != nil {
			return model.ObjectRef{}, err
		}
	}
	version, key, _ := strings.Cut(string(body), "\n")
	if expectedKey, _ := encodePointer(key, model.VersionID(version)); expectedKey != pointerKey {
		return model.ObjectRef{}, status.Errorf(status.NotFound, "the body of %q is not a pointer", pointerKey)
	}
	return model.ObjectRef{Key: key, Version: model.VersionID(version)}, nil
}
