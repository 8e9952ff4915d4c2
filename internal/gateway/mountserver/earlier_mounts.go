package mountserver

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// A mount of cluster version 4 ignores Stat.PendingPermissions, and can connect while a change waits. It would admit
// the former owner and group, so it gets root in place of each one that changes. The stored mode is already restricted.

// changesOwnOverwrite reports whether the mount gives the permissions in the reply to request to its unsaved writes.
func changesOwnOverwrite(request any) bool {
	if mutation, hasPage := request.(*protocol.MutationWithPage); hasPage {
		request = mutation.Attributes
	}
	change, _ := request.(*protocol.SetAttributesRequest)
	return change != nil && change.Overwrite != nil
}

// withholdPendingOwners changes reply, but nothing to which it points.
func withholdPendingOwners(reply any) {
	switch reply := reply.(type) {
	case *protocol.LookupReply:
		withholdPendingOwner(&reply.Snapshot.Stat)
	case *protocol.FileLookupReply:
		withholdPendingOwner(&reply.Entry.Snapshot.Stat)
	case *protocol.FileReply:
		withholdPendingOwner(&reply.Snapshot.Stat)
		if reply.Page != nil {
			reply.Page = new(*reply.Page)
			withholdPendingOwners(reply.Page)
		}
	case *protocol.Page:
		reply.Entries = slices.Clone(reply.Entries)
		for index := range reply.Entries {
			withholdPendingOwner(&reply.Entries[index].Snapshot.Stat)
		}
	}
}

func withholdPendingOwner(stat *model.Stat) {
	shown := stat.GetShownAttributes()
	if shown.UID != stat.Attributes.UID {
		stat.Attributes.UID = 0
	}
	if shown.GID != stat.Attributes.GID {
		stat.Attributes.GID = 0
	}
}
