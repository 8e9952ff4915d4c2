package bucket

import (
	"context"
	"path"
	"strings"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// hasLiteralKeys tests whether the scratch key is absent when a backslash replaces its last slash.
func (p *prober) hasLiteralKeys(ctx context.Context) (bool, error) {
	if _, err := p.replaceObject(ctx, nil); err != nil {
		return false, err
	}
	object, err := p.client.Head(ctx, path.Dir(p.key)+`\`+path.Base(p.key), "")
	if IsTransient(err) {
		return false, err
	}
	return err != nil || object.Refusal != nil, nil
}

// checkLiteralKey fails if the store can resolve key to another one, which the caller may have no right to.
func (c *Client) checkLiteralKey(operation *operation, key string) error {
	if delimited := "/" + key + "/"; !strings.Contains(key, `\`) && !strings.Contains(delimited, "/../") && !strings.Contains(delimited, "/./") {
		return nil
	}
	switch capabilities := c.capabilities.Load(); {
	case capabilities == nil:
		_, err := c.GetCapabilities()
		return err
	case capabilities.LiteralKeys:
		return nil
	case operation.notFoundCode == status.NotFound:
		return status.Errorf(status.NotFound, "the store cannot have key %q", key)
	}
	return status.Errorf(status.InvalidArgument, `the store would resolve the backslash, "." or ".." in key %q to another key`, key)
}
