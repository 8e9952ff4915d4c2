// Package placement owns the choice of nodes for replicas and leaders: a pure planner, and the
// controller that runs it on the leader of the system shard.
//
// A shard has as many replicas as there are gateways, up to the replica count. With exactly 7 gateways a count of 5
// rises to 7, so that any minority may be down. With 7 or more zones it rises to the largest odd number that does not
// exceed the number of zones, at most 15. The count falls only when an operator drains or removes a gateway.
//
// Replicas are spread over zones first, and balanced by count second. Gateways without a zone form one. Leaders are
// balanced by count too, except that in a busy cluster a shard with several times the average load counts as several.
// There, a gateway that answers later than the others gives up one shard at a time, and one that returns from a fault
// takes them back one at a time.
// The replicas of a gateway that has been down for --repair-delay are rebuilt on others.
package placement
