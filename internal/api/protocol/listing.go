package protocol

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// MaxListedEntryCount bounds a ReadDirectoryReply. It is large because the hosts that list a changing
// directory can share only its first page.
const MaxListedEntryCount = 65536

// MakeDirectoryEntry returns the entry of the inode that stat describes.
func MakeDirectoryEntry(name string, stat *model.Stat) DirectoryEntry {
	return DirectoryEntry{Name: name, Inode: stat.Inode, Kind: stat.Kind}
}

// Compress returns the equivalent of r that has only Compressed.
func (r *ReadDirectoryReply) Compress() *ReadDirectoryReply {
	return &ReadDirectoryReply{Compressed: s2.Encode(nil, wire.Encode(r))}
}

// Decompress reverses Compress. It returns r if that is not compressed.
func (r *ReadDirectoryReply) Decompress() (*ReadDirectoryReply, error) {
	if len(r.Compressed) == 0 {
		return r, nil
	}
	encoded, err := s2.Decode(nil, r.Compressed)
	if err != nil {
		return nil, fmt.Errorf("decompress a page of a listing: %w", err)
	}
	return wire.Decode[ReadDirectoryReply](encoded)
}
