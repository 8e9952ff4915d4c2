package remote

import (
	"math/rand/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// An open for writing and a rename each need a request to the bucket that begins during their system call. A front end
// that knows the call from an earlier lookup starts that request there, so that it overlaps the round trip of the
// lookup. The resulting id must serve only the same system call. See journal/decisions/early-checks.md.

// IsDistant reports whether the gateway with the entries of directory is so far away that predictions pay.
func (c *Client) IsDistant(directory model.InodeID) bool {
	return !c.config.Strict && !c.isNear(directory)
}

// StartCheckBelow precedes the lookup of parent, a directory that is not cached, on the way to the file name in it.
// It returns the CheckID for the later request, or 0. targetName is that of protocol.EarlyCheckRequest.
func (c *Client) StartCheckBelow(parent model.Location, name, targetName string, isRename bool) (id uint64) {
	shard, isKnown := c.predictHome(parent)
	if !isKnown {
		return 0
	}
	return c.startCheck(&protocol.EarlyCheckRequest{
		Shard: shard, Location: model.Location{Name: name}, Parent: parent, IsRename: isRename, TargetName: targetName,
	})
}

// StartRenameCheck is StartCheckBelow at the lookup of the source of a rename. It also asks for a page, which answers
// that lookup and usually that of the target.
func (c *Client) StartRenameCheck(source model.Location, targetName string) (id uint64) {
	c.fetchFirstPage(source.Directory)
	return c.startCheck(&protocol.EarlyCheckRequest{
		Shard: source.Directory.Home(), Location: source, IsRename: true, TargetName: targetName,
	})
}

func (c *Client) startCheck(request *protocol.EarlyCheckRequest) (id uint64) {
	request.ID = max(rand.Uint64(), 1)
	c.pageCalls.TryGo(func() error {
		_, _ = Call(c.NewCallContext(), c, mountrpc.CheckEarly, request) // The later request reports its own error.
		return nil
	})
	return request.ID
}
