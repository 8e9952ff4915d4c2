package protocol

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace model.User with:uint32
//msgp:vartuple History ListVersionsRequest Version ListVersionsReply VersionRequest ReadVersionRequest

// VersionsDirectoryName is the unlisted directory that shows the history of its siblings.
const VersionsDirectoryName = ".duplexfs-versions"

// History selects those versions and retained copies of the key of Location that User may see.
type History struct {
	Location model.Location
	User     model.User
}

// ListVersionsRequest asks for one page of a History.
type ListVersionsRequest struct {
	History History
	// Cursor is "" or that of the previous reply.
	Cursor string
}

// Version is one object version or retained copy.
type Version struct {
	// Name is its file name in the directory of versions.
	Name string
	// ETag distinguishes the contents of a version that the store can overwrite.
	ETag       string
	Size       uint64
	Attributes model.Attributes
}

// ListVersionsReply is one page of versions, which can be empty. Cursor is "" in the last.
type ListVersionsReply struct {
	Versions []Version
	Cursor   string
}

// VersionRequest selects the Version with Name.
type VersionRequest struct {
	History History
	Name    string
}

// ReadVersionRequest asks for bytes of a Version. With Length 0 it only checks the permission.
type ReadVersionRequest struct {
	Version VersionRequest
	ETag    string
	Offset  uint64
	Length  uint64
}

func (h *History) GetShard() statemachine.ShardID             { return h.Location.Directory.Home() }
func (r *ListVersionsRequest) GetShard() statemachine.ShardID { return r.History.GetShard() }
func (r *VersionRequest) GetShard() statemachine.ShardID      { return r.History.GetShard() }
func (r *ReadVersionRequest) GetShard() statemachine.ShardID  { return r.Version.GetShard() }
