package admin

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple lineageRequest ownershipRequest Owner ownershipReply

// ownershipRequest asks for the ownership record, after a transfer to this cluster if IsTransfer is set.
type ownershipRequest struct {
	IsTransfer bool
	SkipsWait  bool
	// AcceptsOtherPrefix is the argument of ownership.Watcher.Transfer.
	AcceptsOtherPrefix bool
}

// Owner has the fields of ownership.Owner.
type Owner struct {
	Prefix        string `json:"prefix"`
	Cluster       string `json:"cluster"`
	Gateway       string `json:"gateway"`
	IsThisCluster bool   `json:"this_cluster"`
	WaitSeconds   int64  `json:"wait_seconds"`
}

type ownershipReply struct{ Owners []Owner }

type lineageRequest struct{ Token string }
