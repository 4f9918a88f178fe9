"""A job whose worker is forked between its parent's SIGTERM and the death of that parent."""

import subprocess

from launcher import Cluster

from .scenario import check_condition, wait_for_exit

# The rank's other child handles the signal, and so may have steps. It exits once the worker has.
RANK_SCRIPT = """use POSIX; $| = 1; pipe(my $reader, my $writer);
unless (fork) { close $writer; $SIG{TERM} = sub {}; print "ready\\n"; <$reader>; exit }
my ($signals, $pending) = (POSIX::SigSet->new(SIGTERM), POSIX::SigSet->new);
sigprocmask(SIG_BLOCK, $signals); print "ready\\n";
select(undef, undef, undef, 0.01) until sigpending($pending) && $pending->ismember(SIGTERM);
$SIG{TERM} = sub { print "worker got SIGTERM\\n"; exit } unless fork;
sigprocmask(SIG_UNBLOCK, $signals); sleep 300"""


def check_late_worker(cluster: Cluster, launcher_wrapper: list[str], rank_wrapper: list[str]) -> None:
    argv = [cluster.executable, "exec", "-n", "1", "--pmix-helper=", "--grace-period=5s", "--", *rank_wrapper]
    launcher = cluster.start_process(
        [*launcher_wrapper, *argv, "perl", "-e", RANK_SCRIPT],
        env=cluster.build_environment(0),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    assert [launcher.stdout.readline() for _ in range(2)] == ["ready\n"] * 2
    launcher.terminate()
    assert wait_for_exit(launcher, 30) is not None
    check_condition(launcher.stdout.read() == "worker got SIGTERM\n", "the worker got no SIGTERM")
