package simulation

import (
	"fmt"
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/server"
)

// brokersPerLevel gives every broker another relay to fall back on.
const brokersPerLevel = 2

// node is the machine of a member or a broker.
type node struct {
	name    string
	process *simulated.Process // nil while the node is down
	// start does nothing if the node is up, and kill if it is down. After a
	// power loss, its peers notice only when they next send.
	start func()
	kill  func(isPowerLoss bool)
}

type brokerNode struct {
	node
	schedule *schedule
	parents  []event.Endpoint
	isRelay  bool
	// roster is the contents of the broker's roster file.
	roster *wire.Roster
	// These belong to the current process.
	instance *broker.Broker
	servers  *server.Group
	// setStoreGeneration reloads the current process.
	setStoreGeneration func(uint64)
}

// startCluster bootstraps the members, and starts them and the brokers.
func (s *schedule) startCluster() {
	s.network.init(s)
	var memberNames, relayNames []string
	initialCount := s.settings.VoterCount + s.settings.LearnerCount
	machineCount := initialCount
	if s.operator != nil {
		machineCount += extraMachineCount
	}
	for index := range machineCount {
		m := newMemberNode(s, fmt.Sprintf("member%d", index+1), index >= s.settings.VoterCount && index < initialCount)
		if index >= initialCount {
			m.installationCount = 1
		}
		s.members, s.nodes, memberNames = append(s.members, m), append(s.nodes, &m.node), append(memberNames, m.name)
	}
	for _, m := range s.members {
		if m.installationCount == 0 {
			m.bootstrap()
		}
		m.backups = append(m.backups, m.disk.Clone())
	}
	for depth := 1; depth <= s.settings.TreeDepth; depth++ {
		var levelNames []string
		for range brokersPerLevel {
			b := &brokerNode{
				schedule: s, parents: append(s.shuffleEndpoints(relayNames, true), s.shuffleEndpoints(memberNames, false)...),
				isRelay: depth < s.settings.TreeDepth,
			}
			b.node = node{name: fmt.Sprintf("broker%d", len(s.brokers)+1), start: b.startProcess, kill: b.killProcess}
			s.brokers, s.nodes, levelNames = append(s.brokers, b), append(s.nodes, &b.node), append(levelNames, b.name)
		}
		relayNames = levelNames
	}
	for _, n := range s.nodes {
		n.start()
	}
}

func (s *schedule) shuffleEndpoints(names []string, isRelay bool) []event.Endpoint {
	var endpoints []event.Endpoint
	for _, index := range s.random.Perm(len(names)) {
		endpoints = append(endpoints, event.Endpoint{Name: names[index], Address: names[index], Service: event.ServiceStore, IsRelay: isRelay})
	}
	return endpoints
}

func (b *brokerNode) startProcess() {
	if b.process != nil {
		return
	}
	s := b.schedule
	config := s.settings.drawBrokerConfig(s.newRandom(), b.isRelay)
	config.Parents, config.Server.Logger = b.parents, s.newLogger(b.name)
	config.Server.Logger.Info("starting", "read_path", config.Server.ReadPath, "cache_bytes", config.CacheBytes,
		"filter", config.FilterAnnouncements, "role", config.Role)
	config.Name, config.Roster, config.OnRoster = b.name, b.roster, b.saveRoster
	b.servers = new(server.Group)
	config.Server.Group = b.servers
	b.process = s.world.NewProcess(event.Peer{Role: event.RoleBroker, Name: b.name})
	loop := b.process.NewLoop()
	b.instance = broker.New(loop, config)
	loop.Listen(event.ServiceStore, b.instance.Accept)
	loop.Post(b.instance.Start)
	b.setStoreGeneration = func(generation uint64) {
		config.StoreGeneration = generation
		loop.Post(func() { b.instance.Reconfigure(config) })
	}
}

// collectCounters adds the counters of the current process to the coverage.
func (b *brokerNode) collectCounters() {
	b.servers.VisitServers(func(*server.Server) {
		stats := b.instance.GetStats()
		b.schedule.coverage["hedged read that won"] += int(stats.WonHedges - stats.WonCommitHedges)
		b.schedule.coverage["hedged commit that won"] += int(stats.WonCommitHedges)
		b.schedule.coverage["striped key"] += int(stats.StripedKeys)
		b.schedule.coverage["move from a slow parent"] += int(stats.SlowParentMoves)
		b.schedule.coverage["request queued in a send window"] += int(stats.PacedRequests)
	})
}

func (b *brokerNode) killProcess(isPowerLoss bool) {
	if b.process == nil {
		return
	}
	// Only a peer on another machine can miss the end of a connection.
	for _, c := range b.schedule.load.clients {
		b.process.ResetConnections(c.name)
	}
	b.process.Kill(isPowerLoss)
	b.process = nil
}

// direction is one direction of the path between two nodes.
type direction struct{ from, to string }

// slowdown raises the latency of a direction, or of the workers of its from node if to is empty.
type slowdown struct {
	direction
	maxLatency time.Duration
}

// network holds the latencies and partitions in effect. Faults may overlap.
type network struct {
	world       *simulated.World
	slowdowns   []*slowdown
	blockCounts map[direction]int
	// stallEnds holds the time before which no new job of a node's workers ends.
	stallEnds map[string]time.Duration
	// drainTime is when the last frame that a slowdown has delayed arrives, which can be long after that was healed.
	drainTime time.Duration
}

func (n *network) init(s *schedule) {
	n.world, n.blockCounts, n.stallEnds = s.world, map[direction]int{}, map[string]time.Duration{}
	s.world.NetworkLatency = func(from, to string) time.Duration {
		latency := n.drawLatency(direction{from, to}, s.settings.MaxNetworkLatency)
		if latency > s.settings.MaxNetworkLatency {
			n.drainTime = max(n.drainTime, s.world.Now()+latency)
		}
		return latency
	}
	s.world.WorkLatency = func(name string) time.Duration {
		return max(n.drawLatency(direction{from: name}, s.settings.MaxWorkLatency), n.stallEnds[name]-s.world.Now())
	}
}

func (n *network) drawLatency(path direction, maxLatency time.Duration) time.Duration {
	for _, slow := range n.slowdowns {
		if slow.direction == path {
			maxLatency = max(maxLatency, slow.maxLatency)
		}
	}
	return n.world.DrawDuration(maxLatency/10, maxLatency)
}

func (n *network) addSlowdown(path direction, maxLatency time.Duration) (heal func()) {
	added := &slowdown{path, maxLatency}
	n.slowdowns = append(n.slowdowns, added)
	return func() {
		n.slowdowns = slices.DeleteFunc(n.slowdowns, func(slow *slowdown) bool { return slow == added })
	}
}

func (n *network) blockDirections(paths []direction) (heal func()) {
	addCount := func(delta int) {
		for _, path := range paths {
			n.blockCounts[path] += delta
			n.world.SetBlocked(path.from, path.to, n.blockCounts[path] > 0)
		}
	}
	addCount(1)
	return func() { addCount(-1) }
}
