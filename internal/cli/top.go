package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/usage"
	"holloway.example/rootcast/internal/node"
	"holloway.example/rootcast/internal/node/config"
)

const (
	minTopWindow = 100 * time.Millisecond
	maxTopDepth  = 255
	// defaultTopTimeout keeps the default command within 2 s, also if a broker is silent.
	defaultTopTimeout = 800 * time.Millisecond
)

// metricNames holds the values of --sort, by usage.Metric.
var metricNames = []string{usage.Requests: "requests", usage.Commits: "commits", usage.ReceivedBytes: "received", usage.SentBytes: "sent"}

type topFlags struct {
	clusterFile, credentialsFile, order, prefix, user string
	window, timeout                                   time.Duration
	depth, rowLimit                                   int
	isJSON                                            bool
}

func newTopCommand() *cobra.Command {
	var f topFlags
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest users and prefixes of all brokers",
		Long: `Make every broker measure its clients' requests for --duration, and show the
busiest users and key prefixes, as rates a second. A request counts for the
prefix of its first key. Brokers sample, so the rows are estimates.
The output names the brokers that were not measured. It needs no majority.`,
		Example: `  rootcast top
  rootcast top --sort sent --user alice
  rootcast top --prefix job/42/0/ --depth 1 --json`,
		Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			query, err := f.buildQuery()
			if err != nil {
				return err
			}
			cluster, err := config.Load(f.clusterFile)
			if err != nil {
				return err
			}
			result, err := node.MeasureUsage(command.Context(), cluster, cmp.Or(f.credentialsFile, findDefaultCredentials(f.clusterFile)), *query, f.timeout)
			if err != nil {
				return err
			}
			output := convertUsage(cluster, query, result, f.rowLimit)
			if len(result.MemberErrors) == len(cluster.Members) {
				return kv.Errorf(kv.CodeUnavailable, "no member answered:\n%s", strings.TrimSuffix(formatMemberErrors(output), "\n"))
			} else if f.isJSON {
				return printJSONLine(command.OutOrStdout(), output)
			}
			return printColumns(command.OutOrStdout(), formatUsage(output))
		},
	}
	flags := command.Flags()
	addClusterFlag(command, &f.clusterFile)
	flags.StringVar(&f.credentialsFile, "credentials", "", "the administrator's credentials `FILE` (default credentials/admin.pem beside the cluster file)")
	flags.StringVar(&f.order, "sort", metricNames[usage.Requests], "`METRIC` that selects the busiest: requests, commits, or the bytes that brokers received or sent")
	flags.StringVar(&f.prefix, "prefix", "", "count only the requests under `PREFIX`")
	flags.StringVar(&f.user, "user", "", "count only the requests of `USER`, a name or an ID")
	flags.Var(newDecimalFlag(&f.depth, 2), "depth", "components of a listed prefix, after --prefix")
	flags.Var(newDecimalFlag(&f.rowLimit, 10), "limit", "most users, and most prefixes, to list")
	flags.DurationVar(&f.window, "duration", time.Second, "`TIME` for which to measure")
	flags.DurationVar(&f.timeout, "timeout", defaultTopTimeout, "further `TIME` to wait for the brokers' answers")
	flags.BoolVar(&f.isJSON, "json", false, "print one JSON object")
	return command
}

func (f *topFlags) buildQuery() (query *usage.Query, err error) {
	order := slices.Index(metricNames, f.order)
	switch {
	case order < 0:
		return nil, fmt.Errorf("--sort is %q: expected one of %s", f.order, strings.Join(metricNames, ", "))
	case f.window < minTopWindow || f.window > usage.MaxWindow:
		return nil, fmt.Errorf("--duration is %s: expected %s to %s", f.window, minTopWindow, usage.MaxWindow)
	case f.depth < 0 || f.depth > maxTopDepth:
		return nil, fmt.Errorf("--depth is %d: expected 0 to %d", f.depth, maxTopDepth)
	case f.rowLimit < 1 || f.rowLimit > usage.MaxRowCount:
		return nil, fmt.Errorf("--limit is %d: expected 1 to %d", f.rowLimit, usage.MaxRowCount)
	}
	query = &usage.Query{Window: f.window, Prefix: f.prefix, Depth: uint8(f.depth), Order: usage.Metric(order), User: usage.SeveralUsers}
	if f.user != "" {
		query.User, err = resolveUser(f.user)
	}
	return query, cmp.Or(err, validateTimeout(f.timeout), kv.CheckLimit("size of --prefix in bytes", len(f.prefix), usage.MaxNameBytes))
}
