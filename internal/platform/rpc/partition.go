package rpc

import "slices"

// Partition is an injected network fault. Peers are named by pki.Identity.Name.
type Partition struct {
	// DropTo lists the peers to which this process sends nothing.
	DropTo []string `json:"drop_to"`
	// DropFrom lists the peers from which this process receives nothing.
	DropFrom []string `json:"drop_from"`
}

// SetPartition replaces the partition of every connection that uses m. The zero Partition heals.
func (m *Mux) SetPartition(partition Partition) { m.partition.Store(&partition) }

// dropsFrame reports whether the partition drops the next frame. TCP never skips bytes, so a
// connection that has dropped a frame closes at its first frame after the partition changes.
func (c *Conn) dropsFrame(isOutgoing bool) bool {
	partition := c.mux.partition.Load()
	if partition == nil {
		return false
	}
	if previous := c.droppedBy.Load(); previous != nil && previous != partition {
		c.Close()
		return true
	}
	peers := partition.DropFrom
	if isOutgoing {
		peers = partition.DropTo
	}
	if !slices.Contains(peers, c.identity.Name) {
		return false
	}
	c.droppedBy.Store(partition)
	return true
}
