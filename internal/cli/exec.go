package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/gateway/pmi"
)

const (
	// defaultLauncherTTL is longer than a lease's usual TTL, because its expiry ends the whole job.
	defaultLauncherTTL     = 30 * time.Second
	defaultFinalizeTimeout = 30 * time.Second
)

// layoutFlags are strings, because the integer flags would read a zero-padded number as octal.
type layoutFlags struct{ size, nodeIndex, ranksPerNode string }

func newExecCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "exec -n SIZE [--prefix P --node-index I --ranks-per-node LIST] -- PROGRAM [ARGUMENT ...]",
		Short: "Start the ranks of an MPI job on this node, and serve them PMI-1 and PMIx",
		Long: `Start this node's ranks of a job, and serve PMI-1 to them through the store. Run one
launcher on each node, with the same flags except for --node-index. With only -n,
all ranks run on this node.

Every launcher exits once all ranks of the job have. An abort, a failed rank, a dead
launcher or a start-up --timeout ends every launcher with a nonzero status.

SIGUSR1 and SIGUSR2 go to this node's ranks. SIGTERM goes to the ranks of all nodes,
which then have --grace-period to write a checkpoint.

Open MPI needs PMIx, which is also served if rootcast-pmix is installed.`,
		Example: `  rootcast exec -n 4 -- ./allreduce
  rootcast exec -n 64 --prefix job/42/1/ --node-index 3 --ranks-per-node 8 -- ./allreduce`,
		Args:                  requireArguments(1, math.MaxInt),
		DisableFlagsInUseLine: true,
	}
	var options pmi.Options
	var layout layoutFlags
	common, flags := addClientFlags(command, defaultWaitTimeout), command.Flags()
	flags.SetInterspersed(false)
	flags.StringVarP(&layout.size, "size", "n", "", "the `count` of the job's ranks, on all nodes")
	flags.StringVar(&options.Prefix, "prefix", "", "key `prefix` of this attempt of the job, such as job/42/1/")
	flags.StringVar(&layout.nodeIndex, "node-index", "0", "this node's `index`, from 0")
	flags.StringVar(&layout.ranksPerNode, "ranks-per-node", "", "`list` of each node's rank count: 8,8,4 or 8(x2),4, or one count for all nodes")
	flags.DurationVar(&options.LeaseTTL, "ttl", defaultLauncherTTL, "`time` after which the job fails if a launcher has died")
	flags.DurationVar(&options.FinalizeTimeout, "finalize-timeout", defaultFinalizeTimeout,
		"`time` that the job has to end after the exit of a rank that may not have called MPI_Finalize")
	flags.StringVar(&options.PMIxHelper, "pmix-helper", "",
		"`path` of rootcast-pmix, or \"\" to serve only PMI-1 (default: search this executable's directory, then PATH)")
	addGracePeriodFlag(command, &options.GracePeriod)
	requireFlags(command, "size")
	command.RunE = func(_ *cobra.Command, argv []string) error {
		if err := layout.resolve(command, &options); err != nil {
			return err
		}
		if !flags.Changed("pmix-helper") {
			options.PMIxHelper = pmi.FindPMIxHelper()
		} else if _, err := exec.LookPath(options.PMIxHelper); err != nil && options.PMIxHelper != "" {
			return fmt.Errorf("--pmix-helper: %w", err)
		}
		options.Argv = argv
		return runLauncher(common, options)
	}
	return command
}

func (f *layoutFlags) resolve(command *cobra.Command, options *pmi.Options) error {
	isSet := command.Flags().Changed
	size, err := parseCountFlag("-n", f.size)
	if err != nil {
		return err
	}
	if isSet("node-index") != isSet("ranks-per-node") || isSet("node-index") && !isSet("prefix") {
		return errors.New("a job on several nodes needs all of --prefix, --node-index and --ranks-per-node")
	}
	if !isSet("ranks-per-node") {
		f.ranksPerNode = strconv.Itoa(size)
	}
	options.NodeIndex, err = parseCountFlag("--node-index", f.nodeIndex)
	if err != nil {
		return err
	}
	options.Layout, err = pmi.ParseLayout(size, f.ranksPerNode)
	return err
}

func hasControllingTerminal() bool {
	terminal, err := os.OpenFile("/dev/tty", os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err == nil {
		_ = terminal.Close()
	}
	return err == nil
}

func runLauncher(flags *clientFlags, options pmi.Options) error {
	command := flags.command
	options.Environment = flags.buildEnvironment()
	options.Stdin, options.Stdout, options.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
	options.Timeout = flags.timeout
	signals, stop := catchJobSignals()
	defer stop()
	options.Signals = signals
	// With a terminal, SIGTSTP is the user's request to stop the launcher.
	if !hasControllingTerminal() {
		notices := make(chan os.Signal, 1)
		signal.Notify(notices, syscall.SIGTSTP)
		defer signal.Stop(notices)
		options.SuspensionNotices = notices
	}
	connecting, finishConnecting := cancelOnStopSignal(command.Context(), signals)
	command.SetContext(connecting)
	err := flags.runInSession(func(ctx context.Context, current *invocation) error {
		if !command.Flags().Changed("prefix") {
			jobPrefix, err := findJobPrefix(ctx, current.client)
			if err != nil {
				return err
			}
			options.Prefix = jobPrefix + "exec/" + rand.Text() + "/"
		}
		if err := finishConnecting(); err != nil {
			return err
		}
		return pmi.Run(command.Context(), current.client, current.session, options)
	})
	return cmp.Or(finishConnecting(), err)
}
