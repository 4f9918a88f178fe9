package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// openMPIEnvironment selects shared memory within a launcher and loopback TCP between launchers, and makes idle ranks yield the CPU.
var openMPIEnvironment = []string{
	"env", "OMPI_MCA_pml=ob1", "OMPI_MCA_osc=sm", "OMPI_MCA_btl=self,vader,tcp", "OMPI_MCA_btl_tcp_if_include=lo", "OMPI_MCA_mpi_yield_when_idle=1",
}

// installPMIxHelper changes PATH, so the test cannot be parallel.
func installPMIxHelper(t *testing.T) {
	requirePackage(t, "libpmix-dev", "pkg-config", "--exists", "pmix")
	prefix := t.TempDir()
	runCommand(t, 0, "make", "-C", "../../cmd/rootcast-pmix", "install", "PREFIX="+prefix, "BUILD_DIRECTORY="+t.TempDir())
	t.Setenv("PATH", prefix+"/bin:"+os.Getenv("PATH"))
}

func TestExecWithPMIx(t *testing.T) {
	installPMIxHelper(t)
	shared := &fixture{testcluster.NewFixture(t, testcluster.Start(t, devcluster.Options{MemberCount: 1, BrokerCount: 3}))}
	const openMPI4, openMPI5 = "ROOTCAST_OPENMPI4_PREFIX", "ROOTCAST_OPENMPI_PREFIX"
	for _, test := range []struct {
		name, prefixVariable string
		check                func(f *fixture, binary string)
	}{
		{"Open MPI 4 communication", openMPI4, checkOpenMPICommunication},
		{"Open MPI 5 communication", openMPI5, checkOpenMPICommunication},
		{"Open MPI 4 rank failures", openMPI4, checkOpenMPIRankFailures},
		{"Open MPI 5 rank failures", openMPI5, checkOpenMPIRankFailures},
		{"Open MPI 4 without helper", openMPI4, checkOpenMPIWithoutHelper},
		{"Open MPI 5 without helper", openMPI5, checkOpenMPIWithoutHelper},
		{"Open MPI 4 host names", openMPI4, checkOpenMPIHostNames},
		{"Open MPI 5 host names", openMPI5, checkOpenMPIHostNames},
		{"direct modex", openMPI5, checkDirectModex},
		{"program after direct modex", openMPI5, checkProgramAfterDirectModex},
		{"skipped program", openMPI5, checkSkippedProgram},
		{"retry after a crash", openMPI5, checkRetryAfterCrash},
		{"preemption", openMPI5, checkOpenMPIPreemption},
		{"killed launcher", openMPI5, checkPMIxCleanup},
		{"other user", openMPI5, checkPMIxRefusesOtherUser},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.check(shared.newSubtestFixture(t), compileMPIProgram(t, test.prefixVariable, "testdata/communicate.c"))
		})
	}
	t.Run("MPICH 5", func(t *testing.T) { checkMPICH5Exits(shared.newSubtestFixture(t)) })
	t.Run("launcher killed during start-up", func(t *testing.T) { checkPMIxCleanupDuringStartup(shared.newSubtestFixture(t)) })
	t.Run("helper failures", func(t *testing.T) { checkHelperFailures(shared.newSubtestFixture(t)) })
}

// startOpenMPIJob starts 5 ranks on 3 launchers.
func (f *fixture) startOpenMPIJob(prefix string, argv ...string) []*program {
	return f.startLaunchers(3, prefix, slices.Concat([]string{"-n", "5", "--ranks-per-node", "2"}, openMPIEnvironment, argv)...)
}

func requireOpenMPIResults(launchers []*program, expectedStatus int) {
	for rank := range 5 {
		launchers[rank/2].requireExit(expectedStatus,
			fmt.Sprintf("rank=%d size=5 first_rank=%d\n", rank, rank/2*2), fmt.Sprintf("rank %d finalized", rank))
	}
}

