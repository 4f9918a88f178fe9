// Package loadsim runs real members, relays and leaves under load on simulated machines with finite bandwidth, packet
// rates, CPU time and disks. It measures latency, where package simulation checks answers. A seed determines a run.
package loadsim

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/member/frontend"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/state/statemachine"
)

// These costs are those of the virtual machines of docs/scale.md. See journal/load-simulation.md.
const (
	bytesPerSecond = 200e6
	leastRoundTrip = 1200 * time.Microsecond
	// A packet takes half of leastRoundTrip, plus an exponential delay. One in outlierRatio has the larger mean.
	meanHopDelay, meanOutlierDelay = 300 * time.Microsecond, 3 * time.Millisecond
	outlierRatio                   = 200
	syncTime                       = 700 * time.Microsecond
	commitTime                     = 2 * time.Microsecond // to execute
	keyTime                        = time.Microsecond     // to build the tree
	frontendCount                  = 4
	clientName                     = "client"
	localHopDelay                  = 20 * time.Microsecond
	startupTimeout                 = 10 * time.Second
)

// Scale is the size of a cluster and of its load.
type Scale struct {
	MemberCount, RelayCount, LeavesPerRelay int
	// A quarter of the commits are handoffs. Each of the other reads is for one key, and misses in the leaf.
	CommitsPerSecond, ReadsPerSecond float64
	// HasJobCommits selects the key names, key counts and value sizes of the jobs workload, which matter to an
	// encoding (journal/replication-bytes.md). Otherwise a commit has one key, and a run takes less CPU time.
	HasJobCommits bool
	// A cache has 1 MiB if its size is zero.
	RelayCacheBytes, LeafCacheBytes int
	// MinCommitWindow is that of broker.Config, for a load that is too small to fill the default windows.
	MinCommitWindow int
}

var (
	// Peak has the members, relays and commit rate of a cluster of 4,000 brokers.
	Peak = Scale{MemberCount: 5, RelayCount: 64, LeavesPerRelay: 8, CommitsPerSecond: 40_000, ReadsPerSecond: 20_000}
	// Small runs in about real time.
	Small = Scale{MemberCount: 5, RelayCount: 8, LeavesPerRelay: 3, CommitsPerSecond: 2000, ReadsPerSecond: 1000}
)

// Node is one machine and its process.
type Node struct {
	Name    string
	Machine *simulated.Machine
	Process *simulated.Process
	// Broker is nil for a member, and the remaining fields are zero for a broker.
	Broker   *broker.Broker
	Replica  *member.Replica
	Health   member.Health
	Version  uint64
	SyncTime time.Duration
	// AddedKeyTime lengthens the build of each key, as on a member whose reads take its CPU.
	AddedKeyTime time.Duration
	// AddedBuildTime lengthens each build, which makes the member lag.
	AddedBuildTime time.Duration

	world *simulated.World
}

// Applied implements member.Observer.
func (n *Node) Applied(update *statemachine.Update) {
	n.Version = update.Version
	n.world.AddWorkTime(time.Duration(len(update.Keys))*(keyTime+n.AddedKeyTime) + n.AddedBuildTime)
}

// ReportResults implements member.ResultObserver.
func (n *Node) ReportResults(commits []statemachine.CommitEvent, _ *wire.Timelines) {
	n.world.AddWorkTime(time.Duration(len(commits)) * commitTime)
}

// HealthChanged implements member.Observer.
func (n *Node) HealthChanged(health member.Health) { n.Health = health }

