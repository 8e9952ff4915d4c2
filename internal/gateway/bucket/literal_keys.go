package bucket

import (
	"context"
	"path"
	"strings"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// markerSuffix replaces the final slash of a directory marker inside MinIO.
const markerSuffix = "__XLDIR__"

// hasLiteralKeys tests whether the scratch key is absent when a backslash replaces its last slash.
func (p *prober) hasLiteralKeys(ctx context.Context) (bool, error) {
	if _, err := p.replaceObject(ctx, nil); err != nil {
		return false, err
	}
	isFound, err := p.hasObject(ctx, path.Dir(p.key)+`\`+path.Base(p.key))
	return !isFound, err
}

// hasObject takes a refusal of key for its absence.
func (p *prober) hasObject(ctx context.Context, key string) (bool, error) {
	object, err := p.client.headOrList(ctx, key, "")
	if IsTransient(err) {
		return false, err
	}
	return err == nil && object.Refusal == nil, nil
}

// checkLiteralKey fails if the store can resolve key to another one, which the caller may have no right to.
func (c *Client) checkLiteralKey(operation *operation, key string) error {
	if findAliasedPart(&Capabilities{}, key) == "" {
		return nil
	}
	capabilities := c.capabilities.Load()
	if capabilities == nil {
		_, err := c.GetCapabilities()
		return err
	}
	part := findAliasedPart(capabilities, key)
	switch {
	case part == "":
		return nil
	case operation.notFoundCode == status.NotFound:
		return status.Errorf(status.NotFound, "the store cannot have key %q", key)
	}
	return status.Errorf(status.InvalidArgument, "the store would resolve the %s in key %q to another key", part, key)
}

// findAliasedPart describes the part of key that a store with capabilities does not take literally, or returns "".
func findAliasedPart(capabilities *Capabilities, key string) string {
	switch delimited := "/" + key + "/"; {
	case !capabilities.LiteralKeys &&
		(strings.Contains(key, `\`) || strings.Contains(delimited, "/../") || strings.Contains(delimited, "/./")):
		return `backslash, "." or ".."`
	case !capabilities.LiteralKeys && strings.Contains("/"+key, "//"):
		return "empty component"
	case !capabilities.LiteralMarkers && strings.Contains(delimited, markerSuffix+"/"):
		return "suffix " + markerSuffix
	case !capabilities.OrderedListings && strings.Contains(key, versionsSuffix+"/"):
		return "suffix " + versionsSuffix
	}
	return ""
}
