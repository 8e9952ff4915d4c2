package namespace

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// FollowRenames repeats call, which sends a request for the file at location, until it reaches the
// inode. Before each repetition it updates location and origin, which are parts of that request.
func FollowRenames(
	ctx context.Context, origin *Origin, location *model.Location, call func(statemachine.ShardID) (*Result, error),
) (*Result, error) {
	for {
		result, err := call(location.Directory.Home())
		if err != nil || result.Step != StepRetry || result.Reply.Location.Directory == 0 {
			return result, err
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		origin.Attempt, *location = result.NextAttempt, result.Reply.Location
	}
}

// FindFile runs GetFile through FollowRenames.
func FindFile(ctx context.Context, caller statemachine.Caller, query *FileQuery) (*Result, error) {
	return FollowRenames(ctx, &query.Origin, &query.File.Location, func(shard statemachine.ShardID) (*Result, error) {
		return GetFile.Call(ctx, caller, shard, query)
	})
}

// TraceFile returns where an inode and its locks have gone, as far as this shard knows. It finds a
// locked inode under any name.
func TraceFile(reader kv.Reader, file model.FileRef) protocol.FileTrace {
	forward, _ := getForward(reader, file.Inode)
	// A host that remembers an unlink accepts locks for ever, and would miss a separation once forward has expired.
	isUnlinked := forward.RemovalReason == RemovalUnlinked && forward.SeparationCount == 0
	switch lockSet := locks.LoadRecord(reader, file.Inode); {
	case lockSet == nil:
	case lockSet.Destination != 0:
		return protocol.FileTrace{Directory: lockSet.Destination, IsUndecided: true}
	case lockSet.File != file:
		return protocol.FileTrace{Directory: lockSet.File.Location.Directory, IsUnlinked: isUnlinked}
	default:
		return protocol.FileTrace{IsUnlinked: isUnlinked}
	}
	header := kv.GetRecord[EntryHeader](reader, MakeEntryKey(file.Location))
	isHere := header != nil && header.Stat.Inode == file.Inode
	if isHere && header.State != EntryBusy {
		return protocol.FileTrace{}
	}
	return protocol.FileTrace{
		Directory: forward.Location.Directory, IsUndecided: isHere, IsAbsent: !isHere, IsUnlinked: isUnlinked,
	}
}

// dropRemovalRecord precedes a rename, so that forwardRename finds only removals that followed it.
func dropRemovalRecord(txn *statemachine.Txn, entry *Entry) {
	if forward, found := getForward(txn, entry.Stat.Inode); found && forward.RemovalReason != RemovalRenamed {
		putForward(txn, entry.Stat.Inode, &Forward{
			RemovalReason: RemovalRenamed, Location: entry.location, RenameCount: entry.RenameCount,
		})
	}
}
