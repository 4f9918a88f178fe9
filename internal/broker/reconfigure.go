package broker

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"

	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/budget"
	"holloway.example/rootcast/internal/cache"
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/fingerprint"
	"holloway.example/rootcast/internal/server"
)

var errReconfigured = errors.New("the cluster file changed")

func (c *Config) resolveDefaults() {
	c.Server.Logger = cmp.Or(c.Server.Logger, slog.Default())
	c.FilterAnnouncements = c.FilterAnnouncements && !c.Role.IsRelay()
	c.isCacheElastic = !c.Role.IsRelay() && c.CacheBytes == 0
	c.CacheBytes = cmp.Or(c.CacheBytes, budget.BrokerLimits(c.Role.IsRelay()).CacheBytes)
	if !c.Role.IsRelay() {
		c.Server.PendingBytes = cmp.Or(c.Server.PendingBytes, leafPendingBytes)
	}
	c.Server.HasPartialChanges, c.Server.HasSendWindows = c.FilterAnnouncements, c.Role == role.TopRelay
	c.Server.HasLeafWindow = c.Role == role.TopLeaf
}

// Reconfigure moves the broker to another position in the tree, and keeps its clients and its version.
// config may differ from the previous one only in what the cluster file determines, and its Server.Memory is ignored. It runs on the loop.
func (b *Broker) Reconfigure(config Config) {
	config.resolveDefaults()
	hasNewRole := config.Role != b.config.Role || config.FilterAnnouncements != b.config.FilterAnnouncements
	if hasNewRole {
		// A subscription's filter is fixed by its Hello.
		b.upstream.closeLinksExcept(nil)
		b.memory.SetLimits(budget.BrokerLimits(config.Role.IsRelay()))
		b.server.Reconfigure(config.Server)
		// The snapshots' views refer to b.nodes.
		nodes, entries := config.newCaches()
		*b.nodes, b.entries = *nodes, entries
		b.entries.Reset(fingerprint.Hasher(b.server.Store()))
	}
	b.upstream.closeLinksExcept(config.Parents)
	if !slices.Equal(config.Parents, b.config.Parents) {
		b.standbys.reset(len(config.Parents), errReconfigured)
	}
	for _, l := range b.upstream.listLinks() {
		l.parentIndex = slices.Index(config.Parents, b.config.Parents[l.parentIndex])
	}
	b.config = config
	b.upstream.dialCount, b.upstream.nextDialTime, b.upstream.nextRebalance = 0, 0, 0
	b.upstream.updateLinks()
}

func (u *upstream) listLinks() []*link {
	return slices.DeleteFunc(append([]*link{u.parent, u.bulk, u.leader, u.rootless}, u.candidates...), func(l *link) bool { return l == nil })
}

// closeLinksExcept closes the links to other endpoints. The callbacks of their calls can open links, so it repeats.
func (u *upstream) closeLinksExcept(endpoints []event.Endpoint) {
	for {
		links := u.listLinks()
		index := slices.IndexFunc(links, func(l *link) bool { return !slices.Contains(endpoints, u.broker.config.Parents[l.parentIndex]) })
		if index < 0 {
			return
		}
		links[index].close(errReconfigured)
	}
}

// newCaches gives nodes half of CacheBytes. Where point reads use only
// entries, that share falls toward a quarter above minNodeCacheBytes (journal/read-path.md).
func (c *Config) newCaches() (*cache.Nodes, *cache.Entries) {
	const minNodeCacheBytes = 8 << 20
	nodeBytes, spareBytes := c.CacheBytes/2, 0
	if c.Server.ReadPath != server.ReadPathTree && c.Server.ReadPath != server.ReadPathAudit {
		nodeBytes = min(nodeBytes, max(c.CacheBytes/4, minNodeCacheBytes))
		if c.isCacheElastic {
			spareBytes = budget.BrokerLimits(c.Role.IsRelay()).SpareCacheBytes
		}
	}
	return cache.NewNodes(nodeBytes), cache.NewEntries(c.CacheBytes-nodeBytes, spareBytes)
}
