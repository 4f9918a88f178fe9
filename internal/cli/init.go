package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"holloway.example/rootcast/internal/node/config"
)

const fanoutUsage = "most children of one relay (default: at least 64, and enough to keep all brokers within two hops)"

func newInitCommand() *cobra.Command {
	var directory string
	var brokers brokerFlags
	var members []string
	var fanout int
	file := config.File{Format: config.Format, StoreID: config.NewStoreID().String()}
	command := &cobra.Command{
		Use:   "init",
		Short: "Create the cluster file and credentials of a new store",
		Long: `Create DIR/cluster.toml and DIR/credentials/, which holds a certificate
authority (ca.key), an administrator's credentials (admin.pem) and one file for
each node. An existing cluster is never overwritten.

The brokers of a rack attach to its first one. With --slurm-topology, each leaf
switch or block is a rack. A rack omits the members and the dedicated relays.

Copy the cluster file and a node's own credentials to each node. Keep ca.key and
admin.pem off the nodes.`,
		Example: `  rootcast init --dir /etc/rootcast --brokers 'compute[0001-4000]' \
    --member kv1=10.0.0.1:7400 --member kv2=10.0.0.2:7400 --member kv3=10.0.0.3:7400
  rootcast init --dir /etc/rootcast --slurm-topology /etc/slurm/topology.conf --member ...`,
		Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			for _, member := range members {
				name, address, hasAddress := strings.Cut(member, "=")
				if !hasAddress {
					return fmt.Errorf("--member %q: expected NAME=HOST:PORT", member)
				}
				file.Members = append(file.Members, config.Member{Name: name, Address: address})
			}
			if command.Flags().Changed("fanout") {
				file.Fanout = &fanout
			}
			if err := brokers.addToFile(&file, command.Flags()); err != nil {
				return err
			}
			path := filepath.Join(directory, "cluster.toml")
			cluster, err := config.Initialize(path, &file, config.IssueOptions{})
			if err == nil {
				err = syncDirectories(config.CredentialsDirectory(path), filepath.Dir(path))
			}
			if err != nil {
				return err
			}
			for _, member := range cluster.Members {
				if brokers.isInRack(member.Name) {
					command.PrintErrf("rootcast: %s is a member, so its rack has no broker of that name. If it runs jobs, add a broker with another name to the cluster file.\n", member.Name)
				}
			}
			return printSuccessMessage(command,
				"Wrote %s and %s with store_id %s (members: %d, brokers: %d).\n"+
					"Next, run \"rootcast member bootstrap\" once on each member, and then \"rootcast member run\".",
				path, config.CredentialsDirectory(path), cluster.StoreID, len(cluster.Members), len(cluster.Brokers))
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "output `DIR`")
	flags.StringSliceVar(&members, "member", nil, "a member, as `NAME=HOST:PORT`; give 3 or 5")
	flags.StringArrayVar(&brokers.hostLists, "brokers", nil, "host names of brokers, as a `LIST` such as compute[01-64],login1 or sim[1-8]=HOST:PORT; repeatable")
	flags.StringVar(&brokers.hostFile, "brokers-file", "", "`FILE` of further brokers, with one LIST a line")
	flags.StringArrayVar(&brokers.rackLists, "rack", nil, "a rack of brokers, as `NAME=LIST`, such as rack1=compute[01-40]; repeatable")
	flags.StringVar(&brokers.slurmTopologyFile, "slurm-topology", "", "Slurm's topology.conf, as a `FILE` of further racks")
	flags.StringArrayVar(&brokers.relayLists, "dedicated-relays", nil, "`LIST` of further brokers, on machines without jobs, that relay for all others; repeatable")
	flags.Var(newDecimalFlag(&fanout, 0), "fanout", fanoutUsage)
	flags.StringVar(&file.Quota, "quota", "", "limit on the total `SIZE` of keys and values, such as 16GiB")
	requireFlags(command, "dir", "member")
	command.MarkFlagsOneRequired("brokers", "brokers-file", "rack", "slurm-topology")
	return command
}

// brokerFlags holds the flags of init that list brokers.
type brokerFlags struct {
	hostLists, relayLists, rackLists []string
	hostFile, slurmTopologyFile      string
	// racks is set by addToFile.
	racks []config.Rack
}

func (f *brokerFlags) isInRack(name string) bool {
	return slices.ContainsFunc(f.racks, func(rack config.Rack) bool {
		return slices.ContainsFunc(rack.Hosts, func(host string) bool { return strings.EqualFold(host, name) })
	})
}

func (f *brokerFlags) addToFile(file *config.File, flags *pflag.FlagSet) error {
	relays, err := parseHostLists("--dedicated-relays", f.relayLists)
	if err != nil {
		return err
	}
	for index := range relays {
		relays[index].IsDedicated = true
	}
	brokers, err := parseHostLists("--brokers", f.hostLists)
	if err != nil {
		return err
	}
	if flags.Changed("brokers-file") {
		listed, err := readHostFile(f.hostFile)
		if err != nil {
			return fmt.Errorf("--brokers-file %q: %w", f.hostFile, err)
		}
		brokers = append(brokers, listed...)
	}
	racks, err := parseRacks(f.rackLists)
	if err != nil {
		return err
	}
	if flags.Changed("slurm-topology") {
		listed, err := config.ReadSlurmTopology(f.slurmTopologyFile)
		if err != nil {
			return fmt.Errorf("--slurm-topology: %w", err)
		}
		racks = append(racks, listed...)
	}
	file.Brokers, f.racks = slices.Concat(relays, brokers), racks
	return file.AddRacks(racks)
}

func parseHostLists(flagName string, hostLists []string) (ranges []config.BrokerRange, err error) {
	for _, hostList := range hostLists {
		listed, err := config.ReadHostList(strings.NewReader(hostList))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", flagName, err)
		}
		ranges = append(ranges, listed...)
	}
	return ranges, nil
}

func readHostFile(path string) ([]config.BrokerRange, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	return config.ReadHostList(input)
}

func parseRacks(rackLists []string) (racks []config.Rack, err error) {
	for _, rackList := range rackLists {
		name, hostList, _ := strings.Cut(rackList, "=")
		hosts, err := config.ExpandHostList(hostList)
		if err != nil {
			return nil, fmt.Errorf("--rack %.64q: %w", name, err)
		} else if name == "" || len(hosts) == 0 || strings.Contains(hostList, "=") {
			return nil, fmt.Errorf("--rack %.300q: expected NAME=LIST, such as rack1=compute[01-40]; give addresses with --brokers", rackList)
		}
		racks = append(racks, config.Rack{Name: name, Hosts: hosts})
	}
	return racks, nil
}
