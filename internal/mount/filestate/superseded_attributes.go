package filestate

import (
	"bytes"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// A change is deferred because its save will lose. An advance can still make that save win, and the change
// must then not replace a later one. See journal/extended-attributes-in-races.md.

// deferralOrigins describes the file when a handle deferred its changes of extended attributes.
type deferralOrigins struct {
	// losingBase is the base at the first deferred change.
	losingBase model.Revision
	// attributeByName holds what the file had at the latest change of each name. An absent attribute has no Name.
	attributeByName map[string]model.ExtendedAttribute
}

func findAttribute(attributes []model.ExtendedAttribute, name string) model.ExtendedAttribute {
	if index := slices.IndexFunc(attributes, func(attribute model.ExtendedAttribute) bool { return attribute.Name == name }); index >= 0 {
		return attributes[index]
	}
	return model.ExtendedAttribute{}
}

// RecordDeferralOrigin precedes the DeferExtendedChange of name. The file has attributes.
func (h *Handle) RecordDeferralOrigin(name string, attributes []model.ExtendedAttribute) {
	if !h.HasDeferredChanges() {
		h.origins = &deferralOrigins{h.base.Stat.Revision, map[string]model.ExtendedAttribute{}}
	}
	h.origins.attributeByName[name] = findAttribute(attributes, name)
}

// HasAdvancedWithDeferredChanges reports whether the next save of h may apply its deferred changes to the file.
func (h *Handle) HasAdvancedWithDeferredChanges() bool {
	return h.HasDeferredChanges() && h.conflictCopy == nil && h.base.Stat.Revision > h.origins.losingBase
}

// DropSupersededChanges removes each deferred change whose attribute has changed since. The file has attributes.
func (h *Handle) DropSupersededChanges(attributes []model.ExtendedAttribute) {
	h.deferredChanges = slices.DeleteFunc(slices.Clone(h.deferredChanges), func(change protocol.AttributeChange) bool {
		origin, current := h.origins.attributeByName[change.Attribute.Name], findAttribute(attributes, change.Attribute.Name)
		return origin.Name != current.Name || !bytes.Equal(origin.Value, current.Value)
	})
}