// Cluster is a running store with its load.
type Cluster struct {
	*simulated.World
	Members, Relays, Leaves []*Node
	// PathDelays is added to the packets from the first name to the second.
	PathDelays map[[2]string]time.Duration
	// CallTimeout, unless it is zero, is when a caller gives up. AnsweredCommitCount counts the commits that succeeded before it.
	CallTimeout         time.Duration
	AnsweredCommitCount int

	scale  Scale
	logger *slog.Logger
	load   load
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

// Start returns a cluster that has a leader, and whose load has just started.
func Start(seed uint64, scale Scale, newLogger func(*simulated.World) *slog.Logger) *Cluster {
	c := &Cluster{World: simulated.NewWorld(seed), scale: scale, PathDelays: map[[2]string]time.Duration{}}
	c.logger = newLogger(c.World)
	c.NetworkLatency = c.drawNetworkLatency
	c.WorkLatency = func(string) time.Duration { return c.DrawDuration(50*time.Microsecond, 300*time.Microsecond) }
	file := config.File{Format: config.Format, StoreID: "0000000000005eed", Fanout: new(max(scale.RelayCount, scale.LeavesPerRelay))}
	for index := range scale.MemberCount {
		name := fmt.Sprint("member", index)
		file.Members = append(file.Members, config.Member{Name: name, Address: name + ":1"})
	}
	for index := range scale.RelayCount {
		rack := fmt.Sprint("rack", index)
		file.Brokers = append(file.Brokers, config.BrokerRange{Names: fmt.Sprintf("%sn[0-%d]", rack, scale.LeavesPerRelay), Group: rack})
	}
	topology, err := file.Resolve()
	mustSucceed(err)
	c.startMembers(topology)
	c.RunUntil(startupTimeout, func() bool { return c.FindLeader() != nil })
	c.Run(time.Second)
	c.startBrokers(topology)
	c.Run(2 * time.Second)
	c.load.start(c)
	return c
}

func (c *Cluster) drawNetworkLatency(from, to string) time.Duration {
	if from == clientName || to == clientName {
		return localHopDelay
	}
	meanDelay := meanHopDelay
	if c.Random.IntN(outlierRatio) == 0 {
		meanDelay = meanOutlierDelay
	}
	return leastRoundTrip/2 + time.Duration(c.Random.ExpFloat64()*float64(meanDelay)) + c.PathDelays[[2]string{from, to}]
}

func (c *Cluster) newNode(role event.Role, name string) *Node {
	c.Machines[name] = &simulated.Machine{
		BytesPerSecond: bytesPerSecond, PacketTime: 40 * time.Microsecond, LeastRoundTrip: leastRoundTrip,
		BatchTime: 20 * time.Microsecond, FrameTime: time.Microsecond, KibibyteTime: time.Microsecond,
	}
	return &Node{Name: name, Machine: c.Machines[name], Process: c.NewProcess(event.Peer{Role: role, Name: name}), world: c.World}
}

func (c *Cluster) newRandom() *rand.Rand { return rand.New(rand.NewPCG(c.Random.Uint64(), 0)) }

func (c *Cluster) startMembers(topology *config.Cluster) {
	var peers []member.Peer
	for _, listed := range topology.Members {
		peers = append(peers, member.Peer{Name: listed.Name, Address: listed.Name})
	}
	for _, peer := range peers {
		n := c.newNode(event.RoleMember, peer.Name)
		n.SyncTime = syncTime
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				c.AddWorkTime(n.SyncTime)
			}
			return nil
		}))
		replicaConfig := member.ReplicaConfig{
			Name: n.Name, Members: peers, Random: c.newRandom(), Logger: c.logger.With("node", n.Name), ReadWallClock: c.ReadWallClock,
			FS: disk, DataDirectory: "/data", WitnessFS: vfs.NewMem(), WitnessDirectory: "/witness",
			// As in a store of 50M keys, a follower catches up from the log.
			CheckpointLogBytes: 1 << 40,
		}
		mustSucceed(member.Bootstrap(replicaConfig, topology.StoreID, statemachine.DefaultLimits()))
		loop := n.Process.NewLoop()
		var err error
		n.Replica, err = member.OpenReplica(loop, replicaConfig)
		mustSucceed(err)
		// The node subscribes first, so that its work time delays what the frontends post.
		n.Replica.Subscribe(n)
		group := new(server.Group)
		for range frontendCount {
			frontendLoop := n.Process.NewLoop()
			frontendLoop.Listen(event.ServiceStore, frontend.New(frontendLoop, n.Replica, server.Options{Logger: replicaConfig.Logger, Group: group}, c.newRandom()).Accept)
		}
		loop.Listen(event.ServicePeer, n.Replica.AcceptPeer)
		loop.Post(n.Replica.Start)
		c.Members = append(c.Members, n)
	}
}

