package shard

// AwaitOpening returns once n would answer a request.
func (n *Node) AwaitOpening() { <-n.opened }
