package bucket

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

var permissionItems = [...]struct {
	mask protocol.AttributeMask
	name string
	base int
}{{protocol.SetMode, permissionsName, 8}, {protocol.SetUID, ownerName, 10}, {protocol.SetGID, groupName, 10}}

// FindMissingAttributes selects the attributes for which GetAttributes uses a default.
func (m *Metadata) FindMissingAttributes() (missing protocol.AttributeMask) {
	for _, item := range permissionItems {
		if text := m.User[item.name]; parseUint32(text, item.base, 0) != parseUint32(text, item.base, 1) {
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
