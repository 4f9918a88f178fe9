package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/gateway/resp"
	"holloway.example/rootcast/internal/node"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

const (
	defaultClusterFile = "/etc/rootcast/cluster.toml"
	defaultSocketPath  = "/run/rootcast/broker.sock"
)

func newMemberCommand() *cobra.Command {
	return newParentCommand("member", "Run and manage members of the commit group",
		newMemberBootstrapCommand(), newMemberRunCommand(),
		newMemberAddCommand(), newMemberReplaceCommand(), newMemberRemoveCommand(), newTransferLeaderCommand(), newForceRecoverCommand())
}

func newMemberBootstrapCommand() *cobra.Command {
	var options node.MemberOptions
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Create a member's data directory for a new store",
		Long: `Create the initial state of a member of a new store. Run it once on each member,
before the first "member run". The store starts once every member runs.

A member whose peers already have a history discards this state, and recovers
from them as it does with an empty data directory.`,
		Example: "  rootcast member bootstrap --name kv1 --data-dir /var/lib/rootcast",
		Args:    requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			if err := node.BootstrapMember(options); err != nil {
				return err
			}
			return printSuccessMessage(command, "Bootstrapped member %s in %s.", options.Name, options.DataDirectory)
		},
	}
	addMemberFlags(command, &options)
	return command
}

func newMemberRunCommand() *cobra.Command {
	var options node.MemberOptions
	command := &cobra.Command{
		Use:   "run",
		Short: "Run a member of the commit group",
		Long: `Run a member in the foreground. It never creates a store: see "member bootstrap".
With an empty, corrupt or outdated data directory, it recovers from its peers.
On SIGINT or SIGTERM it hands over leadership and exits. On SIGHUP it reloads the
cluster file and its credentials.`,
		Example: "  rootcast member run --name kv1 --data-dir /var/lib/rootcast",
		Args:    requireArguments(0, 0),
	}
	addMemberFlags(command, &options)
	command.Flags().Var(newDecimalFlag(&options.CheckpointBytes, 0), "checkpoint-bytes",
		"least log size in `BYTES` that triggers a checkpoint (for tests)")
	command.Flags().DurationVar(&options.SpareDelay, "spare-delay", node.DefaultSpareDelay, "`TIME` for which a voter must fail before this member, as the leader, promotes a spare")
	memoryLimit := command.Flags().String("memory-limit", "",
		"`SIZE` of the memory that the member may use, such as 48GiB (default its rlimit, or its share of its cgroup or of the RAM)")
	configureNodeCommand(command, &options.Options, func(ctx context.Context) (err error) {
		if command.Flags().Changed("memory-limit") {
			if options.MemoryLimitBytes, err = config.ParseQuota(*memoryLimit); err != nil || options.MemoryLimitBytes < node.MinMemoryLimitBytes {
				return fmt.Errorf("--memory-limit is %q: expected a size of at least %d MiB, such as 48GiB", *memoryLimit, node.MinMemoryLimitBytes>>20)
			}
		}
		if options.SpareDelay < time.Second {
			return fmt.Errorf("--spare-delay is %s: expected at least 1s", options.SpareDelay)
		}
		if options.CheckpointBytes < 0 {
			return fmt.Errorf("--checkpoint-bytes is %d: expected a positive size", options.CheckpointBytes)
		}
		return node.RunMember(ctx, options)
	})
	return command
}

func newBrokerCommand() *cobra.Command {
	var options node.BrokerOptions
	command := &cobra.Command{
		Use:   "broker",
		Short: "Run a broker",
		Long: `Run a broker in the foreground. It serves local processes on a Unix socket and,
if the cluster file makes it a relay, other brokers over TCP. It saves only the members
and the denied certificates that it learns from the store.
On SIGHUP it reloads the cluster file and its credentials.`,
		Example: `  rootcast broker
  rootcast broker --name compute0001 --socket /tmp/broker.sock --link-delay 200ms+50ms`,
		Args: requireArguments(0, 0),
	}
	addIdentityFlags(command, &options.Options)
	command.Flags().StringVar(&options.SocketPath, "socket", defaultSocketPath, "`PATH` of the Unix socket for local clients")
	command.Flags().StringVar(&options.StateDirectory, "state-dir", "", "`DIR` for the members and denials that the broker learns (default the directory of --socket)")
	command.Flags().StringVar(&options.Gateway.SocketPath, "resp-socket", "", "`PATH` of the Unix socket for Redis clients (default: --socket, ending in .resp.sock)")
	command.Flags().DurationVar(&options.Gateway.Timeout, "resp-timeout", resp.DefaultTimeout, "`TIME` for which a Redis command waits and retries")
	addDelayFlags(command, &options.Broker.AnnounceDelay, &options.Broker.LinkDelay)
	addTuningFlags(command, &options.Broker)
	command.Flags().Var(newDecimalFlag(&options.LoopCount, 0), "loops", "`COUNT` of a relay's event loops, each with its own caches (default 1, or one for every 128 children of a dedicated relay)")
	configureNodeCommand(command, &options.Options, func(ctx context.Context) error { return node.RunBroker(ctx, options) })
	return command
}

