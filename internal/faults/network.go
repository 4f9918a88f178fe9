package faults

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/devcluster"
)

// rule has the fields of a devcluster.Rule.
type rule struct {
	matches              func(sender, receiver string) bool
	isBlocked            bool
	latency, timePerByte time.Duration
}

// network is the part of devcluster.Network that faults use.
type network struct{ proxies *devcluster.Network }

func newNetwork() *network { return &network{devcluster.NewNetwork()} }

func (n *network) close() { n.proxies.Close() }

func (n *network) addProxy(dialer, listener, address string) (string, error) {
	return n.proxies.AddProxy(dialer, listener, address)
}

func (n *network) addRule(added *rule) (remove func()) {
	return n.proxies.AddRule(&devcluster.Rule{Matches: added.matches, IsBlocked: added.isBlocked, Latency: added.latency, TimePerByte: added.timePerByte})
}

func (n *network) resetConnections(matches func(sender, receiver string) bool) {
	n.proxies.ResetConnections(matches)
}

// matchBoundary matches the traffic between the named nodes and all others.
func matchBoundary(names ...string) func(sender, receiver string) bool {
	return func(sender, receiver string) bool {
		return slices.Contains(names, sender) != slices.Contains(names, receiver)
	}
}
