package node

import (
	"cmp"
	"log/slog"
	"os"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/broker/survey"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/release"
)

// BuildBrokerConfig completes o.Broker with the position of self in the tree.
func (o *BrokerOptions) BuildBrokerConfig(cluster *config.Cluster, self *config.Broker) broker.Config {
	parents := cluster.ListParents(self)
	for index, parent := range parents {
		parents[index].Address = cmp.Or(o.PeerAddresses[parent.Name], parent.Address)
	}
	config := o.Broker
	config.Parents, config.Role, config.SiblingCount = parents, role.Select(self.IsRelay, self.Depth), self.CountSiblings()
	config.MemberChildCount, config.StoreGeneration = cluster.CountMemberChildren(), cluster.StoreGeneration
	// Filtering moves work to the parent, which a member has no cores for.
	config.FilterAnnouncements = config.FilterAnnouncements && self.Depth > 1
	config.FilterGrants = true
	config.Server.OwnerUID, config.Server.AnnounceInterval = uint32(os.Geteuid()), o.AnnounceInterval
	config.LoadTopology, config.Server.Release = o.loadTopology, release.FormatVersion()
	config.OnReady = func() { slog.Info("broker is serving") }
	return config
}

// loadTopology reads the cluster file for each survey, since a broker does not keep its 4,000 names in memory.
func (o *Options) loadTopology() (survey.Topology, error) {
	cluster, err := config.Load(o.ClusterFile)
	if err != nil {
		return survey.Topology{}, err
	}
	topology := survey.Topology{PreferredParents: make(map[string]string, len(cluster.Brokers))}
	for _, member := range cluster.Members {
		address := cmp.Or(o.PeerAddresses[member.Name], member.Address)
		topology.Members = append(topology.Members, event.Endpoint{Name: member.Name, Address: address, Service: event.ServiceStore})
	}
	for index := range cluster.Brokers {
		topology.PreferredParents[cluster.Brokers[index].Name] = cluster.GetPreferredParent(&cluster.Brokers[index])
	}
	return topology, nil
}
