package bucket

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

var permissionItems = [...]struct {
	mask protocol.AttributeMask
	name string
}{{protocol.SetMode, permissionsName}, {protocol.SetUID, ownerName}, {protocol.SetGID, groupName}}

// FindMissingAttributes selects the attributes for which GetAttributes uses a default.
func (m *Metadata) FindMissingAttributes() (missing protocol.AttributeMask) {
	for _, item := range permissionItems {
		text := m.User[item.name]
		if text == "" || item.mask != protocol.SetMode && parseUint32(text, 10, 0) != parseUint32(text, 10, 1) {
			missing |= item.mask
		}
	}
	if text := m.User[modifyTimeName]; parseTime(text, 0) != parseTime(text, 1) {
		missing |= protocol.SetModifyTime
	}
	return missing
}

// IsAttributeName reports whether an item of user metadata stores a file attribute.
func IsAttributeName(name string) bool {
	return slices.Contains([]string{permissionsName, ownerName, groupName, modifyTimeName, accessTimeName}, name)
}

// FormatPermissions returns the items of user metadata that store the permissions in mask.
func FormatPermissions(kind model.Kind, attributes model.Attributes, mask protocol.AttributeMask) map[string]string {
	var all Metadata
	all.SetAttributes(kind, attributes)
	items := map[string]string{}
	for _, item := range permissionItems {
		if mask&item.mask != 0 {
			items[item.name] = all.User[item.name]
		}
	}
	return items
}
