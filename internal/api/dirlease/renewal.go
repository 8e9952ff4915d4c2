package dirlease

import "duplexfs.dev/duplexfs/internal/cluster/statemachine"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Renewal RenewalRequest RenewalReply
//msgp:replace statemachine.ShardID with:uint32

// Renewal names a holder's lease on one shard.
type Renewal struct {
	Shard   statemachine.ShardID
	Version Version
}

// RenewalRequest renews leases without a lookup.
type RenewalRequest struct{ Renewals []Renewal }

// RenewalReply has one grant per Renewal, which is nil if that lease was not renewed.
type RenewalReply struct{ Grants []*Grant }
