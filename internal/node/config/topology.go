package config

import (
	"slices"

	"holloway.example/rootcast/internal/platform/event"
)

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
		if byName[broker.Group] == nil {
			groups = append(groups, new(subtree))
			byName[broker.Group] = groups[len(groups)-1]
		}
		if group := byName[broker.Group]; broker.IsDedicated {
			group.roots = append(group.roots, broker)
		}
	}
	for index := range c.Brokers {
		broker := &c.Brokers[index]
		switch group := byName[broker.Group]; {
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
//
// Nodes of different releases share a cluster file, so no release may change the depths or the set of relays for a file that
// an earlier one accepts. Given those, any relay of the depth above is a valid parent. See journal/stable-parents.md.
func (c *Cluster) buildTree(fanout, dedicatedFanout int) {
	ungrouped, groups := c.splitGroups()
	if len(ungrouped.roots) == 0 {
		rootCount := min(fanout, len(ungrouped.brokers))
		ungrouped.roots, ungrouped.brokers = ungrouped.brokers[:rootCount], ungrouped.brokers[rootCount:]
	}
	for _, root := range ungrouped.roots {
		root.Depth = 1
	}
	for index := range c.Brokers {
		if broker := &c.Brokers[index]; broker.IsDedicated || broker.Depth == 1 {
			broker.Depth, c.memberChildren = 1, append(c.memberChildren, broker)
		}
	}
	for index, memberIndex := range assignParents(listNames(c.memberChildren), c.listMemberNames(), len(c.Members)) {
		c.memberChildren[index].memberIndex = memberIndex
	}
	for _, group := range groups {
		group.roots[0].IsRelay = len(group.brokers) > 0
	}
	for _, tree := range append([]*subtree{ungrouped}, groups...) {
		attachLevels(tree.roots, tree.brokers, fanout, dedicatedFanout)
	}
	c.relaysByDepth = map[int][]*Broker{}
	for index := range c.Brokers {
		if broker := &c.Brokers[index]; broker.IsRelay {
			c.relaysByDepth[broker.Depth] = append(c.relaysByDepth[broker.Depth], broker)
		}
	}
}

// attachLevels attaches brokers below parents, one full level at a time. A level makes relays of the fewest parents that can
// hold it, and of at least two if possible, so that a child has a relay to fall back on. It makes relays of all dedicated ones.
// It is distributed over those, and over the parents that are the relays of a group.
func attachLevels(parents, brokers []*Broker, fanout, dedicatedFanout int) {
	for len(brokers) > 0 {
		maxChildCount, modulus := fanout, fanout
		if parents[0].IsDedicated {
			// No modulus is independent of the number of dedicated relays.
			maxChildCount, modulus = dedicatedFanout, 0
		}
		level := brokers[:min(len(parents)*maxChildCount, len(brokers))]
		relayCount := min(len(parents), len(level))
		if !parents[0].IsDedicated {
			relayCount = min(relayCount, max(2, divideRoundingUp(len(level), fanout)))
		}
		for _, parent := range parents[:relayCount] {
			parent.IsRelay = true
		}
		relays := slices.DeleteFunc(slices.Clone(parents), func(parent *Broker) bool { return !parent.IsRelay })
		for index, relayIndex := range assignParents(listNames(level), listNames(relays), modulus) {
			broker, parent := level[index], relays[relayIndex]
			broker.parent, broker.Depth, parent.children = parent, parent.Depth+1, append(parent.children, broker)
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
	var memberIndexes []int
	if parent := broker.parent; parent != nil {
		relays := c.relaysByDepth[parent.Depth]
		indexes := rankParents(broker.Name, listNames(parent.children), listNames(relays), slices.Index(relays, parent))
		for _, index := range indexes[:min(len(indexes), 1+maxFallbackRelays)] {
			addParent(relays[index].Name, relays[index].Address, true)
		}
		memberIndexes = sortByAffinity(broker.Name, c.listMemberNames())
	} else {
		siblings := slices.DeleteFunc(slices.Clone(c.memberChildren), func(other *Broker) bool { return other.memberIndex != broker.memberIndex })
		memberIndexes = rankParents(broker.Name, listNames(siblings), c.listMemberNames(), broker.memberIndex)
	}
	for _, index := range memberIndexes {
		addParent(c.Members[index].Name, c.Members[index].Address, false)
	}
	return parents
}

// GetPreferredParent returns the name of the first of ListParents, in constant time.
func (c *Cluster) GetPreferredParent(broker *Broker) string {
	if broker.parent != nil {
		return broker.parent.Name
	}
	return c.Members[broker.memberIndex].Name
}

func listNames(brokers []*Broker) []string {
	names := make([]string, len(brokers))
	for index, broker := range brokers {
		names[index] = broker.Name
	}
	return names
}

func (c *Cluster) listMemberNames() (names []string) {
	for _, member := range c.Members {
		names = append(names, member.Name)
	}
	return names
}

// CountChildren returns the number of brokers whose preferred parent is b.
func (b *Broker) CountChildren() int { return len(b.children) }

// CountSiblings returns the number of children of b's preferred parent, including b. It is zero at depth 1.
func (b *Broker) CountSiblings() int {
	if b.parent == nil {
		return 0
	}
	return b.parent.CountChildren()
}

// CountMemberChildren returns the number of brokers at depth 1.
func (c *Cluster) CountMemberChildren() int { return len(c.memberChildren) }