func checkOpenMPICommunication(f *fixture, binary string) {
	requireOpenMPIResults(f.startOpenMPIJob("communication/1/", binary), 0)
	// The helper shares the machine's topology with this many ranks.
	f.startLaunchers(1, "communication/2/", slices.Concat([]string{"-n", "8", "--ranks-per-node", "8"}, openMPIEnvironment, []string{binary})...)[0].
		requireExit(0, "rank=7 size=8 first_rank=0\n", "rank 7 finalized")
	f.requireNoKeys("communication/")
}

// checkOpenMPIHostNames uses a host name whose number overflows an int, the generated name of another node, and a long name.
func checkOpenMPIHostNames(f *fixture, binary string) {
	if output, status := testcluster.TryCommand(f.T, "unshare", "--uts", "true"); status != 0 {
		f.T.Skipf("UTS namespaces are unavailable: %s", output)
	}
	for _, hostName := range []string{"ip010020030040", "rootcast-node-1", strings.Repeat("n", 60) + "12"} {
		launchers := make([]*program, 3)
		for index := range launchers {
			script := fmt.Sprintf(`hostname %[1]s && exec rootcast exec --prefix %[1]s/1/ --node-index %d -n 5 --ranks-per-node 2 "$@"`, hostName, index)
			launchers[index] = f.startProgram(1, slices.Concat([]string{"unshare", "--uts", "sh", "-c", script, "sh"}, openMPIEnvironment, []string{binary})...)
		}
		requireOpenMPIResults(launchers, 0)
	}
}

// checkDirectModex has one rank a node, so that every address comes from the store.
func checkDirectModex(f *fixture, binary string) {
	launchers := f.startLaunchers(3, "direct/1/", slices.Concat([]string{"-n", "3", "--ranks-per-node", "1"}, openMPIEnvironment,
		[]string{"OMPI_MCA_pmix_base_async_modex=1", "OMPI_MCA_pmix_base_collect_data=0", "sh", "-c", `"$0" && cat`, binary})...)
	launchers[0].waitForOutput("rank 0 finalized")
	if len(f.ListEntries(f.openSession(1), "direct/1/pmi/rank/")) == 0 {
		f.T.Error("no rank's data was published on request")
	}
	for rank, launcher := range launchers {
		launcher.requireExit(0, fmt.Sprintf("rank=%d size=3", rank))
	}
	f.requireNoKeys("direct/")
}

func checkOpenMPIRankFailures(f *fixture, binary string) {
	for index, test := range []struct {
		script string
		status int
		// Every launcher prints reason, and that of rank 4 also prints Open MPI's message.
		reason, message string
	}{
		{`exec "$0" abort`, 7, `rank 4 aborted with exit code "7"`, "MPI_ABORT was invoked on rank 4"},
		{`exec "$0" kill`, 137, "rank 4 ended with signal: killed", ""},
		{`exec "$0" exit`, 2, "rank 4 exited without finalizing PMIx", ""},
		{`[ "$PMI_RANK" = 1 ] || exec "$0"`, 2, "rank 1 exited without initializing PMIx", ""},
	} {
		launchers := f.startOpenMPIJob(fmt.Sprintf("failure/%d/", index), "sh", "-c", test.script, binary)
		for _, launcher := range launchers {
			launcher.requireExit(test.status, test.reason)
		}
		requireContains(f.T, launchers[2].getOutput(), test.message)
		f.requireNoKeys("failure/")
	}
}

func checkSkippedProgram(f *fixture, binary string) {
	f.startProgram(1, slices.Concat([]string{"rootcast", "exec", "-n", "2"}, openMPIEnvironment,
		[]string{"sh", "-c", `"$0" && { [ "$PMI_RANK" = 1 ] || "$0"; }`, binary})...).requireExit(2, "rank 1 exited without initializing PMIx for program 2")
}

