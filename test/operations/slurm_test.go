package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// Slurm's nodes have the names of the brokers.
var slurmFiles = map[string]string{
	"slurm.conf": `ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmctldPort=@PORT0@
NodeName=compute1 NodeHostname=localhost NodeAddr=127.0.0.1 Port=@PORT1@
NodeName=compute2 NodeHostname=localhost NodeAddr=127.0.0.1 Port=@PORT2@
PartitionName=all Nodes=ALL Default=YES
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
AuthInfo=socket=@DIRECTORY@/munge.sock,cred_expire=5
StateSaveLocation=@DIRECTORY@/state
SlurmdSpoolDir=@DIRECTORY@/spool-%n
SlurmctldPidFile=@DIRECTORY@/slurmctld.pid
SlurmdPidFile=@DIRECTORY@/slurmd-%n.pid
ProctrackType=proctrack/pgid
SchedulerParameters=sched_interval=1,batch_sched_delay=0
MailProg=/bin/true
ReturnToService=2
PrologSlurmctld=@DIRECTORY@/prolog
EpilogSlurmctld=@DIRECTORY@/epilog
TaskProlog=@DIRECTORY@/task-prolog
`,
	"rootcast.env": `PATH=@DIRECTORY@:$PATH
ROOTCAST_CLUSTER_FILE=@DIRECTORY@/cluster.toml
ROOTCAST_BROKER_SOCKET=@DIRECTORY@/${SLURMD_NODENAME:-}.sock
`,
	"job.sh": `#!/bin/sh
set -eu
echo "$ROOTCAST_JOB_PREFIX starts with $(rootcast list "$ROOTCAST_JOB_PREFIX" | wc -l) keys"
rootcast put "${ROOTCAST_JOB_PREFIX}leftover" '' --lease "$(rootcast lease grant --ttl 1h)"
rootcast put job/other/key '' || true
srun --ntasks-per-node 1 sh -c 'exec rootcast exec -n 4 --ranks-per-node 2 --node-index "$SLURM_NODEID" \
  --prefix "${ROOTCAST_JOB_PREFIX}step/$SLURM_STEP_ID/" -- sh rank.sh'
if [ "${SLURM_RESTART_COUNT:-0}" = 0 ]; then scontrol requeue "$SLURM_JOB_ID" && sleep 60; fi
`,
	"rank.sh": `rootcast barrier "${ROOTCAST_JOB_PREFIX}ready" --rank "$PMI_RANK" --size "$PMI_SIZE" &&
echo "rank $PMI_RANK of $ROOTCAST_JOB_PREFIX on $SLURMD_NODENAME"
`,
}

// startDaemon runs argv in the foreground until the test ends.
func (d *deployment) startDaemon(argv ...string) {
	var output strings.Builder
	command := exec.CommandContext(d.T.Context(), argv[0], argv[1:]...)
	command.Stdout, command.Stderr, command.WaitDelay = &output, &output, 10*time.Second
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	requireNoError(d.T, command.Start())
	d.T.Cleanup(func() {
		if err := command.Wait(); d.T.Failed() {
			d.T.Logf("%q: %v\n%s", argv, err, &output)
		}
	})
}

func TestSlurmRunsPrologAndEpilog(t *testing.T) {
	requireRoot(t)
	if output, status := testcluster.TryCommand(t, "unshare", "--uts", "which", "slurmctld", "slurmd", "sbatch", "munged"); status != 0 {
		t.Skipf("this test needs a UTS namespace, and Debian's slurmctld, slurmd and slurm-client: %s", output)
	}
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 2, fanout: 1})
	jobs := d.issueScheduler()
	_, binary := newUserRunner(d, testcluster.BuildBinary(t))
	reservePort := func() string { return strings.TrimPrefix(d.reserveAddress(), "127.0.0.1:") }
	replacer := strings.NewReplacer("@DIRECTORY@", d.Directory, "@PORT0@", reservePort(), "@PORT1@", reservePort(), "@PORT2@", reservePort())
	for name, contents := range slurmFiles {
		requireNoError(t, os.WriteFile(filepath.Join(d.Directory, name), []byte(replacer.Replace(contents)), 0o644))
	}
	runShell(t, d.Directory, `cp "$1"/deploy/slurm/* .; ln -s "$2" rootcast; rm credentials/admin.pem
		mungekey --keyfile munge.key; install -m 666 /dev/null job.out`, findRepository(t), binary)
	// Slurm binds the address of the host name, so each of its processes gets the name localhost.
	buildArgv := func(line string) []string {
		return append([]string{
			"env", "--chdir", d.Directory, "SLURM_CONF=" + d.Directory + "/slurm.conf", "PATH=" + d.Directory + ":" + os.Getenv("PATH"), devcluster.RaceOptions,
			"unshare", "--uts", "sh", "-ec", `hostname localhost; exec "$@"`, "sh",
		}, strings.Fields(replacer.Replace(line))...)
	}
	d.startDaemon(buildArgv("munged --foreground --socket @DIRECTORY@/munge.sock --key-file munge.key --pid-file munge.pid --seed-file munge.seed")...)
	waitUntil(d.Ctx, t, func() error { return syscall.Access(d.Directory+"/munge.sock", 0) })
	for _, line := range []string{"slurmctld -D", "slurmd -D -N compute1", "slurmd -D -N compute2"} {
		d.startDaemon(buildArgv(line)...)
	}
	testcluster.RunCommand(t, 0, buildArgv("runuser -u daemon -- sbatch --requeue --nodes 2 --open-mode append --output job.out job.sh")...)
	waitUntil(d.Ctx, t, func() error {
		if queue := testcluster.RunCommand(t, 0, buildArgv("squeue --noheader")...); queue != "" {
			return fmt.Errorf("the job has not ended: %s", queue)
		}
		return nil
	})
	output := d.readFile(d.Directory + "/job.out")
	requireContains(t, output, "rank 1 of job/1/0/ on compute1", "rank 3 of job/1/0/ on compute2", "permission denied",
		"job/1/1/ starts with 0 keys", "rank 3 of job/1/1/ on compute2")
	d.waitForNoJobs(jobs)
}