func (c *Cluster) startBrokers(topology *config.Cluster) {
	for index := range topology.Brokers {
		listed := &topology.Brokers[index]
		n := c.newNode(event.RoleBroker, listed.Name)
		cacheBytes := c.scale.LeafCacheBytes
		if listed.IsRelay {
			cacheBytes = c.scale.RelayCacheBytes
		}
		options := node.BrokerOptions{Broker: broker.Config{Random: c.newRandom(), CacheBytes: cmp.Or(cacheBytes, 1<<20), FilterAnnouncements: true, MinCommitWindow: c.scale.MinCommitWindow}}
		brokerConfig := options.BuildBrokerConfig(topology, listed)
		brokerConfig.Server.Logger, brokerConfig.OnReady = c.logger.With("node", n.Name), nil
		for index, parent := range brokerConfig.Parents {
			brokerConfig.Parents[index].Address = parent.Name
		}
		loop := n.Process.NewLoop()
		n.Broker = broker.New(loop, brokerConfig)
		loop.Listen(event.ServiceStore, n.Broker.Accept)
		if listed.IsRelay {
			loop.Post(n.Broker.Start)
			c.Relays = append(c.Relays, n)
		} else {
			c.Schedule(time.Second, func() { loop.Post(n.Broker.Start) })
			c.Leaves = append(c.Leaves, n)
		}
	}
}

// FindLeader returns nil during an election.
func (c *Cluster) FindLeader() *Node {
	if index := slices.IndexFunc(c.Members, func(n *Node) bool { return n.Health.IsLeader }); index >= 0 {
		return c.Members[index]
	}
	return nil
}

// ListFollowers returns the members other than the leader.
func (c *Cluster) ListFollowers() []*Node {
	return slices.DeleteFunc(slices.Clone(c.Members), func(n *Node) bool { return n.Health.IsLeader })
}

// MeasureLag returns how long the load takes to commit what the last member lacks.
func (c *Cluster) MeasureLag() time.Duration {
	oldest, newest := c.Members[0].Version, uint64(0)
	for _, n := range c.Members {
		oldest, newest = min(oldest, n.Version), max(newest, n.Version)
	}
	return time.Duration(float64(newest-oldest) / c.scale.CommitsPerSecond * float64(time.Second))
}

// Totals holds sums over the nodes since they started.
type Totals struct{ Elections, ParentConnections, Hedges, Requests int }

// SumCounters returns the current Totals.
func (c *Cluster) SumCounters() Totals {
	totals := Totals{Requests: c.load.requestCount}
	for _, n := range c.Members {
		totals.Elections += int(n.Replica.Counters().Elections.Load())
	}
	for _, n := range slices.Concat(c.Relays, c.Leaves) {
		stats := n.Broker.GetStats()
		totals.ParentConnections += int(stats.ParentConnections)
		totals.Hedges += int(stats.Hedges)
	}
	return totals
}

// DescribeMembers lists the number of relays of each member, with a star for the leader.
func (c *Cluster) DescribeMembers() string {
	counts := map[string]int{}
	for _, n := range c.Relays {
		counts[n.Broker.GetStats().ParentName]++
	}
	var parts []string
	for _, n := range c.Members {
		parts = append(parts, fmt.Sprint(counts[n.Name], map[bool]string{true: "*"}[n.Health.IsLeader]))
	}
	return strings.Join(parts, " ")
}
