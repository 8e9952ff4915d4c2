package protocol

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Apply returns a copy of attributes with the change. If a condition of c fails, it returns attributes and the error.
func (c *AttributeChange) Apply(attributes []model.ExtendedAttribute) ([]model.ExtendedAttribute, error) {
	name := c.Attribute.Name
	changed := slices.DeleteFunc(slices.Clone(attributes), func(attribute model.ExtendedAttribute) bool {
		return attribute.Name == name
	})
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

// Defer returns c as a change for SaveRequest.ExtendedChanges. The file has attributes.
func (c *AttributeChange) Defer(attributes []model.ExtendedAttribute) AttributeChange {
	attribute := model.ExtendedAttribute{Name: c.Attribute.Name, Value: slices.Clone(c.Attribute.Value)}
	return AttributeChange{Attribute: attribute, Remove: c.Remove, Expected: new(c.findAttribute(attributes))}
}

// IsExpectedIn reports whether attributes meet the condition Expected.
func (c *AttributeChange) IsExpectedIn(attributes []model.ExtendedAttribute) bool {
	current := c.findAttribute(attributes)
	return c.Expected == nil || c.Expected.Name == current.Name && slices.Equal(c.Expected.Value, current.Value)
}

// findAttribute returns the zero value if attributes lack the name of c.
func (c *AttributeChange) findAttribute(attributes []model.ExtendedAttribute) model.ExtendedAttribute {
	for _, attribute := range attributes {
		if attribute.Name == c.Attribute.Name {
			return attribute
		}
	}
	return model.ExtendedAttribute{}
}
