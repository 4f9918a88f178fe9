package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/credentials"
)

// Cluster is a validated cluster file with its ranges expanded. It is immutable.
type Cluster struct {
	StoreID kv.StoreID
	// StoreGeneration is that of the current store. No node serves a lower one.
	StoreGeneration uint64
	QuotaBytes      uint64 // 0 selects the default
	Members         []Member
	Brokers         []Broker // in file order

	relaysByDepth  map[int][]*Broker
	memberChildren []*Broker
	denials        credentials.Denials
}

// Broker is one broker and its position in the tree.
type Broker struct {
	Name    string
	Address string // only a relay listens on it
	// Depth is the number of hops to a member through preferred parents.
	Depth int
	// IsRelay reports whether other brokers may list this one as a parent.
	IsRelay bool
	// Group and IsDedicated are those of the BrokerRange.
	Group       string
	IsDedicated bool

	parent      *Broker // nil at depth 1
	memberIndex int     // of the preferred parent at depth 1
	children    []*Broker
}

// Resolve validates the file and computes the broker tree.
func (f *File) Resolve() (*Cluster, error) {
	if f.Format != Format {
		return nil, newFormatError(f.Format)
	}
	storeID, err := strconv.ParseUint(f.StoreID, 16, 64)
	if err != nil || len(f.StoreID) != 16 || storeID == 0 {
		return nil, fmt.Errorf("store_id is %q: expected 16 hexadecimal digits, not all zero", f.StoreID)
	}
	if f.StoreGeneration > maxStoreGeneration {
		return nil, fmt.Errorf("store_generation is %d: expected at most %d", f.StoreGeneration, maxStoreGeneration)
	}
	fanout := *cmp.Or(f.Fanout, new(DefaultFanout))
	if fanout < 1 || fanout > MaxBrokerCount {
		return nil, fmt.Errorf("fanout is %d: expected 1 to %d", fanout, MaxBrokerCount)
	}
	cluster := &Cluster{StoreID: kv.StoreID(storeID), StoreGeneration: f.StoreGeneration, Members: slices.Clone(f.Members)}
	for index, member := range f.Members {
		cluster.Members[index].IsLearner = member.IsLearner || member.IsSpare
	}
	if f.Quota != "" {
		cluster.QuotaBytes, err = ParseQuota(f.Quota)
		if err != nil {
			return nil, err
		}
	}
	for _, brokerRange := range f.Brokers {
		if err := cluster.addBrokers(brokerRange); err != nil {
			return nil, fmt.Errorf("brokers %q: %w", brokerRange.Names, err)
		}
	}
	cluster.denials, err = resolveDenials(f.Denials)
	if err != nil {
		return nil, err
	}
	if err := cluster.validateNodes(); err != nil {
		return nil, err
	}
	cluster.buildTree(fanout, *cmp.Or(f.Fanout, new(MaxBrokerCount)))
	return cluster, nil
}

// ParseQuota returns the bytes of a positive size such as "1.5GiB".
func ParseQuota(text string) (uint64, error) {
	quotaBytes, err := humanize.ParseBytes(text)
	// The library drops commas, and would read a decimal comma as a tenfold quota.
	if err != nil || quotaBytes == 0 || strings.Contains(text, ",") {
		return 0, fmt.Errorf("quota is %q: expected a positive size such as %q", text, "1.5GiB")
	}
	return quotaBytes, nil
}

func (c *Cluster) addBrokers(brokerRange BrokerRange) error {
	names, err := expandNames(brokerRange.Names)
	if err != nil {
		return err
	}
	if count := len(c.Brokers) + len(names); count > MaxBrokerCount {
		return fmt.Errorf("broker count is %d, and the limit is %d", count, MaxBrokerCount)
	}
	c.Brokers = slices.Grow(c.Brokers, len(names))
	for index, name := range names {
		host, port := name, cmp.Or(brokerRange.Port, DefaultBrokerPort)
		if brokerRange.Host != "" {
			host, port = brokerRange.Host, port+index
		}
		address := net.JoinHostPort(host, strconv.Itoa(port))
		c.Brokers = append(c.Brokers, Broker{Name: name, Address: address, IsDedicated: brokerRange.IsDedicated, Group: brokerRange.Group})
	}
	return nil
}

// validateNodes checks every name and address. Both compare case-insensitively, as in DNS and TLS.
func (c *Cluster) validateNodes() error {
	nodeCount := len(c.Members) + len(c.Brokers)
	names := make(map[string]bool, nodeCount)
	namesByAddress := make(map[string]string, nodeCount)
	validateNode := func(name, address string) error {
		lowerName, lowerAddress := strings.ToLower(name), normalizeAddress(address)
		switch {
		case name == "":
			return fmt.Errorf("the node at address %q has no name", address)
		case !isHostName(name):
			return fmt.Errorf("node name %q: expected a host name (letters, digits, '-', '_' and '.'), not an IP address", name)
		case lowerName == credentials.AdminName:
			return fmt.Errorf("node name %q is reserved for the administrator's certificate", name)
		case names[lowerName]:
			return fmt.Errorf("duplicate node name %q: list each node once, and give a broker on a member's machine another name and port", name)
		case namesByAddress[lowerAddress] != "":
			return fmt.Errorf("nodes %q and %q have the same address %q", namesByAddress[lowerAddress], name, address)
		}
		if err := ValidateAddress(address); err != nil {
			return fmt.Errorf("node %q: %w", name, err)
		}
		names[lowerName], namesByAddress[lowerAddress] = true, name
		return nil
	}
	for _, member := range c.Members {
		if err := validateNode(member.Name, member.Address); err != nil {
			return err
		}
	}
	for _, broker := range c.Brokers {
		if err := validateNode(broker.Name, broker.Address); err != nil {
			return err
		}
	}
	if c.countVoters() == 0 {
		return errors.New("voting member count is 0: expected at least one member that is not a learner")
	}
	return nil
}

func (c *Cluster) countVoters() (count int) {
	for _, member := range c.Members {
		if !member.IsLearner {
			count++
		}
	}
	return count
}

// ValidateNewStore checks the initial members. A later file can have any voter count, since members change one at a time.
func (c *Cluster) ValidateNewStore() error { return ValidateVoterCount(c.countVoters()) }

// ValidateVoterCount checks the number of members that are not learners.
func ValidateVoterCount(count int) error {
	if count != 1 && count != 3 && count != 5 {
		return fmt.Errorf("voting member count is %d: expected 3 or 5, or 1 for a store without fault tolerance", count)
	}
	return nil
}

// FindMember returns the member called name.
func (c *Cluster) FindMember(name string) (*Member, error) {
	for index := range c.Members {
		if c.Members[index].Name == name {
			return &c.Members[index], nil
		}
	}
	return nil, fmt.Errorf("cluster file has no member %q", name)
}

// FindBroker returns the broker called name.
func (c *Cluster) FindBroker(name string) (*Broker, error) {
	for index := range c.Brokers {
		if c.Brokers[index].Name == name {
			return &c.Brokers[index], nil
		}
	}
	return nil, fmt.Errorf("cluster file has no broker %q", name)
}