func checkRetryAfterCrash(f *fixture, binary string) {
	for _, launcher := range f.startOpenMPIJob("retry/1/", "sh", "-c", `"$0" kill || "$0"`, binary) {
		launcher.requireExit(2, "exited without finalizing PMIx, so the next program of rank 4 cannot run")
	}
	// A script that starts no other program keeps its own status. OpenPMIx reports the lost connection after 1 s.
	f.startProgram(1, slices.Concat([]string{"rootcast", "exec", "-n", "1"}, openMPIEnvironment,
		[]string{"sh", "-c", `"$0" kill; sleep 2; exit 7`, binary})...).requireExit(7)
}

// checkOpenMPIPreemption has the programs communicate and finalize after SIGTERM.
func checkOpenMPIPreemption(f *fixture, binary string) {
	launchers := f.startOpenMPIJob("preempted/1/", binary, "checkpoint")
	launchers[0].waitForOutput("rank=0")
	launchers[0].sendSignal(syscall.SIGTERM)
	requireOpenMPIResults(launchers, 2)
}

func checkPMIxCleanup(f *fixture, binary string) {
	launcher := f.startProgram(1, slices.Concat([]string{"rootcast", "exec", "-n", "2"}, openMPIEnvironment,
		[]string{"sh", "-c", `echo "directory=$PMIX_SERVER_TMPDIR"; exec "$0" checkpoint`, binary})...)
	launcher.waitForOutput("rank=0")
	directory := regexp.MustCompile(`directory=(\S+)`).FindStringSubmatch(launcher.getOutput())[1]
	if segments, _ := filepath.Glob(directory + "/*_segment.*"); len(segments) != 2 {
		f.T.Errorf("%s has the shared memory segments %q, expected 2", directory, segments)
	}
	launcher.sendSignal(syscall.SIGKILL)
	waitUntil(f.Ctx, f.T, func() error { return checkRemoved(directory) })
}

func checkRemoved(path string) error {
	if _, err := os.Stat(path); !os.IsNotExist(err) {
		return fmt.Errorf("%s has not been removed", path)
	}
	return nil
}

func checkOpenMPIWithoutHelper(f *fixture, binary string) {
	// Open MPI 4 sometimes loses a rank's message on its way to its own daemon, and prints this instead.
	const lostMessageError, maxAttemptCount = "Data unpack had inadequate space in file util/show_help.c", 5
	output := lostMessageError
	for attempt := 0; attempt < maxAttemptCount && strings.Contains(output, lostMessageError); attempt++ {
		launcher := f.startProgram(1, slices.Concat([]string{"rootcast", "exec", "-n", "2", "--pmix-helper="}, openMPIEnvironment, []string{binary})...)
		status := launcher.waitForExit()
		if output = launcher.getOutput(); status == 0 || strings.Contains(output, "size=1") {
			f.T.Fatalf("the ranks ran as separate jobs:\n%s", output)
		}
	}
	requireContains(f.T, output, "install_rootcast-pmix")
}

func checkHelperFailures(f *fixture) {
	startJob := func(helper, script string) *program {
		return f.startProgram(1, "rootcast", "exec", "-n", "2", "--pmix-helper", helper, "sh", "-c", script)
	}
	startJob("/absent", "true").requireExit(2, "--pmix-helper", "/absent")
	startJob("false", pmiShell+"init; pmi cmd=barrier_in; pmi cmd=finalize; echo $OMPI_MCA_bml").
		requireExit(0, "PMIx is not served", "cmd=barrier_out rc=0", "install_rootcast-pmix")

	launcher := startJob(f.writeHelperWrapper(), "echo started; sleep 600")
	launcher.waitForOutput("started")
	var pid int
	var directory string
	_, err := fmt.Sscan(launcher.getOutput(), &pid, &directory)
	requireNoError(f.T, err)
	requireNoError(f.T, syscall.Kill(pid, syscall.SIGKILL))
	launcher.requireExit(2, "rootcast-pmix has exited")
	requireNoError(f.T, checkRemoved(directory))
}
