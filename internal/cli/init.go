package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/node/config"
)

const fanoutUsage = "most children of one relay (default: at least 64, and enough to keep all brokers within two hops)"

func newInitCommand() *cobra.Command {
	var directory, hostFile string
	var members, hostLists, relayLists []string
	var fanout int
	file := config.File{Format: config.Format, StoreID: config.NewStoreID().String()}
	command := &cobra.Command{
		Use:   "init",
		Short: "Create the cluster file and credentials of a new store",
		Long: `Create DIR/cluster.toml and DIR/credentials/, which holds a certificate
authority (ca.key), an administrator's credentials (admin.pem) and one file for
each node. An existing cluster is never overwritten.

Copy the cluster file and a node's own credentials to each node. Keep ca.key and
admin.pem off the nodes.`,
		Example: `  rootcast init --dir /etc/rootcast --brokers 'compute[0001-4000]' \
    --member kv1=10.0.0.1:7400 --member kv2=10.0.0.2:7400 --member kv3=10.0.0.3:7400`,
		Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			for _, member := range members {
				name, address, hasAddress := strings.Cut(member, "=")
				if !hasAddress {
					return fmt.Errorf("--member %q: expected NAME=HOST:PORT", member)
				}
				file.Members = append(file.Members, config.Member{Name: name, Address: address})
			}
			relays, err := parseHostLists("--dedicated-relays", relayLists)
			if err != nil {
				return err
			}
			for index := range relays {
				relays[index].IsDedicated = true
			}
			brokers, err := readBrokerRanges(hostLists, hostFile)
			if err != nil {
				return err
			}
			file.Brokers = slices.Concat(relays, brokers)
			if command.Flags().Changed("fanout") {
				file.Fanout = &fanout
			}
			path := filepath.Join(directory, "cluster.toml")
			cluster, err := config.Initialize(path, &file, config.IssueOptions{})
			if err == nil {
				err = syncDirectories(config.CredentialsDirectory(path), filepath.Dir(path))
			}
			if err != nil {
				return err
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
	flags.StringArrayVar(&hostLists, "brokers", nil, "host names of brokers, as a `LIST` such as compute[01-64],login1 or sim[1-8]=HOST:PORT; repeatable")
	flags.StringVar(&hostFile, "brokers-file", "", "`FILE` of further brokers, with one LIST a line")
	flags.StringArrayVar(&relayLists, "dedicated-relays", nil, "`LIST` of further brokers, on machines without jobs, that relay for all others; repeatable")
	flags.Var(newDecimalFlag(&fanout, 0), "fanout", fanoutUsage)
	flags.StringVar(&file.Quota, "quota", "", "limit on the total `SIZE` of keys and values, such as 16GiB")
	requireFlags(command, "dir", "member")
	command.MarkFlagsOneRequired("brokers", "brokers-file")
	return command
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

// readBrokerRanges returns the brokers of hostLists, and then those of hostFile if it is set.
func readBrokerRanges(hostLists []string, hostFile string) ([]config.BrokerRange, error) {
	ranges, err := parseHostLists("--brokers", hostLists)
	if err != nil || hostFile == "" && len(ranges) > 0 {
		return ranges, err
	}
	input, err := os.Open(hostFile)
	if err != nil {
		return nil, fmt.Errorf("--brokers-file %q: %w", hostFile, err)
	}
	defer input.Close()
	listed, err := config.ReadHostList(input)
	if err != nil {
		return nil, fmt.Errorf("--brokers-file %q: %w", hostFile, err)
	}
	return append(ranges, listed...), nil
}
