package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"

	"holloway.example/rootcast/internal/node/monitor"
)

// The default ports are below those that a cluster file assigns by default, which count up from config.DefaultBrokerPort.
const (
	DefaultBrokerMetricsAddress = "127.0.0.1:7390"
	DefaultMemberMetricsAddress = "127.0.0.1:7391"
	// MetricsOff is the Options.MetricsAddress that disables the listener.
	MetricsOff = "off"
)

// metricsListener is a bound address that is not served yet. Without a listener, its methods do nothing.
type metricsListener struct {
	listener    net.Listener
	stopServing func()
}

// bindMetricsAddress fails only for an address that the operator chose. The default is taken on any machine with two such nodes.
func (o *Options) bindMetricsAddress(defaultAddress string) (*metricsListener, error) {
	if o.MetricsAddress == MetricsOff {
		return new(metricsListener), nil
	}
	listener, err := net.Listen("tcp", cmp.Or(o.MetricsAddress, defaultAddress))
	if err != nil && o.MetricsAddress != "" {
		return nil, fmt.Errorf("metrics address %q: %w", o.MetricsAddress, err)
	}
	if err != nil {
		slog.Warn("not serving metrics: give this node its own --metrics-address", "error", err)
	}
	return &metricsListener{listener: listener}, nil
}

func (m *metricsListener) serveNode(node *monitor.Node) {
	if m.listener != nil {
		m.stopServing = monitor.Serve(m.listener, node)
	}
}

func (m *metricsListener) close() {
	if m.stopServing != nil {
		m.stopServing()
	} else if m.listener != nil {
		_ = m.listener.Close()
	}
}
