package broker

import (
	"cmp"
	"log/slog"

	"holloway.example/rootcast/internal/broker/cache"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/server"
)

func (c *Config) resolveDefaults() {
	c.Server.Logger = cmp.Or(c.Server.Logger, slog.Default())
	c.FilterAnnouncements = c.FilterAnnouncements && !c.Role.IsRelay()
	c.FilterGrants = c.FilterGrants && !c.Role.IsRelay()
	c.isCacheElastic = !c.Role.IsRelay() && c.CacheBytes == 0
	if limits := budget.BrokerLimits(c.Role.IsRelay()); c.CacheBytes == 0 {
		c.CacheBytes, c.spareCacheBytes = limits.CacheBytes, limits.SpareCacheBytes
	}
	if !c.Role.IsRelay() {
		c.Server.PendingBytes = cmp.Or(c.Server.PendingBytes, leafPendingBytes)
	}
	c.Server.HasPartialChanges, c.Server.HasPartialPolicy = c.FilterAnnouncements, c.FilterGrants
}

func (c *Config) buildUpstreamConfig() upstream.Config {
	return upstream.Config{
		Parents: c.Parents, Role: c.Role, MemberChildCount: c.MemberChildCount, AnnounceDelay: c.AnnounceDelay, LinkDelay: c.LinkDelay,
		Name: c.Name, DialAddresses: c.DialAddresses, Roster: c.Roster, SiblingCount: c.SiblingCount,
		StoreGeneration: c.StoreGeneration, FilterAnnouncements: c.FilterAnnouncements, FilterGrants: c.FilterGrants, Random: c.Random, Logger: c.Server.Logger,
	}
}

// The least send windows, in commits and in fetched keys for each of those. See journal/bursts.md.
const (
	// Those of 64 relays together are about 15 ms of the leader's output at 200 MB/s, and 5 ms of four followers' output.
	relayCommitWindow, relayFetchRatio = 32, 8
	// Those of 16 leaves together are about 2 ms of a member's work. See journal/dense-tail.md.
	leafCommitWindow, leafFetchRatio = 24, 32
	// The leaves of a relay divide subtreeFetchRatio, which is about 10 ms of its work, down to minFetchRatio.
	subtreeFetchRatio, minFetchRatio = 432, 4
)

const (
	// minBurstBytes is the sum of all brokers' least flow.BurstWindow: 4 ms of the leader's input at 200 MB/s.
	minBurstBytes = 768 << 10
	// Fewer senders than minBurstSenderCount reach that sum in a few round trips.
	minBurstSenderCount = 8
	// minCommitCount is the sum of the least commit windows of the members' children: 10 ms of a peak. With less, a few
	// children hold back a load that starts at once. Fewer than minCommitSenderCount have a smaller sum. See journal/cold-memory.md.
	minCommitCount, minCommitSenderCount = 1536, 16
	// minWindowUnitBytes converts Config.MinCommitWindow.
	minWindowUnitBytes = 64
)

// configureWindows applies the broker's role. Requests in flight and queued ones stay.
func (b *Broker) configureWindows() {
	minLimit, fetchRatio := leafCommitWindow, leafFetchRatio
	if b.config.Role.IsRelay() {
		minLimit, fetchRatio = relayCommitWindow, relayFetchRatio
	} else if b.config.Role == role.Leaf {
		fetchRatio = min(max(subtreeFetchRatio/cmp.Or(b.config.SiblingCount, subtreeFetchRatio), minFetchRatio), leafFetchRatio)
	}
	minLimit = cmp.Or(b.config.MinCommitWindow, minLimit)
	b.server.Background.SharesLightBatches = b.config.Role.IsRelay()
	commits := &b.backend.commitTable
	isBelowRelay := b.config.Role == role.Leaf || b.config.Role == role.Relay
	commits.isTop = !isBelowRelay
	minCommitLimit := minLimit
	if b.config.MinCommitWindow == 0 && b.config.MemberChildCount > 0 {
		minCommitLimit = max(minLimit, minCommitCount/max(b.config.MemberChildCount, minCommitSenderCount))
	}
	commits.window.SetMinLimit(minCommitLimit)
	commits.window.Overload.MinBacklogCount = minCommitLimit * max(b.config.MemberChildCount, 1)
	minLimitBytes := cmp.Or(b.config.MinCommitWindow*minWindowUnitBytes, minBurstBytes/max(b.config.MemberChildCount, minBurstSenderCount))
	for index := range commits.burstWindows {
		commits.burstWindows[index].MinLimitBytes = minLimitBytes
	}
	b.backend.ConfigureReads(cmp.Or(b.config.Server.PendingBytes, server.DefaultPendingBytes), minLimit*fetchRatio, isBelowRelay)
}

// Reconfigure moves the broker to another position in the tree, and keeps its clients and its version.
// config may differ from the previous one only in what the cluster file determines, and its Server.Memory is ignored. It runs on the loop.
func (b *Broker) Reconfigure(config Config) {
	config.resolveDefaults()
	hasNewRole := config.Role != b.config.Role || config.FilterAnnouncements != b.config.FilterAnnouncements
	b.config = config
	if b.server.Store() != 0 && b.server.Head.Succession.Generation < config.StoreGeneration {
		b.dropStore()
	}
	if hasNewRole {
		// A subscription's filter is fixed by its Hello.
		b.upstream.CloseLinksExcept(nil)
		b.memory.SetLimits(budget.BrokerLimits(config.Role.IsRelay()))
		b.server.Reconfigure(config.Server)
		// The snapshots' views refer to b.nodes.
		nodes, entries := config.newCaches()
		*b.nodes = *nodes
		b.backend.SetCache(entries)
		b.divideSpareBytes()
	}
	b.configureWindows()
	b.upstream.Reconfigure(config.buildUpstreamConfig())
}

// dropStore returns the broker to its state before the first root, because its store was replaced.
func (b *Broker) dropStore() {
	b.upstream.CloseLinksExcept(nil)
	b.resetEntries(0)
	b.backend.DropPins()
	b.server.SetStore(0, server.Snapshot{}, 0)
}

// newCaches gives nodes half of CacheBytes. Where point reads use only
// entries, that share falls toward a quarter above minNodeCacheBytes (journal/read-path.md).
func (c *Config) newCaches() (*cache.Nodes, *cache.Entries) {
	const minNodeCacheBytes = 8 << 20
	nodeBytes, spareBytes := c.CacheBytes/2, 0
	if c.Server.ReadPath != server.ReadPathTree && c.Server.ReadPath != server.ReadPathAudit {
		nodeBytes = min(nodeBytes, max(c.CacheBytes/4, minNodeCacheBytes))
		if c.isCacheElastic {
			spareBytes = c.spareCacheBytes
		}
	}
	return cache.NewNodes(nodeBytes), cache.NewEntries(c.CacheBytes-nodeBytes, spareBytes)
}
