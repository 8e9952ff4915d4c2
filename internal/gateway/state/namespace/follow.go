package namespace

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// FollowRenames repeats call, which sends a request for the file at location, until it reaches the
// inode. Before each repetition it updates location and origin, which are parts of that request.
func FollowRenames(ctx context.Context, origin *Origin, location *model.Location, call func(statemachine.ShardID) (*Result, error)) (*Result, error) {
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
func TraceFile(reader kv.Reader, file model.FileRef) protocol.FileMove {
	switch locks := kv.GetRecord[LockSet](reader, makeLocksKey(file.Inode)); {
	case locks == nil:
	case locks.Destination != 0:
		return protocol.FileMove{Directory: locks.Destination, IsUndecided: true}
	case locks.File != file:
		return protocol.FileMove{Directory: locks.File.Location.Directory}
	default:
		return protocol.FileMove{}
	}
	header := kv.GetRecord[EntryHeader](reader, makeLocationKey(tableEntry, file.Location))
	isHere := header != nil && header.Stat.Inode == file.Inode
	if isHere && header.State != EntryBusy {
		return protocol.FileMove{}
	}
	forward, _ := getForward(reader, file.Inode)
	return protocol.FileMove{Directory: forward.Location.Directory, IsUndecided: isHere, IsAbsent: !isHere}
}

// dropRemovalRecord precedes a rename, so that forwardRename finds only removals that followed it.
func dropRemovalRecord(txn *statemachine.Txn, entry *Entry) {
	if forward, found := getForward(txn, entry.Stat.Inode); found && forward.RemovalReason != RemovalRenamed {
		putForward(txn, entry.Stat.Inode, &Forward{RemovalReason: RemovalRenamed, Location: entry.location, RenameCount: entry.RenameCount})
	}
}