func addTuningFlags(command *cobra.Command, config *broker.Config) {
	flags := command.Flags()
	config.Server.ReadPath = server.ReadPathEntries
	flags.Var(&config.Server.ReadPath, "read-path", "`PATH` of point reads: entries (a cache), tree (verified by hash) or audit (both, compared)")
	flags.Var(sizeFlag{&config.CacheBytes}, "cache-bytes", "`SIZE` of the caches, such as 64MiB (default up to 76 MiB, as other uses of memory allow, or 256 MiB for a relay)")
	flags.BoolVar(&config.FilterAnnouncements, "filter-announcements", true, "below a relay, receive the fingerprints only of keys that this broker has read")
}

func addClusterFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "cluster", defaultClusterFile, "cluster `FILE`")
}

func addIdentityFlags(command *cobra.Command, options *node.Options) {
	addClusterFlag(command, &options.ClusterFile)
	command.Flags().StringVar(&options.CredentialsFile, "credentials", "", "credentials `FILE` (default credentials/NAME.pem beside the cluster file)")
	command.Flags().StringVar(&options.Name, "name", findDefaultNodeName(), "this node's `NAME` in the cluster file; $ROOTCAST_NAME or else the short host name sets the default")
}

func findDefaultNodeName() string {
	hostName, _ := os.Hostname() // An empty name fails the lookup in the cluster file.
	shortName, _, _ := strings.Cut(hostName, ".")
	return cmp.Or(os.Getenv("ROOTCAST_NAME"), shortName)
}

func addMemberFlags(command *cobra.Command, options *node.MemberOptions) {
	addIdentityFlags(command, &options.Options)
	flags := command.Flags()
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`DIR` for the log and checkpoints")
	flags.StringVar(&options.WitnessDirectory, "witness-dir", "",
		"memory-backed `DIR` that proves the data was not rolled back (default /dev/shm/rootcast-STORE-NAME)")
	requireFlags(command, "data-dir")
}

func addDelayFlags(command *cobra.Command, announceDelay, linkDelay *transport.Delay) {
	command.Flags().Var(announceDelay, "announce-delay", "`DELAY` of unsolicited announcements at each hop, such as 50ms, or 50ms+10ms with jitter")
	command.Flags().Var(linkDelay, "link-delay", "`DELAY` of all that a broker receives from its parent, in the same syntax")
}

// configureNodeCommand adds the flags of a running node, and makes command call run until a stop signal.
func configureNodeCommand(command *cobra.Command, options *node.Options, run func(context.Context) error) {
	var logLevel slog.Level
	flags := command.Flags()
	flags.StringVar(&options.ListenAddress, "listen-address", "", "`HOST:PORT` to bind, if not the one in the cluster file")
	flags.StringToStringVar(&options.PeerAddresses, "peer-address", nil, "dial a node at another address, as `NAME=HOST:PORT`; repeatable")
	flags.StringVar(&options.MetricsAddress, "metrics-address", "", fmt.Sprintf(
		"`HOST:PORT` on which to serve metrics and health without authentication, or %q (default %s for a broker and %s for a member, if free)",
		node.MetricsOff, node.DefaultBrokerMetricsAddress, node.DefaultMemberMetricsAddress))
	flags.StringVar(&options.PprofAddress, "pprof-address", "", "`HOST:PORT` on which to serve Go profiles, without authentication")
	flags.DurationVar(&options.AnnounceInterval, "announce-interval", 0, "least `TIME` between unsolicited announcements to child brokers (default 100ms)")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "least `LEVEL` to log: debug, info, warn or error")
	flags.BoolVar(&options.ShouldOnlyCheck, "check", false, "validate the cluster file and credentials, and exit")
	logFormat := flags.String("log-format", "text", "`FORMAT` of the log: text or json")
	command.RunE = func(command *cobra.Command, _ []string) error {
		handler, err := newLogHandler(command.ErrOrStderr(), *logFormat, logLevel)
		if err != nil {
			return err
		}
		slog.SetDefault(slog.New(handler).With("node", options.Name))
		ctx, stop := notifyOnStopSignal(command.Context())
		defer stop()
		// SIGHUP stays caught, so that one during startup or shutdown does not terminate the process.
		reloadRequests := make(chan os.Signal, 1)
		signal.Notify(reloadRequests, syscall.SIGHUP)
		options.ReloadRequests = reloadRequests
		return run(ctx)
	}
}

// notifyOnStopSignal returns a context that SIGINT or SIGTERM cancels. A second signal terminates the process.
func notifyOnStopSignal(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(parent, syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}
