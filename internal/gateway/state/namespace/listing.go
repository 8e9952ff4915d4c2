package namespace

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ScannedEntries

const (
	// MaxScanLength bounds the entries of one query, during which the shard applies no command.
	MaxScanLength = 1024
	// maxPageNameBytes ends a page of long names before its limit.
	maxPageNameBytes = 1 << 20
)

// ScannedEntries is the response of ScanDirectory.
type ScannedEntries struct {
	Entries []protocol.DirectoryEntry
	More    bool
	// BusyIndexes selects the entries whose rename or removal can already have taken effect on another shard.
	BusyIndexes []int
	// UnverifiedIndexes selects, with CheckBucket, the entries that only an event has announced.
	UnverifiedIndexes []int
}

// DecodeEntryHeader decodes a value from ScanEntries. Unlike the generated method, it does not parse the later fields.
func DecodeEntryHeader(value []byte) (header EntryHeader) {
	_, rest, lengthErr := msgp.ReadArrayHeaderBytes(value)
	rest, statErr := header.Stat.UnmarshalMsg(rest)
	rest, stateErr := header.State.UnmarshalMsg(rest)
	var err error
	if header.NeedsMetadata, _, err = msgp.ReadBoolBytes(rest); cmp.Or(lengthErr, statErr, stateErr, err) != nil {
		return *kv.DecodeRecord[EntryHeader](value)
	}
	return header
}

func scanDirectory(view *statemachine.View, query *DirectoryQuery) (*ScannedEntries, error) {
	directory, err := describeDirectory(view, query)
	if err != nil {
		return nil, err
	}
	scanned := &ScannedEntries{}
	directory.scanInListingOrder(view, query.Request.After, func(location model.Location, value []byte) bool {
		header := DecodeEntryHeader(value)
		isUnverified := false
		if header.NeedsMetadata {
			entry := DecodeEntry(location, value)
			isUnverified = entry.IsUnverified()
			switch {
			case entry.IsDirectory() && (entry.IsUnreadable() || directory.DefersMetadata(entry)):
				header.NeedsMetadata = false
			case directory.DefersMetadata(entry):
				header.NeedsMetadata, header.Stat.Kind = false, getListedKind(header.Stat.Size)
			case entry.IsUnreadable():
				header.NeedsMetadata, header.Stat.Kind = false, 0 // It can be a symlink.
			}
		}
		switch {
		case len(scanned.Entries) == int(query.Request.Limit):
			scanned.More = true
		case header.State == EntryLive && header.NeedsMetadata && !query.Origin.NamesChecked:
			err = errUnlisted
		case header.State != EntryHidden:
			if header.State == EntryBusy {
				scanned.BusyIndexes = append(scanned.BusyIndexes, len(scanned.Entries))
			}
			if isUnverified && query.Request.CheckBucket {
				scanned.UnverifiedIndexes = append(scanned.UnverifiedIndexes, len(scanned.Entries))
			}
			scanned.Entries = append(scanned.Entries, protocol.MakeDirectoryEntry(location.Name, &header.Stat))
		}
		return err == nil && !scanned.More
	})
	if !directory.Listed && len(scanned.Entries) == 0 {
		return nil, errUnlisted
	}
	scanned.More = scanned.More || !directory.Listed
	return scanned, err
}

// ReadDirectory returns a page of a listing without CheckBucket, or status.Unlisted. It has each name in its range
// that exists throughout the call, and none that is absent throughout. It waits for all busy entries at once, so that
// a stream of renames delays it by one of them.
func ReadDirectory(
	ctx context.Context, caller statemachine.Caller, query DirectoryQuery,
) (*protocol.ReadDirectoryReply, error) {
	return ReadCheckedDirectory(ctx, caller, query, nil)
}

// ReadCheckedDirectory is ReadDirectory for a request that can have CheckBucket. The late event of a deleted key can
// add an entry after any comparison, so checkNames must then compare the page's unverified entries with the bucket.
func ReadCheckedDirectory(
	ctx context.Context, caller statemachine.Caller, query DirectoryQuery, checkNames func(names []string) error,
) (*protocol.ReadDirectoryReply, error) {
	request, limit := &query.Request, int(query.Request.Limit)
	page := &protocol.ReadDirectoryReply{More: true}
	var busyIndexes []int
	var unverifiedNames []string
	for nameBytes := 0; page.More && len(page.Entries) < limit && nameBytes < maxPageNameBytes &&
		len(unverifiedNames) < MaxScanLength; {
		request.Limit = uint32(min(limit-len(page.Entries), MaxScanLength))
		scanned, err := ScanDirectory.Call(ctx, caller, request.GetShard(), &query)
		if status.Is(err, status.Unlisted) && len(page.Entries) > 0 {
			break
		} else if err != nil {
			return nil, err
		}
		for _, index := range slices.Concat(scanned.BusyIndexes, scanned.UnverifiedIndexes) {
			busyIndexes = append(busyIndexes, len(page.Entries)+index)
		}
		for _, index := range scanned.UnverifiedIndexes {
			unverifiedNames = append(unverifiedNames, scanned.Entries[index].Name)
		}
		for _, entry := range scanned.Entries {
			request.After, nameBytes = entry.Name, nameBytes+len(entry.Name)
		}
		page.Entries, page.More = append(page.Entries, scanned.Entries...), scanned.More
	}
	if len(unverifiedNames) > 0 {
		if err := checkNames(unverifiedNames); err != nil {
			return nil, err
		}
	}
	lookup := &FileQuery{Origin: Origin{NamesChecked: true}, IsStat: true}
	for _, index := range busyIndexes {
		entry := &page.Entries[index]
		lookup.File.Location = model.Location{Directory: request.Directory, Name: entry.Name}
		if result, err := Lookup.Call(ctx, caller, request.GetShard(), lookup); err == nil {
			*entry = protocol.MakeDirectoryEntry(entry.Name, &result.Reply.Snapshot.Stat)
		} else if entry.Inode = 0; !status.Is(err, status.NotFound) {
			return nil, err
		}
	}
	page.Entries = slices.DeleteFunc(page.Entries, func(entry protocol.DirectoryEntry) bool { return entry.Inode == 0 })
	return page, nil
}
