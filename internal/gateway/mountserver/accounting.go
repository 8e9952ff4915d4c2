package mountserver

import (
	"cmp"
	"log/slog"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/load"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
)

// recordLoad counts a request of a mount that concerns a directory, for `duplexfs top`.
func (s *Server) recordLoad(identity pki.Identity, request any) {
	call := load.Call{Host: identity.Name}
	switch request := request.(type) {
	case *protocol.LookupRequest:
		call.Directory = request.Location.Directory
	case *protocol.FileLookupRequest:
		call.Directory = request.Location.Directory
	case *protocol.GetFileRequest:
		call.Directory = request.File.Location.Directory
	case *protocol.ReadDirectoryRequest:
		call.Directory = request.Directory
	case *protocol.ReadExtentRequest:
		call.Directory = request.File.Location.Directory
	case *protocol.WriteChunkRequest:
		call.Directory = request.Directory
	case *protocol.CreateRequest:
		call.Directory = request.Location.Directory
	case *protocol.LinkRequest:
		call.Directory = request.Location.Directory
	case *protocol.SaveRequest:
		call.Directory = request.File.Location.Directory
	case *protocol.SetAttributesRequest:
		call.Directory = request.File.Location.Directory
	case *protocol.RemoveRequest:
		call.Directory = request.Location.Directory
	case *protocol.RenameRequest:
		call.Directory = request.Source.Directory
	case *protocol.LockRequest:
		if call.Directory = request.File.Location.Directory; request.Lock.Mode != model.LockNone {
			call.LockedName = request.File.Location.Name
		}
	}
	if call.Directory != 0 && identity.Role != pki.RoleNode {
		s.Load.RecordCall(call, clock.Now())
	}
}

// auditChange runs before a mutation is acknowledged, so the audit log has it at least once.
func (s *Server) auditChange(command command, result *namespace.Result) {
	if s.AuditLog == nil || result.Reply.Outcome == protocol.OutcomeLate ||
		result.Reply.Outcome == protocol.OutcomeUnlinked || result.Reply.Outcome == protocol.OutcomeExisted {
		return
	}
	origin, _, _ := command.GetHeader()
	path, stat := result.Prefix+result.Reply.Location.Name, &result.Reply.Snapshot.Stat
	var action string
	var user model.User
	var detail slog.Attr
	location, isDraft := result.Reply.Location, false
	switch command := command.(type) {
	case *namespace.SaveCommand:
		if command.Request.Resume != 0 || command.Request.IsDraftOnly() && !command.Request.Stage {
			return
		}
		action, user, detail = "save", command.Request.User, slog.Uint64("size", stat.Size)
		if command.Request.Provisional || command.Request.Stage {
			detail.Value = slog.Uint64Value(command.Request.Size)
		}
		if command.Request.Stage {
			action, isDraft = "durable write", true
		}
		// The file has no name any more, or the cluster acts in version 4.
		if isDraft && result.Prefix == "" && location.Directory != model.RootDirectory {
			location = cmp.Or(location, command.Request.File.Location)
			path = ".../" + location.Name
		}
	case *namespace.RenameCommand:
		action, user, detail, path = "rename", command.Request.User, slog.String("new_path",
			path), result.SourcePrefix+command.Request.Source.Name
	case *namespace.RemoveCommand:
		action, user = "delete", command.Request.User
	case *namespace.CreateCommand:
		action, user = "create", command.Request.User
	case *namespace.LinkCommand:
		action, user, detail, path = "link", command.Request.User, slog.String("new_path",
			path), result.Prefix+command.Request.File.Location.Name
	case *namespace.SetAttributesCommand:
		action, user = "set attributes", command.Request.User
	default:
		return
	}
	recordChange := func(action string, detail slog.Attr) {
		s.AuditLog.RecordChange(action, slog.String("host", origin.Host), slog.String("uid", user.String()),
			slog.String("path", path), detail,
			slog.Uint64("shard", uint64(location.Directory.Home())))
	}
	recordChange(action, detail)
	save, isSave := command.(*namespace.SaveCommand)
	if isSave && !isDraft && save.Request.Mask != 0 && !save.Request.Provisional {
		recordChange("set attributes", slog.Attr{})
	}
}
