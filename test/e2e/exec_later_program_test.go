package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// The SIGTERM of a preemption ends the program "solve". The next one must succeed on all ranks, or be killed on all.
func TestProgramAfterPreemptedOne(t *testing.T) {
	const (
		mpich5, openMPI4, openMPI5 = "ROOTCAST_MPICH5_PREFIX", "ROOTCAST_OPENMPI4_PREFIX", "ROOTCAST_OPENMPI_PREFIX"
		// Rank 0 skips "solve", and rank 1 waits for it in MPI_Init.
		skipped     = `{ [ "$PMI_RANK" != 0 ] || sleep 600; } && "$0" solve; `
		prepare     = `"$0" prepare && `
		exitOfRank1 = `[ "$PMI_RANK" = 0 ] || exit 1; `
		// Rank 0 starts "save" first, or last.
		delayRank0, delayRank1 = `[ "$PMI_RANK" = 1 ] || sleep 1; `, `[ "$PMI_RANK" = 0 ] || sleep 1; `
	)
	installPMIxHelper(t)
	shared := &fixture{testcluster.NewFixture(t, testcluster.Start(t, devcluster.Options{MemberCount: 1, BrokerCount: 2}))}
	for index, test := range []struct {
		name, prefixVariable, script string
		nodeCount, expectedStatus    int
	}{
		{"MPICH 5 running", mpich5, `"$0" solve; `, 2, 0},
		{"MPICH 5 skipped second program", mpich5, prepare + skipped + delayRank1, 1, 0},
		{"MPICH 5 skipped second program, late peer", mpich5, prepare + skipped + delayRank0, 1, 0},
		{"MPICH 5 skipped second program, exited peer", mpich5, prepare + skipped + exitOfRank1, 1, 137},
		{"MPICH 5 skipped first program", mpich5, skipped + delayRank1, 1, 137},
		{"MPICH 5 skipped first program, late peer", mpich5, skipped + delayRank0, 1, 137},
		{"MPICH 5 exited peer", mpich5, `"$0" solve; ` + delayRank1 + exitOfRank1, 1, 137},
		{"MPICH 5 skipped on another node", mpich5, skipped + delayRank0, 2, 137},
		{"Open MPI 4 running", openMPI4, `export PMIX_MCA_gds=hash; "$0" solve; `, 1, 137},
		{"Open MPI 5 running", openMPI5, `"$0" solve; `, 1, 137},
		{"Open MPI 5 skipped", openMPI5, prepare + skipped + delayRank1, 1, 137},
		{"Open MPI 5 skipped, before the report of the lost client", openMPI5, prepare + skipped, 1, 137},
		{"Open MPI 5 exited peer", openMPI5, skipped + exitOfRank1, 1, 137},
		{"Open MPI 5 skipped on another node", openMPI5, skipped + delayRank0 + delayRank0, 2, 137},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, binary := shared.newSubtestFixture(t), compileMPIProgram(t, test.prefixVariable, "testdata/steps.c")
			launchers := f.startLaunchers(test.nodeCount, fmt.Sprintf("later/%d/", index), slices.Concat(
				[]string{"-n", "2", "--ranks-per-node", fmt.Sprint(2 / test.nodeCount), "--grace-period", "1h"}, openMPIEnvironment,
				[]string{"sh", "-c", "trap : TERM; " + test.script + `"$0" save; echo "rank $PMI_RANK: status $?;"`, binary})...)
			if last := launchers[len(launchers)-1]; strings.Contains(test.script, skipped) {
				last.waitForOutput("starting solve")
				time.Sleep(3 * time.Second) // Rank 1 initializes, which nothing shows.
			} else {
				last.waitForOutput("running solve")
			}
			launchers[0].sendSignal(syscall.SIGTERM)
			var output string
			for _, launcher := range launchers {
				launcher.requireExit(2, "terminated signal received")
				output += launcher.getOutput()
			}
			requireContains(t, output, fmt.Sprintf("rank 0: status %d;", test.expectedStatus))
			if !strings.Contains(test.script, exitOfRank1) {
				requireContains(t, output, fmt.Sprintf("rank 1: status %d;", test.expectedStatus))
			}
		})
	}
}

// checkProgramAfterDirectModex also runs two programs that collect their data, which must not be refused.
func checkProgramAfterDirectModex(f *fixture, binary string) {
	const script = `"$0" && "$0" && echo "second program completed"`
	for _, launcher := range f.startOpenMPIJob("collected/1/", "sh", "-c", script, binary) {
		launcher.requireExit(0, "second program completed")
	}
	for _, launcher := range f.startOpenMPIJob("fetched/1/", "OMPI_MCA_pmix_base_async_modex=1", "OMPI_MCA_pmix_base_collect_data=0", "sh", "-c", script, binary) {
		launcher.requireExit(2, "program 2 cannot run after one that used direct modex")
	}
	// The environment, the first fence and the timeout each reveal one variant. "idle" sends nothing, so it cannot fail on a stale address first.
	steps := compileMPIProgram(f.T, "ROOTCAST_OPENMPI_PREFIX", "testdata/steps.c")
	requireNoError(f.T, os.WriteFile(steps+".conf", []byte("pmix_base_async_modex=1\npmix_base_collect_data=0\n"), 0o600))
	for index, test := range []struct{ timeout, variables string }{
		{"1h", "OMPI_MCA_pmix_base_async_modex=1 OMPI_MCA_async_mpi_init=1"},
		{"1h", `OMPI_MCA_mca_base_param_files="$0.conf"`},
		{"10s", `OMPI_MCA_mca_base_param_files="$0.conf" OMPI_MCA_async_mpi_init=1`},
	} {
		script := `"$0" prepare && ` + test.variables + ` "$0" idle`
		for _, launcher := range f.startLaunchers(2, fmt.Sprintf("stale/%d/", index), slices.Concat(
			[]string{"-n", "4", "--ranks-per-node", "2", "--timeout", test.timeout}, openMPIEnvironment, []string{"sh", "-c", script, steps})...) {
			launcher.requireExit(2, "running prepare", "program 2 uses direct modex")
		}
	}
}
