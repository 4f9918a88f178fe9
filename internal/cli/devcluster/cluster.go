// Package devcluster runs a cluster on one machine, with one process for each node.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"holloway.example/rootcast/internal/node/config"
)

// Defaults of Options.
const (
	DefaultMemberCount = 3
	DefaultBrokerCount = 8
)

// MetricsOffArgument keeps a node from binding the default metrics port, which another node of the machine may need.
const MetricsOffArgument = "--metrics-address=off"

// stopTimeout is how long Stop waits after SIGTERM before it sends SIGKILL.
const stopTimeout = 10 * time.Second

// Options describes a cluster. Zero values select defaults.
type Options struct {
	// Binary is the rootcast executable.
	Binary string
	// Directory holds the data, credentials, sockets and logs. An existing store in it is kept.
	Directory                        string
	MemberCount, BrokerCount, Fanout int
	// SpareCount members follow the MemberCount voters.
	SpareCount int
	// Quota is the quota of a new store, such as "16GiB".
	Quota string
	// AnnounceDelay and LinkDelay are the values of the broker flags of those names.
	AnnounceDelay, LinkDelay                   string
	ExtraBrokerArguments, ExtraMemberArguments []string
	// EnablePprof gives every node a PprofAddress, and EnableMetrics a MetricsAddress.
	EnablePprof, EnableMetrics bool
	// EnableParentMetrics gives only the members and relays a MetricsAddress. A node without one gets MetricsOffArgument.
	EnableParentMetrics bool
	// Environment is the initial Node.Environment of every node.
	Environment []string
	// BeforeStart runs once all nodes are described and bootstrapped, and before
	// any runs. It may change each node's Argv and Environment.
	BeforeStart func(cluster *Cluster) error
}

// Cluster is a running cluster. Its processes are killed if the launcher exits without calling Stop.
type Cluster struct {
	Members []*Node
	Brokers []*Node // in order of depth
	// Directory and ClusterFile are absolute paths.
	Directory, ClusterFile string

	binary   string
	cleanups []func() error // run by Stop, after all processes have exited
	stopOnce sync.Once
	stopErr  error
}

// Start launches a cluster and writes its dev.json. It returns when the members
// have a leader and every broker serves reads. ctx limits only that wait.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.resolveDefaults(); err != nil {
		return nil, err
	}
	if err := checkThreadLimit(options.BrokerCount); err != nil {
		return nil, err
	}
	cluster := &Cluster{Directory: options.Directory, ClusterFile: filepath.Join(options.Directory, clusterFileName), binary: options.Binary}
	if err := cluster.launchNodes(ctx, &options); err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return cluster, nil
}

func (o *Options) resolveDefaults() (err error) {
	o.MemberCount = cmp.Or(o.MemberCount, DefaultMemberCount)
	o.BrokerCount = cmp.Or(o.BrokerCount, DefaultBrokerCount)
	o.Fanout = cmp.Or(o.Fanout, config.ChooseFanout(o.BrokerCount))
	if err := config.ValidateVoterCount(o.MemberCount); err != nil {
		return err
	}
	if o.BrokerCount < 1 || o.BrokerCount > config.MaxBrokerCount {
		return fmt.Errorf("broker count is %d: expected 1 to %d", o.BrokerCount, config.MaxBrokerCount)
	}
	if o.Directory == "" {
		return errors.New("cluster directory is an empty string")
	}
	o.Directory, err = filepath.Abs(o.Directory)
	if err != nil {
		return err
	}
	o.Binary, err = exec.LookPath(o.Binary)
	if err != nil {
		return fmt.Errorf("find the rootcast executable: %w", err)
	}
	o.Binary, err = filepath.Abs(o.Binary)
	return err
}

func (c *Cluster) launchNodes(ctx context.Context, options *Options) error {
	if err := c.lockDirectory(); err != nil {
		return err
	}
	if err := c.prepareDirectory(options); err != nil {
		return err
	}
	// Scripts wait for the manifest, and must not read the process IDs of an earlier run.
	if err := os.Remove(c.ManifestPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := c.assignHTTPAddresses(options); err != nil {
		return err
	}
	if options.BeforeStart != nil {
		if err := options.BeforeStart(c); err != nil {
			return err
		}
	}
	if err := c.startLevels(ctx); err != nil {
		return err
	}
	return c.writeManifest()
}

// Nodes returns the members and then the brokers.
func (c *Cluster) Nodes() []*Node { return slices.Concat(c.Members, c.Brokers) }

// FindNode returns the node called name, or nil.
func (c *Cluster) FindNode(name string) *Node {
	for _, node := range c.Nodes() {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// Stop terminates the brokers and then the members, and releases the ports and
// the directory. The data stays. Later calls return the first call's result.
func (c *Cluster) Stop() error {
	c.stopOnce.Do(func() {
		c.stopErr = errors.Join(terminateNodes(c.Brokers), terminateNodes(c.Members))
		for _, cleanup := range slices.Backward(c.cleanups) {
			c.stopErr = errors.Join(c.stopErr, cleanup())
		}
	})
	return c.stopErr
}

// terminateNodes sends SIGTERM, children first, and kills the nodes that outlast stopTimeout.
func terminateNodes(nodes []*Node) error {
	for _, node := range slices.Backward(nodes) {
		// Both fail only if the process has exited.
		_, _ = node.Signal(syscall.SIGTERM), node.Resume()
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	var err error
	for _, node := range nodes {
		if current := node.getProcess(); current != nil {
			select {
			case <-current.exited:
			case <-ctx.Done():
				err = errors.Join(err, node.Kill())
			}
		}
	}
	return err
}
