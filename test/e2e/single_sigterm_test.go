package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
)

// checkpointScript starts a step at its first SIGTERM. Its worker has its own session, and must get SIGTERM too.
const checkpointScript = `use POSIX; $| = 1;
	open(my $worker, "-|", "setsid", "sh", "-c", "echo; exec sleep 600"); <$worker>;
	$SIG{TERM} = sub { $count++ };
	# The supervisor creates its process group once it has finished its start-up.
	sub has_ready_parent { open(my $stat, "/proc/" . getppid . "/stat"); $ARGV[0] !~ /run$/ or (split " ", <$stat>)[4] == getppid }
	select(undef, undef, undef, 0.01) until has_ready_parent;
	print "started\n";
	select(undef, undef, undef, 0.01) until $count;
	my $step_status = system "sleep", "1";
	close $worker;
	print "signals=$count step=$step_status worker=$?;\n"`

func TestProgramGetsOneSIGTERM(t *testing.T) {
	const leaseRun, execCommand = " rootcast lease run", " rootcast exec -n 1 --pmix-helper= --prefix PREFIX"
	subtests := map[string]func(*fixture){}
	for name, commands := range map[string]string{
		"lease run":              leaseRun,
		"exec in lease run":      leaseRun + execCommand,
		"lease run in exec":      execCommand + leaseRun,
		"lease run in lease run": leaseRun + leaseRun,
		"three levels":           leaseRun + execCommand + leaseRun,
	} {
		argv := strings.Fields(strings.ReplaceAll(commands, "PREFIX", fmt.Sprintf("single/%d/", len(subtests))))
		subtests[name] = func(f *fixture) {
			job := f.startProgram(1, append(argv, "perl", "-e", checkpointScript, commands)...)
			job.waitForOutput("started")
			requireNoError(f.T, job.command.Process.Signal(syscall.SIGTERM))
			job.waitForExit()
			requireContains(f.T, job.getOutput(), "signals=1 step=0 worker=15;")
		}
	}
	// The inner command spares the child that it has inherited, and its program waits for that child's end.
	subtests["inherited child of the inner command"] = func(f *fixture) {
		job := f.startProgram(1, "rootcast", "lease", "run", "sh", "-c", `sleep 600 & exec rootcast lease run sh -c "$0" $!`,
			`trap '' TERM; echo started; while kill -0 $0 2>/dev/null; do sleep 0.01; done; exit 7`)
		job.waitForOutput("started")
		requireNoError(f.T, job.command.Process.Signal(syscall.SIGTERM))
		job.requireExit(7)
	}
	startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1}).runParallelSubtests(subtests)
}
