package protocol

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace model.User with:uint32
//msgp:vartuple ListVersionsRequest Version ListVersionsReply ReadVersionRequest

// VersionsDirectoryName is the unlisted directory that shows the history of its siblings.
const VersionsDirectoryName = ".duplexfs-versions"

// ListVersionsRequest asks for the versions and retained copies of the key of Location that User may read.
type ListVersionsRequest struct {
	Location model.Location
	User     model.User
	// Cursor is "" or that of the previous reply.
	Cursor string
}

// Version is one object version or retained copy.
type Version struct {
	// Name is its file name in the directory of versions.
	Name       string
	Object     model.ObjectRef
	Attributes model.Attributes
}

// ListVersionsReply is one page of versions. Cursor is "" in the last.
type ListVersionsReply struct {
	Versions []Version
	Cursor   string
}

// ReadVersionRequest asks for bytes of a Version of the key of Location.
type ReadVersionRequest struct {
	Location model.Location
	User     model.User
	Object   model.ObjectRef
	Offset   uint64
	Length   uint64
}

func (r *ListVersionsRequest) GetShard() statemachine.ShardID { return r.Location.Directory.Home() }
func (r *ReadVersionRequest) GetShard() statemachine.ShardID  { return r.Location.Directory.Home() }
