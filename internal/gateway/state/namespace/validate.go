package namespace

import (
	"cmp"
	"math"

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
	if c.Request.Source.Name == "" || c.Request.Target.Name == "" {
		return status.Errorf(status.InvalidArgument, "a rename has the empty name, which is that of a directory's marker")
	}
	return c.Request.Target.Directory.ValidateDirectory(shardCount)
}
