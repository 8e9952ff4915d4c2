package bucket

import (
	"strings"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// uploadsName is the directory in which SeaweedFS keeps multipart uploads. Its version listings omit each name with
// that prefix.
const uploadsName = ".uploads"

// CheckListedName returns status.Unsupported if the version listings of the store would omit or alter the last
// component name. It accepts a file whose name only starts with uploadsName, since rsync and editors derive such
// temporary names from ordinary ones.
func (c *Client) CheckListedName(name string, isDirectory bool) error {
	switch capabilities := c.capabilities.Load(); {
	case capabilities == nil || capabilities.OrderedListings:
	case name == uploadsName || isDirectory && strings.HasPrefix(name, uploadsName):
		return status.Errorf(status.Unsupported, "the store omits name %q from its listings, because it starts with %q",
			name, uploadsName)
	case strings.ContainsFunc(name, isForbiddenInXML):
		return status.Errorf(status.Unsupported,
			"the store cannot list name %q, which has a character that XML forbids", name)
	}
	return nil
}

func isForbiddenInXML(character rune) bool {
	return illegalCharacterPattern.MatchString(string(character))
}
