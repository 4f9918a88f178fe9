package devcluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/gateway/resp"
	"holloway.example/rootcast/internal/node/config"
)

// issueOptions reflects that each start chooses new ports.
var issueOptions = config.IssueOptions{AreAddressesTemporary: true}

// prepareDirectory writes the cluster file and the credentials, describes the
// nodes, and bootstraps the store unless the directory has one.
func (c *Cluster) prepareDirectory(options *Options) error {
	previous, err := config.Load(c.ClusterFile)
	isNewStore := errors.Is(err, fs.ErrNotExist)
	switch {
	case isNewStore:
		previous = &config.Cluster{StoreID: config.NewStoreID()}
	case err != nil:
		return err
	case len(previous.Members) != options.MemberCount+options.SpareCount:
		return fmt.Errorf("directory %q holds a store of %d members, not %d: use the same member count or another directory",
			c.Directory, len(previous.Members), options.MemberCount)
	}
	file := &config.File{
		Format: config.Format, StoreID: previous.StoreID.String(), StoreGeneration: previous.StoreGeneration,
		Fanout: &options.Fanout, Quota: options.Quota,
	}
	for _, denial := range previous.ListDenials() {
		file.Denials = append(file.Denials, config.Denial(denial))
	}
	if err := c.assignAddresses(file, options); err != nil {
		return err
	}
	layout, err := file.Resolve()
	if err != nil {
		return err
	}
	witnessRoot, err := createWitnessRoot(c.Directory, isNewStore)
	if err != nil {
		return err
	}
	c.describeMembers(layout, witnessRoot, options)
	if err := c.describeBrokers(layout, options); err != nil {
		return err
	}
	if isNewStore {
		return c.bootstrapStore(file, options.Binary)
	}
	// The store keeps its denials, so a denied node starts only with a new certificate.
	directory, reissueOptions := config.CredentialsDirectory(c.ClusterFile), issueOptions
	reissueOptions.Names = layout.ListDeniedNames(directory)
	for _, selected := range []config.IssueOptions{issueOptions, reissueOptions} {
		if _, err := layout.IssueCredentials(directory, selected); err != nil {
			return err
		}
	}
	return file.Save(c.ClusterFile)
}

// assignAddresses adds the nodes to file, with a reserved port for each member and relay.
func (c *Cluster) assignAddresses(file *config.File, options *Options) error {
	for number := 1; number <= options.MemberCount+options.SpareCount; number++ {
		port, err := c.reservePort()
		if err != nil {
			return err
		}
		file.Members = append(file.Members, config.Member{Name: "member" + strconv.Itoa(number), Address: formatAddress(port), IsSpare: number > options.MemberCount})
	}
	newRange := func(first int) config.BrokerRange {
		return config.BrokerRange{Names: fmt.Sprintf("broker[%d-%d]", first, options.BrokerCount)}
	}
	file.Brokers = []config.BrokerRange{newRange(1)}
	layout, err := file.Resolve()
	if err != nil {
		return err
	}
	// Without groups the relays come first. The other brokers' addresses are never used.
	file.Brokers = nil
	for index := 0; layout.Brokers[index].IsRelay; index++ {
		port, err := c.reservePort()
		if err != nil {
			return err
		}
		file.Brokers = append(file.Brokers, config.BrokerRange{Names: layout.Brokers[index].Name, Host: loopbackHost, Port: port})
	}
	file.Brokers = append(file.Brokers, newRange(len(file.Brokers)+1))
	return nil
}

func (c *Cluster) assignHTTPAddresses(options *Options) (err error) {
	for _, node := range c.Nodes() {
		if err == nil && options.EnablePprof {
			node.PprofAddress, err = c.addAddressFlag(node, "--pprof-address")
		}
		if err == nil && (options.EnableMetrics || options.EnableParentMetrics && node.Address != "") {
			node.MetricsAddress, err = c.addAddressFlag(node, "--metrics-address")
		} else {
			node.Argv = append(node.Argv, MetricsOffArgument)
		}
	}
	return err
}

// addAddressFlag gives node a reserved address as the value of flag, and returns the address.
func (c *Cluster) addAddressFlag(node *Node, flag string) (string, error) {
	port, err := c.reservePort()
	if err != nil {
		return "", err
	}
	node.Argv = append(node.Argv, flag, formatAddress(port))
	return formatAddress(port), nil
}

