package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime/debug"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/survey"
	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/gateway/resp"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/node/monitor"
	"holloway.example/rootcast/internal/node/rosterfile"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

// BrokerOptions configures RunBroker.
type BrokerOptions struct {
	Options
	// SocketPath is the Unix socket for local clients.
	SocketPath string
	// StateDirectory holds the members and denials that the broker has learned. It defaults to the directory of SocketPath.
	StateDirectory string
	Gateway        resp.Options
	// Broker holds the settings that do not come from the cluster file.
	Broker broker.Config
	// LoopCount is the number of a relay's loops. Zero selects the default, and a leaf ignores it.
	LoopCount int
}

// brokerSettings is what a broker derives from the cluster file and its credentials.
type brokerSettings struct {
	config      broker.Config
	credentials *credentials.Credentials
	depth       int
	rosterFile  rosterfile.File
	resources   brokerResources
	// listenAddress is empty unless the broker is a relay.
	listenAddress string
}

// brokerProcess holds the parts of a running broker that a reload changes.
type brokerProcess struct {
	options *BrokerOptions
	rosters *rosterKeeper
	// Each loop runs a broker of its own, with its own caches and links. Children are spread over all, and local clients use the first.
	loops     []*transport.Loop
	instances []*broker.Broker
	listener  relayListener
}

// RunBroker runs a broker until ctx ends. It changes the limits of the process's Go runtime.
func RunBroker(ctx context.Context, options BrokerOptions) error {
	if options.LoopCount < 0 || options.LoopCount > maxRelayLoopCount {
		return fmt.Errorf("--loops is %d: expected 1 to %d, or 0 for the default", options.LoopCount, maxRelayLoopCount)
	}
	if err := transport.CheckOwnUID(); err != nil {
		return err
	}
	// Parsing a large cluster file collects garbage, which starts threads for every allowed CPU.
	brokerResources{loopCount: 1}.limitRuntime()
	options.Broker.Server.Group = new(server.Group)
	p := &brokerProcess{options: &options}
	options.Broker.GetExpiry = func() kv.Expiry { return p.rosters.authenticator.GetExpiry() }
	options.Broker.Name, options.Broker.DialAddresses = options.Name, options.PeerAddresses
	options.Broker.OnRoster = func(roster *rosterfile.Roster) { p.rosters.followRoster(roster) }
	settings, err := options.loadSettings(false)
	if err != nil || options.ShouldOnlyCheck {
		return err
	}
	settings.resources.limitRuntime()
	// An idle broker would otherwise keep the pages of the expanded cluster file.
	debug.FreeOSMemory()
	stopPprofServer, err := options.startPprofServer()
	if err != nil {
		return err
	}
	defer stopPprofServer()
	metrics, err := options.bindMetricsAddress(DefaultBrokerMetricsAddress)
	if err != nil {
		return err
	}
	defer metrics.close()

	p.rosters = newRosterKeeper(settings.credentials, settings.depth, settings.rosterFile)
	defer p.closeLoops()
	if err := p.startLoops(settings); err != nil {
		return err
	}
	p.listener.listen = p.listenForChildren
	if err := p.listener.bindAddress(settings.listenAddress); err != nil {
		return err
	}
	defer p.listener.close()
	localListener, err := transport.ListenUnix(options.SocketPath, p.listRoutes()[:1])
	if err != nil {
		return err
	}
	defer localListener.Close()
	gateway, err := resp.Listen(resp.Broker{
		Endpoint: options.SocketPath, Cache: p.instances[0], Post: p.loops[0].PostAndRun, Memory: p.loops[0].GetMemoryBudget(),
	}, options.Gateway)
	if err != nil {
		return err
	}
	defer gateway.Close()
	metrics.serveNode(&monitor.Node{
		Name: options.Name, Brokers: p.instances, Servers: settings.config.Server.Group, GetExpiry: p.rosters.authenticator.GetExpiry,
	})
	slog.Info("broker started", "socket", options.SocketPath, "is_relay", settings.config.Role.IsRelay(), "loop_count", len(p.loops))
	options.serveReloads(ctx, p.rosters, p.reload)
	slog.Info("broker is stopping")
	return nil
}

