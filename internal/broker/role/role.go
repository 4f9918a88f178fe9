// Package role names the positions that a broker can have in the broadcast tree.
package role

// Role is a broker's position in the tree. The cluster file determines it.
type Role uint8

const (
	// Leaf serves only local clients, and its parent is a relay.
	Leaf Role = iota
	// TopLeaf is a leaf whose parent is a member. It paces its commits. It may read from the leader, because
	// members without relays have few children, and a read from the leader is fresh soonest.
	TopLeaf
	// Relay has child brokers, and its parent is another relay.
	Relay
	// TopRelay is a relay whose parent is a member. It paces its commits and packets. The leader is its least
	// preferred parent, so that the leader spends its cores and bandwidth on commits. See journal/scale.md.
	TopRelay
)

// Select returns the role of a broker at depth, which is 1 for the child of a member.
func Select(isRelay bool, depth int) Role {
	switch {
	case isRelay && depth == 1:
		return TopRelay
	case isRelay:
		return Relay
	case depth == 1:
		return TopLeaf
	default:
		return Leaf
	}
}

// IsRelay reports whether the broker may have child brokers.
func (r Role) IsRelay() bool { return r == Relay || r == TopRelay }
