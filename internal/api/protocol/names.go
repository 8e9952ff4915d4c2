package protocol

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace model.User with:uint32
//msgp:vartuple AwaitNameRequest RestorePrefixRequest LinkRequest

// AwaitNameRequest names the key of Location or, with IsDirectory, the keys below it.
type AwaitNameRequest struct {
	Location    model.Location
	IsDirectory bool
}

// RestorePrefixRequest names the directory with Prefix ("a/b/").
type RestorePrefixRequest struct {
	Prefix string
	// Permissions, if not nil, are those that the directory had.
	Permissions *model.Attributes
	// FormerDirectory is that of CreateRequest.
	FormerDirectory model.InodeID
}

// LinkRequest gives File the additional name Location, which must be in the same directory.
type LinkRequest struct {
	ID       model.RequestID
	File     model.FileRef
	Location model.Location
	LastRead LastRead
	User     model.User
	// CallID is that of CreateRequest.
	CallID uint64
}

func (r *AwaitNameRequest) GetShard() statemachine.ShardID     { return r.Location.Directory.Home() }
func (r *RestorePrefixRequest) GetShard() statemachine.ShardID { return model.RootDirectory.Home() }
func (r *LinkRequest) GetShard() statemachine.ShardID          { return r.Location.Directory.Home() }
