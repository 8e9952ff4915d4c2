package protocol

import "duplexfs.dev/duplexfs/internal/machine"

// Routed is implemented by each request that goes to a shard's leader.
type Routed interface{ GetShard() machine.ShardID }

func (r *AcquireLeaseRequest) GetShard() machine.ShardID  { return r.Shard }
func (r *LeaseRequest) GetShard() machine.ShardID         { return r.Epoch.Home() }
func (r *LookupRequest) GetShard() machine.ShardID        { return r.Location.Directory.Home() }
func (r *GetFileRequest) GetShard() machine.ShardID       { return r.File.Location.Directory.Home() }
func (r *ReadDirectoryRequest) GetShard() machine.ShardID { return r.Directory.Home() }
func (r *ReadExtentRequest) GetShard() machine.ShardID    { return r.File.Location.Directory.Home() }
func (r *WriteChunkRequest) GetShard() machine.ShardID    { return r.Directory.Home() }
func (r *CreateRequest) GetShard() machine.ShardID        { return r.Location.Directory.Home() }
func (r *SaveRequest) GetShard() machine.ShardID          { return r.File.Location.Directory.Home() }
func (r *SetAttributesRequest) GetShard() machine.ShardID { return r.File.Location.Directory.Home() }
func (r *RemoveRequest) GetShard() machine.ShardID        { return r.Location.Directory.Home() }
func (r *RenameRequest) GetShard() machine.ShardID        { return r.Source.Directory.Home() }
func (r *LockRequest) GetShard() machine.ShardID          { return r.File.Location.Directory.Home() }
