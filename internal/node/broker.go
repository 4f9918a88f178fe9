package node

import (
	"context"
	"log/slog"
	"runtime/debug"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/gateway/resp"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/node/monitor"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

// BrokerOptions configures RunBroker.
type BrokerOptions struct {
	Options
	// SocketPath is the Unix socket for local clients.
	SocketPath string
	Gateway    resp.Options
	// Broker holds the settings that do not come from the cluster file.
	Broker broker.Config
}

// brokerSettings is what a broker derives from the cluster file and its credentials.
type brokerSettings struct {
	config      broker.Config
	credentials *credentials.Credentials
	depth       int
	isRelay     bool
	// listenAddress is empty unless the broker is a relay.
	listenAddress string
}

// brokerProcess holds the parts of a running broker that a reload changes.
type brokerProcess struct {
	options       *BrokerOptions
	authenticator *transport.Authenticator
	loop          *transport.Loop
	instance      *broker.Broker
	listener      relayListener
}

// RunBroker runs a broker until ctx ends. It changes the limits of the process's Go runtime.
func RunBroker(ctx context.Context, options BrokerOptions) error {
	if err := transport.CheckOwnUID(); err != nil {
		return err
	}
	// Parsing a large cluster file collects garbage, which starts threads for every allowed CPU.
	applyBrokerLimits(false, 0)
	options.Broker.Random, options.Broker.Server.Group = newRandom(), new(server.Group)
	p := &brokerProcess{options: &options}
	options.Broker.GetExpiry = func() kv.Expiry { return p.authenticator.GetExpiry() }
	settings, err := options.loadSettings(false)
	if err != nil || options.ShouldOnlyCheck {
		return err
	}
	loopLimits := applyBrokerLimits(settings.isRelay, options.Broker.CacheBytes)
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

	p.authenticator = transport.NewAuthenticator(settings.credentials, settings.depth)
	p.loop, err = transport.NewLoop(p.authenticator, loopLimits)
	if err != nil {
		return err
	}
	defer p.loop.Close()
	settings.config.Server.Memory = p.loop.GetMemoryBudget()
	p.instance = broker.New(p.loop, settings.config)
	p.loop.Post(p.instance.Start)
	p.listener.listen = p.listenForChildren
	if err := p.listener.bindAddress(settings.listenAddress); err != nil {
		return err
	}
	defer p.listener.close()
	localListener, err := transport.ListenUnix(options.SocketPath, p.listRoutes())
	if err != nil {
		return err
	}
	defer localListener.Close()
	gateway, err := resp.Listen(resp.Broker{
		Endpoint: options.SocketPath, Cache: p.instance, Post: p.loop.PostAndRun, Memory: p.loop.GetMemoryBudget(),
	}, options.Gateway)
	if err != nil {
		return err
	}
	defer gateway.Close()
	metrics.serveNode(&monitor.Node{
		Name: options.Name, Loop: p.loop, Broker: p.instance, Servers: settings.config.Server.Group, GetExpiry: p.authenticator.GetExpiry,
	})
	slog.Info("broker started", "socket", options.SocketPath, "is_relay", settings.config.Role.IsRelay())
	options.serveReloads(ctx, p.reload)
	slog.Info("broker is stopping")
	return nil
}

func (p *brokerProcess) listRoutes() []transport.Route {
	return []transport.Route{{Loop: p.loop, Accept: p.instance.Accept}}
}

func (p *brokerProcess) listenForChildren(address string) (*transport.Listener, error) {
	return transport.ListenTCP(address, p.authenticator, map[event.Service][]transport.Route{event.ServiceStore: p.listRoutes()})
}

func (p *brokerProcess) reload() (*credentials.Credentials, error) {
	settings, err := p.options.loadSettings(true)
	if err != nil {
		return nil, err
	}
	loopLimits := applyBrokerLimits(settings.isRelay, p.options.Broker.CacheBytes)
	p.authenticator.Update(settings.credentials, settings.depth)
	p.loop.PostAndWait(func() {
		p.loop.SetLimits(loopLimits)
		p.instance.Reconfigure(settings.config)
	})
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
	settings := &brokerSettings{config: o.BuildBrokerConfig(cluster, self), depth: self.Depth, isRelay: self.IsRelay}
	if self.IsRelay {
		settings.listenAddress = o.getListenAddress(self.Address)
	}
	settings.credentials, err = o.loadCredentials(cluster, event.RoleBroker)
	return settings, err
}
