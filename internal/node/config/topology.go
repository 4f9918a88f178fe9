package config

import "holloway.example/rootcast/internal/platform/event"

// maxFallbackRelays is the number of other relays that a broker tries before the members.
const maxFallbackRelays = 2

// buildTree assigns every broker a depth and a preferred parent. The ungrouped
// brokers and the first broker of each group form a tree below the members. The
// other brokers of a group form a tree below its first.
func (c *Cluster) buildTree(fanout int) {
	var topBrokers []*Broker
	groups := make(map[string][]*Broker)
	for index := range c.Brokers {
		broker := &c.Brokers[index]
		if len(groups[broker.group]) == 0 {
			topBrokers = append(topBrokers, broker)
		}
		if broker.group != "" {
			groups[broker.group] = append(groups[broker.group], broker)
		}
	}
	firstLevel := topBrokers[:min(fanout, len(topBrokers))]
	c.memberChildCount = len(firstLevel)
	for index, broker := range firstLevel {
		broker.Depth, broker.siblingIndex = 1, index
	}
	attachLevels(firstLevel, topBrokers[len(firstLevel):], fanout)
	for _, broker := range topBrokers {
		if group := groups[broker.group]; len(group) > 0 {
			attachLevels(group[:1], group[1:], fanout)
		}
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
// least two if possible, so that a child has a relay to fall back on.
func attachLevels(parents, brokers []*Broker, fanout int) {
	for len(brokers) > 0 {
		level := brokers[:min(len(parents)*fanout, len(brokers))]
		relayCount := min(len(parents), max(2, (len(level)+fanout-1)/fanout))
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

// CountMemberChildren returns the number of brokers at depth 1.
func (c *Cluster) CountMemberChildren() int { return c.memberChildCount }