func (c *Cluster) newNode(name string, options *Options) *Node {
	return &Node{
		Name:        name,
		LogPath:     filepath.Join(c.Directory, "logs", name+".log"),
		Environment: slices.Clone(options.Environment),
	}
}

func (c *Cluster) describeMembers(layout *config.Cluster, witnessRoot string, options *Options) {
	for _, member := range layout.Members {
		node := c.newNode(member.Name, options)
		// A member's collector otherwise takes every core from the other nodes of this machine.
		procCount := max(2, runtime.GOMAXPROCS(0)/(len(layout.Members)+1))
		node.Environment = slices.Insert(node.Environment, 0, fmt.Sprint("GOMAXPROCS=", procCount))
		node.Address = member.Address
		node.DataDirectory = filepath.Join(c.Directory, "data", member.Name)
		node.WitnessDirectory = filepath.Join(witnessRoot, layout.StoreID.String()+"-"+member.Name)
		node.Argv = slices.Concat(
			[]string{options.Binary, "member", "run"}, formatMemberFlags(node, c.ClusterFile), options.ExtraMemberArguments)
		c.Members = append(c.Members, node)
	}
}

func formatMemberFlags(node *Node, clusterFile string) []string {
	return []string{
		"--cluster", clusterFile, "--name", node.Name, "--data-dir", node.DataDirectory, "--witness-dir", node.WitnessDirectory,
	}
}

func (c *Cluster) describeBrokers(layout *config.Cluster, options *Options) error {
	socketDirectory, err := c.createSocketDirectory(layout.Brokers)
	if err != nil {
		return err
	}
	for index := range layout.Brokers {
		broker := &layout.Brokers[index]
		node := c.newNode(broker.Name, options)
		node.Depth, node.IsRelay, node.Endpoint = broker.Depth, broker.IsRelay, getSocketPath(socketDirectory, broker.Name)
		node.RESPSocket = resp.DeriveSocketPath(node.Endpoint)
		if broker.IsRelay {
			node.Address = broker.Address
		} else if len(layout.Brokers) > maxMultithreadedBrokerCount {
			node.Environment = slices.Insert(node.Environment, 0, "GOMAXPROCS=1")
		}
		for _, parent := range layout.ListParents(broker) {
			node.Parents = append(node.Parents, parent.Name)
		}
		node.Argv = []string{options.Binary, "broker", "--cluster", c.ClusterFile, "--name", node.Name, "--socket", node.Endpoint}
		if options.AnnounceDelay != "" {
			node.Argv = append(node.Argv, "--announce-delay", options.AnnounceDelay)
		}
		if options.LinkDelay != "" {
			node.Argv = append(node.Argv, "--link-delay", options.LinkDelay)
		}
		node.Argv = append(node.Argv, options.ExtraBrokerArguments...)
		c.Brokers = append(c.Brokers, node)
	}
	return nil
}

// archiveIncompleteBootstrap moves the files of a store that never ran to a new subdirectory. It deletes
// nothing, because existing data can be the reason why that bootstrap failed.
func (c *Cluster) archiveIncompleteBootstrap(pendingFile string) error {
	if _, err := os.Lstat(pendingFile); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	archive, err := os.MkdirTemp(c.Directory, "incomplete-")
	if err != nil {
		return err
	}
	for _, path := range []string{filepath.Dir(c.Members[0].DataDirectory), config.CredentialsDirectory(pendingFile), pendingFile} {
		if err := os.Rename(path, filepath.Join(archive, filepath.Base(path))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// bootstrapStore creates the credentials and the members' data. The cluster file
// gets its name last, so a directory that has one was bootstrapped completely.
func (c *Cluster) bootstrapStore(file *config.File, binary string) error {
	pendingFile := c.ClusterFile + ".pending"
	if err := c.archiveIncompleteBootstrap(pendingFile); err != nil {
		return err
	}
	if _, err := config.Initialize(pendingFile, file, issueOptions); err != nil {
		return fmt.Errorf("directory %q is not a dev cluster: %w", c.Directory, err)
	}
	var group errgroup.Group
	for _, node := range c.Members {
		group.Go(func() error {
			arguments := append([]string{"member", "bootstrap"}, formatMemberFlags(node, pendingFile)...)
			command := exec.Command(binary, arguments...)
			command.Env = append(os.Environ(), node.Environment...)
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("bootstrap %s: %w: %s", node.Name, err, bytes.TrimSpace(output))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return os.Rename(pendingFile, c.ClusterFile)
}