func (p *brokerProcess) startLoops(settings *brokerSettings) error {
	for range settings.resources.loopCount {
		loop, err := transport.NewLoop(p.rosters.authenticator, settings.resources.getLoopLimits())
		if err != nil {
			return err
		}
		loop.SetWaitMode(settings.resources.getWaitMode())
		config := p.buildLoopConfig(settings)
		config.Server.Memory = loop.GetMemoryBudget()
		p.loops, p.instances = append(p.loops, loop), append(p.instances, broker.New(loop, config))
	}
	for index, loop := range p.loops {
		loop.Post(p.instances[index].Start)
	}
	return nil
}

func (p *brokerProcess) closeLoops() {
	for _, loop := range p.loops {
		loop.Close()
	}
}

// buildLoopConfig assumes that the other children of the members have as many loops, each of which writes to the leader.
func (p *brokerProcess) buildLoopConfig(s *brokerSettings) broker.Config {
	config := s.config
	config.Roster, config.LoadTopology = p.rosters.getRoster(), p.loadTopology
	config.Random, config.MemberChildCount = newRandom(), config.MemberChildCount*s.resources.loopCount
	return config
}

// loadTopology keeps a survey from waiting for former members.
func (p *brokerProcess) loadTopology() (survey.Topology, error) {
	topology, err := p.options.loadTopology()
	if learned := upstream.ResolveMembers(p.rosters.getRoster().ListMembers(0), topology.Members, p.options.PeerAddresses); learned != nil {
		topology.Members = learned
	}
	return topology, err
}

func (p *brokerProcess) listRoutes() (routes []transport.Route) {
	for index, loop := range p.loops {
		routes = append(routes, transport.Route{Loop: loop, Accept: p.instances[index].Accept})
	}
	return routes
}

func (p *brokerProcess) listenForChildren(address string) (*transport.Listener, error) {
	return transport.ListenTCP(address, p.rosters.authenticator, map[event.Service][]transport.Route{event.ServiceStore: p.listRoutes()})
}

func (p *brokerProcess) reload() (*credentials.Credentials, error) {
	settings, err := p.options.loadSettings(true)
	if err != nil {
		return nil, err
	}
	if resources := &settings.resources; resources.loopCount != len(p.loops) {
		slog.Warn("the number of loops changes only at the next start", "loop_count", len(p.loops), "next_loop_count", resources.loopCount)
		resources.loopCount = len(p.loops)
	}
	settings.resources.limitRuntime()
	p.rosters.file = settings.rosterFile
	p.rosters.setCredentials(settings.credentials, settings.depth)
	for index, loop := range p.loops {
		loop.SetWaitMode(settings.resources.getWaitMode())
		loop.PostAndWait(func() {
			loop.SetLimits(settings.resources.getLoopLimits())
			p.instances[index].Reconfigure(p.buildLoopConfig(settings))
		})
	}
	p.listener.moveToAddress(settings.listenAddress)
	return settings.credentials, nil
}

func (o *BrokerOptions) loadSettings(isReload bool) (*brokerSettings, error) {
	cluster, err := o.loadCluster(isReload)
	if err != nil {
		return nil, err
	}
	self, err := cluster.FindBroker(o.Name)
	if err != nil {
		return nil, err
	}
	settings := &brokerSettings{config: o.BuildBrokerConfig(cluster, self), depth: self.Depth, resources: o.planResources(self, defaultProcCount)}
	settings.rosterFile = rosterfile.File{
		Path:  filepath.Join(cmp.Or(o.StateDirectory, filepath.Dir(o.SocketPath)), o.Name+rosterfile.Extension),
		Scope: cluster.StoreID.String(), ClusterGeneration: cluster.StoreGeneration,
	}
	for _, listed := range cluster.Members {
		settings.rosterFile.ClusterMembers = append(settings.rosterFile.ClusterMembers, listed.Name)
	}
	if self.IsRelay {
		settings.listenAddress = o.getListenAddress(self.Address)
	}
	settings.credentials, err = o.loadCredentials(cluster, event.RoleBroker)
	return settings, err
}
