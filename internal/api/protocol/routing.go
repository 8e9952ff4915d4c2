package protocol

import "duplexfs.dev/duplexfs/internal/cluster/statemachine"

// Routed is implemented by each request that goes to a shard's leader.
type Routed interface{ GetShard() statemachine.ShardID }

func (r *AcquireLeaseRequest) GetShard() statemachine.ShardID  { return r.Shard }
func (r *LeaseRequest) GetShard() statemachine.ShardID         { return r.Epoch.Home() }
func (r *LookupRequest) GetShard() statemachine.ShardID        { return r.Location.Directory.Home() }
func (r *GetFileRequest) GetShard() statemachine.ShardID       { return r.File.Location.Directory.Home() }
func (r *ReadDirectoryRequest) GetShard() statemachine.ShardID { return r.Directory.Home() }
func (r *ReadExtentRequest) GetShard() statemachine.ShardID    { return r.File.Location.Directory.Home() }
func (r *WriteChunkRequest) GetShard() statemachine.ShardID    { return r.Directory.Home() }
func (r *CreateRequest) GetShard() statemachine.ShardID        { return r.Location.Directory.Home() }
func (r *SaveRequest) GetShard() statemachine.ShardID          { return r.File.Location.Directory.Home() }
func (r *SetAttributesRequest) GetShard() statemachine.ShardID {
	return r.File.Location.Directory.Home()
}
func (r *RemoveRequest) GetShard() statemachine.ShardID { return r.Location.Directory.Home() }
func (r *RenameRequest) GetShard() statemachine.ShardID { return r.Source.Directory.Home() }
func (r *LockRequest) GetShard() statemachine.ShardID   { return r.File.Location.Directory.Home() }
