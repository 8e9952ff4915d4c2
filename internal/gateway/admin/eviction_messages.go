package admin

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple StateStatus pageCheckRequest pageCheckReply

// StateStatus describes one copy of the state of some shards. Sizes are those of keys and values.
type StateStatus struct {
	// MeasuredShardCount counts the shards whose leaders know their size.
	MeasuredShardCount int   `json:"measured_shards"`
	ResidentBytes      int64 `json:"resident_bytes"`
	// LimitBytes is 0 if eviction is disabled.
	LimitBytes   int64 `json:"limit_bytes"`
	EvictedBytes int64 `json:"evicted_bytes"`
	PageCount    int64 `json:"evicted_pages"`
	// PinnedBytes has the part of ResidentBytes that cannot be evicted, by reason.
	PinnedBytes map[string]int64 `json:"unevictable_bytes"`
	// Failure, LostPage and PageChange are those of shard.StateStatus, for any shard.
	Failure    string `json:"eviction_failure,omitempty"`
	LostPage   string `json:"lost_page,omitempty"`
	PageChange string `json:"changed_page,omitempty"`
}

type pageCheckRequest struct {
	Shard uint32
	After []byte
}

// pageCheckReply has the fields of shard.PageCheck.
type pageCheckReply struct {
	PageCount int
	Problems  []string
	Next      []byte
}
