package namespace

import (
	"cmp"
	"math"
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
