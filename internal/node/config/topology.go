package config

import "holloway.example/rootcast/internal/platform/event"

// maxFallbackRelays is the number of other relays that a broker tries before the members.
const maxFallbackRelays = 2

// ChooseFanout returns the fan-out for a new cluster file: the least, from DefaultFanout on, that keeps brokerCount brokers within two hops.
func ChooseFanout(brokerCount int) int {
	fanout := DefaultFanout
	for fanout+fanout*fanout < brokerCount {
		fanout++
	}
	return fanout
}

// subtree lists the brokers that attach below roots.
type subtree struct{ roots, brokers []*Broker }

// splitGroups returns the subtree of the ungrouped brokers, and those of the groups. Dedicated relays are roots.
// In a group without any, the first broker is the root, and is also one of the ungrouped brokers.
func (c *Cluster) splitGroups() (ungrouped *subtree, groups []*subtree) {
	ungrouped = new(subtree)
	byName := map[string]*subtree{"": ungrouped}
	for index := range c.Brokers {
		broker := &c.Brokers[index]
		if byName[broker.group] == nil {
			groups = append(groups, new(subtree))
			byName[broker.group] = groups[len(groups)-1]
		}
		if group := byName[broker.group]; broker.IsDedicated {
			group.roots = append(group.roots, broker)
		}
	}
	for index := range c.Brokers {
		broker := &c.Brokers[index]
		switch group := byName[broker.group]; {
		case broker.IsDedicated:
		case group != ungrouped && len(group.roots) == 0:
			group.roots, ungrouped.brokers = []*Broker{broker}, append(ungrouped.brokers, broker)
		default:
			group.brokers = append(group.brokers, broker)
		}
	}
	return ungrouped, groups
}

// buildTree assigns every broker a depth and a preferred parent. Dedicated relays have up to dedicatedFanout children.
// Nodes of different releases share a cluster file, so no release may change the tree of a file that an earlier one accepts.
func (c *Cluster) buildTree(fanout, dedicatedFanout int) {
	attachToMembers := func(broker *Broker) {
		broker.Depth, broker.siblingIndex = 1, c.memberChildCount
		c.memberChildCount++
	}
	for index := range c.Brokers {
		if c.Brokers[index].IsDedicated {
			attachToMembers(&c.Brokers[index])
		}
	}
	ungrouped, groups := c.splitGroups()
	if len(ungrouped.roots) == 0 {
		rootCount := min(fanout, len(ungrouped.brokers))
		ungrouped.roots, ungrouped.brokers = ungrouped.brokers[:rootCount], ungrouped.brokers[rootCount:]
		for _, root := range ungrouped.roots {
			attachToMembers(root)
		}
	}
	for _, tree := range append([]*subtree{ungrouped}, groups...) {
		attachLevels(tree.roots, tree.brokers, fanout, dedicatedFanout)
	}
	for index := range c.Brokers {
		if broker := &c.Brokers[index]; broker.IsRelay {
			for len(c.relaysByDepth) <= broker.Depth {
				c.relaysByDepth = append(c.relaysByDepth, nil)
			}
			broker.relayIndex = len(c.relaysByDepth[broker.Depth])
			c.relaysByDepth[broker.Depth] = append(c.relaysByDepth[broker.Depth], broker)
		}
	}
}

// attachLevels attaches brokers below parents, one full level at a time. A level
// is distributed evenly over the fewest relays that can hold it, and over at
// least two if possible, so that a child has a relay to fall back on. It uses every dedicated relay.
func attachLevels(parents, brokers []*Broker, fanout, dedicatedFanout int) {
	for len(brokers) > 0 {
		level := brokers[:min(len(parents)*fanout, len(brokers))]
		relayCount := min(len(parents), max(2, (len(level)+fanout-1)/fanout))
		if parents[0].IsDedicated {
			level, relayCount = brokers[:min(len(parents)*dedicatedFanout, len(brokers))], len(parents)
		}
		for index, broker := range level {
			parent := parents[index%relayCount]
			broker.parent, broker.Depth, broker.siblingIndex = parent, parent.Depth+1, parent.childCount
			parent.IsRelay = true
			parent.childCount++
		}
		parents, brokers = level, brokers[len(level):]
	}
}

// ListParents returns the parents of broker in order of preference: its own
// relay, other relays of that depth, and then every member. Each has a lower
// depth than broker, so no combination of choices forms a cycle. Siblings get
// different fallbacks, which spreads the children of a failed parent.
func (c *Cluster) ListParents(broker *Broker) []event.Endpoint {
	var parents []event.Endpoint
	addParent := func(name, address string, isRelay bool) {
		parents = append(parents, event.Endpoint{Name: name, Address: address, Service: event.ServiceStore, IsRelay: isRelay})
	}
	memberOffset := broker.siblingIndex
	if broker.parent != nil {
		relays := c.relaysByDepth[broker.parent.Depth]
		for _, index := range orderCandidates(len(relays), broker.parent.relayIndex, broker.siblingIndex, 1+maxFallbackRelays) {
			addParent(relays[index].Name, relays[index].Address, true)
		}
		memberOffset += broker.parent.relayIndex
	}
	memberCount := len(c.Members)
	for _, index := range orderCandidates(memberCount, memberOffset%memberCount, memberOffset/memberCount, memberCount) {
		addParent(c.Members[index].Name, c.Members[index].Address, false)
	}
	return parents
}

// orderCandidates returns up to limit distinct indexes below count: preferred,
// and then the other indexes, rotated by rotation.
func orderCandidates(count, preferred, rotation, limit int) []int {
	indexes := []int{preferred}
	for step := range min(count, limit) - 1 {
		indexes = append(indexes, (preferred+1+(rotation+step)%(count-1))%count)
	}
	return indexes
}

// CountChildren returns the number of brokers whose preferred parent is b.
func (b *Broker) CountChildren() int { return b.childCount }

// CountMemberChildren returns the number of brokers at depth 1.
func (c *Cluster) CountMemberChildren() int { return c.memberChildCount }
