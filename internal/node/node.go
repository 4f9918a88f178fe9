// Package node assembles a member or broker process: configuration, credentials, loops and listeners.
package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
)

// Options holds the settings that members and brokers share.
type Options struct {
	ClusterFile string
	Name        string
	// CredentialsFile defaults to the node's file in the credentials directory beside ClusterFile.
	CredentialsFile string
	// ListenAddress overrides the address that the node binds.
	ListenAddress string
	// PeerAddresses overrides, by node name, the addresses that this node dials.
	PeerAddresses map[string]string
	// MetricsAddress is where the node serves metrics and health over HTTP, or MetricsOff. Empty selects the role's default.
	MetricsAddress string
	// PprofAddress, if set, is where the node serves Go's profiles over HTTP. It is off because it has no authentication,
	// and a profile or trace slows the node. Set it to a loopback address while diagnosing. See journal/observability.md.
	PprofAddress string
	// AnnounceInterval is the value of server.Options.AnnounceInterval.
	AnnounceInterval time.Duration
	// ReloadRequests makes the node read ClusterFile and CredentialsFile again.
	ReloadRequests <-chan os.Signal
	// ShouldOnlyCheck makes the node return once it has validated those files.
	ShouldOnlyCheck bool
}

// loadCluster reads the cluster file, and checks PeerAddresses against it. A name that the file
// lacks fails only a start, and only if it is not denied: a reload must apply the removal of that node.
func (o *Options) loadCluster(isReload bool) (*config.Cluster, error) {
	cluster, err := config.Load(o.ClusterFile)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(o.PeerAddresses)) {
		_, memberErr := cluster.FindMember(name)
		_, brokerErr := cluster.FindBroker(name)
		if memberErr != nil && brokerErr != nil {
			if !isReload && !o.ShouldOnlyCheck && !cluster.HasDenial(name) {
				return nil, fmt.Errorf("peer address of %q: the cluster file has no such node", name)
			}
			slog.Warn("--peer-address names a node that the cluster file lacks; remove the flag before the next start", "peer", name)
		}
		if err := config.ValidateAddress(o.PeerAddresses[name]); err != nil {
			return nil, fmt.Errorf("peer address of %q: %w", name, err)
		}
	}
	return cluster, nil
}

// loadCredentials reads the node's credentials, and checks that they were issued for its name and role.
func (o *Options) loadCredentials(cluster *config.Cluster, role event.Role) (*credentials.Credentials, error) {
	path := cmp.Or(o.CredentialsFile, credentials.Path(config.CredentialsDirectory(o.ClusterFile), o.Name))
	loaded, err := cluster.LoadCredentials(path)
	if err != nil {
		return nil, err
	}
	if loaded.Identity != (event.Peer{Role: role, Name: o.Name}) {
		return nil, fmt.Errorf("credentials %q belong to %s %q, not to %s %q", path, loaded.Identity.Role, loaded.Identity.Name, role, o.Name)
	}
	return loaded, nil
}

// getListenAddress returns what to bind for a valid address from the cluster file.
// A host name selects all interfaces, since many hosts resolve their own name to loopback.
func (o *Options) getListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if _, err := netip.ParseAddr(host); err != nil && host != "localhost" {
		address = ":" + port
	}
	return cmp.Or(o.ListenAddress, address)
}

// newRandom returns a generator with a seed that differs in each call and process.
func newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
}
