package mountserver

import (
	"cmp"
	"context"
	"strings"
	"syscall"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The checks of a host with root squashing that concern reads, or directories, whose entries are on other shards.
// See journal/decisions/root-squash-on-the-gateway.md.

// authorizeDirectory refuses a squashed origin if only root has access to directory, or can search one of its
// ancestors. It returns the attributes that it has checked, and leaves the error for a removed directory to the request
// itself.
func (s *Server) authorizeDirectory(
	ctx context.Context, origin *namespace.Origin, directory model.InodeID, access uint32,
) (model.Attributes, error) {
	if !origin.IsSquashed || directory == model.RootParent {
		return model.Attributes{}, nil
	}
	if err := s.checkShard(directory.Home()); err != nil {
		return model.Attributes{}, err
	}
	for {
		prefix, err := s.Syncer.GetPrefix(ctx, directory)
		if status.Is(err, status.Stale) {
			return model.Attributes{}, nil
		} else if err != nil {
			return model.Attributes{}, err
		}
		if stat, err := s.authorizePath(ctx, origin, prefix, access); err != nil || stat.Inode == directory {
			return stat.Attributes, err
		}
		if err := clock.Sleep(ctx, retryDelay); err != nil { // An ancestor has just been renamed.
			return model.Attributes{}, err
		}
	}
}

// authorizePath checks the directories that exist on the path to prefix, and returns the last one's entry, or the zero
// Stat.
func (s *Server) authorizePath(
	ctx context.Context, origin *namespace.Origin, prefix string, access uint32,
) (model.Stat, error) {
	// The certificate itself permits the lookups that lead to its prefix.
	exemptCount := strings.Count(origin.Prefix, "/")
	for location, names := model.RootRef.Location, keymap.EncodePrefix(prefix); ; names, exemptCount = names[1:],
		exemptCount-1 {
		stat, err := s.getDirectoryStat(ctx, location)
		required := model.AccessSearch
		if len(names) == 0 {
			required = access
		}
		switch {
		case err != nil || stat.Kind != model.KindDirectory:
			return model.Stat{}, err
		case exemptCount <= 0 && !stat.Attributes.PermitsNonRoot(required):
			return stat, origin.NewSquashError()
		case len(names) == 0:
			return stat, nil
		}
		location = model.Location{Directory: stat.Inode, Name: names[0]}
	}
}

// getDirectoryStat returns the entry at location with its final permissions, or the zero Stat.
func (s *Server) getDirectoryStat(ctx context.Context, location model.Location) (model.Stat, error) {
	stat, err := s.Resolver.LookupName(ctx, location)
	for err == nil && stat.PermissionSource == model.PermissionsUnknown {
		var result *namespace.Result
		if err = s.Syncer.CheckName(ctx, location); err == nil {
			query := &namespace.FileQuery{
				Origin: namespace.Origin{NamesChecked: true}, File: model.FileRef{Location: location}, IsStat: true,
			}
			result, err = namespace.Lookup.Call(ctx, s.Node, location.Directory.Home(), query)
		}
		if err == nil {
			stat = result.Reply.Snapshot.Stat
		} else if status.Is(err, status.NotFound) || status.Is(err, status.Stale) {
			return model.Stat{}, nil
		}
	}
	return stat, err
}

// authorizeNames precedes each proposal of command.
func (s *Server) authorizeNames(ctx context.Context, command command) error {
	switch origin, _, location := command.GetHeader(); command := command.(type) {
	case *namespace.CreateCommand:
		// as restorePrefix, for a directory in use
		if command.Request.RestoresDirectory && command.Request.Kind == model.KindDirectory {
			_, err := s.authorizeDirectory(ctx, origin, location.Directory, model.AccessSearch)
			return err
		}
		return s.authorizeEntryChange(ctx, origin, location.Directory, new(model.User))
	case *namespace.SaveCommand:
		if origin.IsSquashed && command.Request.BaseSnapshot != nil { // Only such a save can make a conflict copy.
			_, err := s.authorizeDirectory(ctx, origin, location.Directory, model.AccessWrite|model.AccessSearch)
			origin.IsDirectoryProtected = status.Is(err, status.PermissionDenied)
			if !origin.IsDirectoryProtected {
				return err
			}
		}
	case *namespace.LinkCommand:
		return s.authorizeEntryChange(ctx, origin, location.Directory, new(model.User))
	case *namespace.RemoveCommand:
		return s.authorizeEntryChange(ctx, origin, location.Directory, &command.Request.RequiredOwner)
	case *namespace.RenameCommand:
		return cmp.Or(s.authorizeEntryChange(ctx, origin, location.Directory, &command.Request.RequiredSourceOwner),
			s.authorizeEntryChange(ctx, origin, command.Request.Target.Directory, &command.Request.RequiredTargetOwner))
	}
	return nil
}

// restrictRestoredDirectory keeps a squashed host from gaining a writable directory, with prefix and attributes, in one
// of root. Unless such a directory has had that prefix, it becomes root's.
func (c *call) restrictRestoredDirectory(ctx context.Context, prefix string, attributes *model.Attributes) error {
	origin := makeOrigin(c.identity)
	if !origin.IsSquashed || !attributes.PermitsNonRoot(model.AccessWrite) || prefix == origin.Prefix {
		return nil
	}
	parentPrefix, _ := keymap.SplitKey(strings.TrimSuffix(prefix, "/"))
	parent, err := c.authorizePath(ctx, &origin, parentPrefix, 0)
	if err != nil || parent.Attributes.PermitsNonRoot(model.AccessWrite|model.AccessSearch) {
		return err
	}
	err = c.findRetiredObject(ctx, c.term.leader.Shard, &namespace.RetiredObjectQuery{
		Hash: namespace.HashWritableDirectory(prefix),
	})
	if status.Is(err, status.NotFound) {
		attributes.UID, attributes.Mode, err = 0, attributes.Mode&^0o022, nil
	}
	return err
}

// restrictRestoredEntry is restrictRestoredDirectory for request. It leaves the error for a removed parent to the
// request itself.
func (c *call) restrictRestoredEntry(ctx context.Context, request *protocol.CreateRequest) error {
	if !c.identity.RootSquash {
		return nil
	}
	parentPrefix, err := c.Syncer.GetPrefix(ctx, request.Location.Directory)
	if status.Is(err, status.Stale) {
		return nil
	} else if err != nil {
		return err
	}
	prefix := parentPrefix + keymap.DecodeName(request.Location.Name) + "/"
	err = c.authorizeRestoredName(ctx, parentPrefix, prefix)
	if err != nil {
		return err
	}
	return c.restrictRestoredDirectory(ctx, prefix, &request.Attributes)
}

// authorizeRestoredName refuses a squashed host the directory with prefix in one of root, unless a shard remembers a
// directory that has left that name. The mount then sends the save that needed it to its root.
func (c *call) authorizeRestoredName(ctx context.Context, parentPrefix, prefix string) error {
	origin := makeOrigin(c.identity)
	parent, err := c.authorizePath(ctx, &origin, parentPrefix, 0)
	if err != nil || prefix == origin.Prefix || parent.Attributes.PermitsNonRoot(model.AccessWrite|model.AccessSearch) {
		return err
	}
	for _, hash := range []uint64{namespace.HashWritableDirectory(prefix), namespace.HashRemovedDirectory(prefix)} {
		err = c.findRetiredObject(ctx, c.term.leader.Shard, &namespace.RetiredObjectQuery{Hash: hash})
		if !status.Is(err, status.NotFound) {
			return err
		}
	}
	return origin.NewSquashError()
}

// authorizeEntryChange covers a new or removed name in directory. In a sticky directory of root, it keeps requiredOwner
// from permitting root's files.
func (s *Server) authorizeEntryChange(
	ctx context.Context, origin *namespace.Origin, directory model.InodeID, requiredOwner *model.User,
) error {
	attributes, err := s.authorizeDirectory(ctx, origin, directory, model.AccessWrite|model.AccessSearch)
	if attributes.UID == 0 && attributes.Mode&syscall.S_ISVTX != 0 && *requiredOwner <= model.MakeUser(0) {
		*requiredOwner = model.MakeUser(anonymousID)
	}
	return err
}

// authorizeContent refuses the extents and extended attributes of the inode with stat in directory, if only root can
// open it. The mount needs them for each kind of access.
func (s *Server) authorizeContent(
	ctx context.Context, origin *namespace.Origin, directory model.InodeID, stat *model.Stat,
) error {
	switch attributes := stat.Attributes; {
	case !origin.IsSquashed, attributes.PermitsNonRoot(model.AccessWrite), stat.Revision < stat.SquashedBaseLimit:
		return nil // An open handle must be able to save, whatever has happened to the directory.
	case !attributes.ShowsBytesToNonRoot():
		return origin.NewSquashError()
	}
	_, err := s.authorizeDirectory(ctx, origin, directory, model.AccessSearch)
	return err
}

// isGuessable reports whether a host that knows only a key can read its object through the reference object.
func isGuessable(object *model.ObjectRef) bool {
	return object.Version == "" || object.ETag == "" || strings.ContainsAny(object.ETag, "*,")
}
