package namespace

import (
	"cmp"
	"math"
	"strings"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Validate implements statemachine.Validator.
func (c *SaveCommand) Validate(shardCount int) error {
	err := c.Request.Writes.Validate(c.Request.Size, shardCount)
	if base := c.Request.BaseSnapshot; base != nil {
		err = cmp.Or(err, base.Extents.Validate(math.MaxInt64, shardCount))
	}
	return err
}

// Validate implements statemachine.Validator.
func (c *RenameCommand) Validate(shardCount int) error {
	return c.Request.Target.Directory.ValidateDirectory(shardCount)
}

// Validate implements statemachine.Validator.
func (b *SubdirectoryBatch) Validate(int) error {
	for _, subdirectory := range b.Subdirectories {
		if !strings.HasSuffix(subdirectory.Prefix, "/") {
			return status.Errorf(status.InvalidArgument, "prefix %q does not end with a slash", subdirectory.Prefix)
		}
	}
	return nil
}
