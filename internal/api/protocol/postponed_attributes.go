package protocol

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// `tar x` and `cp -a` set the times, the owner and the mode of a new file just before they close it. For
// CreatorPriority after its create, a host may postpone such a change to the first save, if no user loses access by it.
// A gateway delays the change of any other host for longer than that, so it is the later one and prevails.
// See journal/decisions/attributes-with-the-save.md.

const (
	// CreatorPriority is also when the host sends a postponed change by itself.
	CreatorPriority = 100 * time.Millisecond
	// ForeignChangeDelay usually lets that change commit first.
	ForeignChangeDelay = 2 * CreatorPriority
)

// SelectUnchanged returns the bits of m whose attributes are equal in previous and current.
func (m AttributeMask) SelectUnchanged(previous, current *model.Attributes) (selected AttributeMask) {
	for bit := SetMode; bit <= SetAccessTime; bit <<= 1 {
		mixed := *previous
		bit.Copy(&mixed, current)
		if mixed == *previous {
			selected |= m & bit
		}
	}
	return selected
}
