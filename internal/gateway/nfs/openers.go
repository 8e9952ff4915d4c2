package nfs

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
)

// maxOpenerCount bounds the users of one host whose supplementary groups the server remembers.
const maxOpenerCount = 8192

// openerKey is what the core knows of a user.
type openerKey struct {
	user model.User
	gid  uint32
}

// recordOpener precedes an open by the caller.
func (c *compound) recordOpener() {
	c.client.openers.setValue(openerKey{model.MakeUser(c.user.uid), c.user.gid}, c.user)
}

// checkOpenerAccess is the session.AccessCheck of c. It uses the groups of the user's last open.
func (c *client) checkOpenerAccess(opener session.Opener, stat *model.Stat, access uint32) bool {
	found, isKnown := c.openers.findValue(openerKey{opener.User, opener.Group})
	return isKnown && found.checkAccess(stat, access) == nil
}
