package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/node/config"
)

// treePosition is a broker in the output of the topology command.
type treePosition struct {
	Name        string `json:"name"`
	Address     string `json:"address"`
	Group       string `json:"group,omitempty"`
	Depth       int    `json:"depth"`
	IsRelay     bool   `json:"is_relay"`
	IsDedicated bool   `json:"is_dedicated,omitempty"`
	ChildCount  int    `json:"child_count"`
	Parent      string `json:"parent"`
	// Fallbacks is set only for JSON and for named brokers, since it takes time in proportion to the relays.
	Fallbacks []string `json:"fallbacks"`
}

type topologyOutput struct {
	Members []string       `json:"members"`
	Brokers []treePosition `json:"brokers"`
}

func newTopologyCommand() *cobra.Command {
	var clusterFile, changedFile string
	var isJSON bool
	command := &cobra.Command{
		Use:   "topology [BROKERS...]",
		Short: "Print the broker tree of a cluster file, or what a changed file would move",
		Long: `Print the preferred parent of every broker, from the cluster file alone. For the
named brokers, it also prints the parents that they fall back on.
"status --brokers" shows the parents that running brokers have now.`,
		Example: `  rootcast topology
  rootcast topology 'compute[0100-0103]'
  rootcast topology --compare cluster.toml.new`,
	}
	addClusterFlag(command, &clusterFile)
	command.Flags().StringVar(&changedFile, "compare", "", "print what changes if `FILE` replaces the cluster file")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object")
	command.RunE = func(command *cobra.Command, hostLists []string) error {
		cluster, err := config.Load(clusterFile)
		if err != nil {
			return err
		}
		if !command.Flags().Changed("compare") {
			return printTopology(command.OutOrStdout(), cluster, hostLists, isJSON)
		} else if len(hostLists) > 0 {
			return newUsageError(command, "--compare takes no brokers")
		}
		changed, err := config.Load(changedFile)
		if err != nil {
			return err
		}
		changes := compareTrees(cluster, changed)
		if isJSON {
			return printJSONLine(command.OutOrStdout(), changes)
		}
		return printColumns(command.OutOrStdout(), formatTreeChanges(changes))
	}
	return command
}

func printTopology(output io.Writer, cluster *config.Cluster, hostLists []string, isJSON bool) error {
	names, err := config.ExpandHostList(strings.Join(hostLists, ","))
	if err != nil {
		return err
	}
	topology := topologyOutput{Brokers: []treePosition{}}
	for _, member := range cluster.Members {
		topology.Members = append(topology.Members, member.Name)
	}
	for _, name := range names {
		broker, err := cluster.FindBroker(name)
		if err != nil {
			return err
		}
		topology.Brokers = append(topology.Brokers, describePosition(cluster, broker, true))
	}
	if len(names) == 0 {
		for index := range cluster.Brokers {
			topology.Brokers = append(topology.Brokers, describePosition(cluster, &cluster.Brokers[index], isJSON))
		}
	}
	if isJSON {
		return printJSONLine(output, topology)
	} else if len(names) == 0 {
		_, err := io.WriteString(output, formatTree(topology))
		return err
	}
	var rows strings.Builder
	for _, broker := range topology.Brokers {
		fmt.Fprintf(&rows, "%s\t%d\t%d\t%s\t%s\n", broker.Name, broker.Depth, broker.ChildCount, broker.Parent, cmp.Or(strings.Join(broker.Fallbacks, " "), "-"))
	}
	return printColumns(output, "BROKER\tDEPTH\tCHILDREN\tPARENT\tFALLBACKS\n"+rows.String())
}

func describePosition(cluster *config.Cluster, broker *config.Broker, includesFallbacks bool) treePosition {
	position := treePosition{
		Name: broker.Name, Address: broker.Address, Group: broker.Group, Depth: broker.Depth, IsRelay: broker.IsRelay,
		IsDedicated: broker.IsDedicated, ChildCount: broker.CountChildren(), Parent: cluster.GetPreferredParent(broker), Fallbacks: []string{},
	}
	if includesFallbacks {
		for _, parent := range cluster.ListParents(broker)[1:] {
			position.Fallbacks = append(position.Fallbacks, parent.Name)
		}
	}
	return position
}

// formatTree returns a line for each member and relay, one for the leaves of each, and a summary of each depth.
func formatTree(topology topologyOutput) string {
	childrenByParent, brokersByDepth := map[string][]treePosition{}, map[int][]treePosition{}
	for _, broker := range topology.Brokers {
		childrenByParent[broker.Parent] = append(childrenByParent[broker.Parent], broker)
		brokersByDepth[broker.Depth] = append(brokersByDepth[broker.Depth], broker)
	}
	var text strings.Builder
	var writeSubtree func(name, role, indent string)
	writeSubtree = func(name, role, indent string) {
		fmt.Fprintf(&text, "%s%s (%s, children: %d)\n", indent, name, role, len(childrenByParent[name]))
		var leaves []string
		for _, child := range childrenByParent[name] {
			if child.IsRelay {
				writeSubtree(child.Name, describeRelay(child), indent+"  ")
			} else {
				leaves = append(leaves, child.Name)
			}
		}
		if len(leaves) > 0 {
			fmt.Fprintf(&text, "%s  %s\n", indent, formatHostList(leaves))
		}
	}
	for _, member := range topology.Members {
		writeSubtree(member, "member", "")
	}
	text.WriteString("\n")
	for _, depth := range slices.Sorted(maps.Keys(brokersByDepth)) {
		relayCount, maxChildCount := 0, 0
		for _, broker := range brokersByDepth[depth] {
			if broker.IsRelay {
				relayCount, maxChildCount = relayCount+1, max(maxChildCount, broker.ChildCount)
			}
		}
		fmt.Fprintf(&text, "depth %d: brokers: %d, relays: %d, most children: %d\n", depth, len(brokersByDepth[depth]), relayCount, maxChildCount)
	}
	return text.String()
}

func describeRelay(relay treePosition) string {
	role := "relay"
	if relay.IsDedicated {
		role = "dedicated relay"
	}
	if relay.Group != "" {
		role += " of " + quoteIfNeeded(relay.Group)
	}
	return role
}

func formatHostList(names []string) string { return strings.Join(config.FoldNames(names), ",") }
