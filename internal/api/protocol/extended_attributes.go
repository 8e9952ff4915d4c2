package protocol

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Apply returns a copy of attributes with the change. If a condition of c fails, it returns attributes and the error.
func (c *AttributeChange) Apply(attributes []model.ExtendedAttribute) ([]model.ExtendedAttribute, error) {
	name := c.Attribute.Name
	changed := slices.DeleteFunc(slices.Clone(attributes), func(attribute model.ExtendedAttribute) bool { return attribute.Name == name })
	switch existed := len(changed) < len(attributes); {
	case existed && c.MustCreate:
		return attributes, status.Errorf(status.AlreadyExists, "extended attribute %q exists", name)
	case !existed && (c.Remove || c.MustReplace):
		return attributes, status.Errorf(status.NotFound, "no extended attribute %q", name)
	case !c.Remove:
		changed = append(changed, c.Attribute)
	}
	return changed, nil
}
