package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// pmiShell defines the shell function "pmi REQUEST", which prints the response.
const pmiShell = `pmi() { printf '%s\n' "$1" >&$PMI_FD; read -r response <&$PMI_FD; printf '%s\n' "$response"; }
init() { pmi 'cmd=init pmi_version=1 pmi_subversion=1'; name=$(pmi cmd=get_my_kvsname); name=${name##*kvsname=}; }
`

// startLaunchers starts the first launcherCount launchers of a job, on the brokers in turn.
func (f *fixture) startLaunchers(launcherCount int, prefix string, arguments ...string) []*program {
	launchers := make([]*program, launcherCount)
	for index := range launchers {
		launchers[index] = f.startProgram(1+index%len(f.Brokers),
			slices.Concat([]string{"rootcast", "exec", "--prefix", prefix, "--node-index", strconv.Itoa(index)}, arguments)...)
	}
	return launchers
}

func TestMPICHAllreduceAcrossLeaderFailure(t *testing.T) {
	requireMPICH(t)
	// It is not parallel, because 64 polling ranks would starve the package's other tests.
	cluster := testcluster.Start(t, devcluster.Options{BrokerCount: 8, Fanout: 3, LinkDelay: "20ms+10ms"})
	f := &fixture{testcluster.NewFixture(t, cluster)}
	binary := filepath.Join(t.TempDir(), "allreduce")
	runCommand(t, 0, "mpicc.mpich", "-o", binary, "../../examples/mpi/allreduce.c")
	leader, session := f.FindLeader(), f.openSession(1)
	// Rank 0 keeps the job's keys until a line on stdin. MPICH polls while it waits, so nice protects the cluster.
	launchers := f.startLaunchers(8, "job/1/1/", "-n", "64", "--ranks-per-node", "8,8,8,8,8,8,8,8", "--",
		"sh", "-c", `nice -n 10 "$0" && { [ "$PMI_RANK" != 0 ] || read -r line; }`, binary)
	// The leader fails at the first commit of the address exchange, while the ranks are in MPI_Init.
	for batch, err := range session.Watch(f.Ctx, client.WatchPrefix("job/1/1/pmi/kvs/")) {
		if err != nil {
			t.Fatalf("%v; launcher 0 printed %q", err, launchers[0].getOutput())
		}
		if len(batch.Entries) > 0 {
			break
		}
	}
	f.KillNodes(leader)
	t.Logf("launcher 0 had printed %q when the leader was killed", launchers[0].getOutput())
	launchers[0].sendLine("")
	for index, launcher := range launchers {
		var lines []string
		for rank := 8 * index; rank < 8*index+8; rank++ {
			lines = append(lines, fmt.Sprintf("rank=%d size=64 node_size=8 sum=2016\n", rank))
		}
		launcher.requireExit(0, lines...)
	}
	f.requireNoKeys("job/")
}

func TestExec(t *testing.T) {
	shared := startFixture(t, devcluster.Options{BrokerCount: 2, AnnounceDelay: "200ms"})
	for name, test := range map[string]func(*fixture){
		"protocol":           checkPMIProtocol,
		"key space names":    checkKeySpaceNames,
		"one commit a node":  checkExchangeCommits,
		"rank failures":      checkRankFailures,
		"launcher failures":  checkLauncherFailures,
		"start-up timeout":   checkStartupTimeout,
		"missed abort":       checkMissedAbort,
		"invalid invocation": checkInvalidExec,
	} {
		t.Run(name, func(t *testing.T) { test(shared.newSubtestFixture(t)) })
	}
}

func TestExecEndsOnAFullStore(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 2, Quota: "1MiB"})
	session := f.openSession(1)
	for _, test := range []struct {
		// Ranks 0 and 1 run these once the store is full.
		firstScript, secondScript string
		status                    int
		reason                    string
	}{
		{"true", "true", 0, ""},
		{"exit 7", "sleep 600", 7, "rank 0 ended with exit status 7"},
		{"true", "init; pmi cmd=barrier_in", 2, "the ranks of another node have exited"},
	} {
		markerPath := filepath.Join(t.TempDir(), "full")
		script := fmt.Sprintf(`%s echo started; until [ -e "$0" ]; do sleep 0.1; done
			if [ "$PMI_RANK" = 0 ]; then %s; else %s; fi`, pmiShell, test.firstScript, test.secondScript)
		launchers := f.startLaunchers(2, fmt.Sprintf("job/%d/", test.status), "-n", "2", "--ranks-per-node", "1", "sh", "-c", script, markerPath)
		launchers[0].waitForOutput("started")
		for byteCount := 1 << 20; byteCount > 0; byteCount /= 2 {
			_, err := session.Commit(f.Ctx, client.Txn{Operations: []client.Operation{client.AppendOperation("other", make([]byte, byteCount))}})
			if err != nil {
				requireError(t, err, client.ErrQuotaExceeded)
			}
		}
		_, err := session.Put(f.Ctx, "k", nil)
		requireError(t, err, client.ErrQuotaExceeded)
		requireNoError(t, os.WriteFile(markerPath, nil, 0o600))
		for _, launcher := range launchers {
			launcher.requireExit(test.status, test.reason)
		}
		f.requireNoKeys("job/")
	}
}

func checkPMIProtocol(f *fixture) {
	longestKey, longestValue := strings.Repeat("k", 63), strings.Repeat("v", 1023)
	exchanges := [][2]string{
		{"cmd=get_maxes", "cmd=maxes rc=0 kvsname_max=64 keylen_max=64 vallen_max=1024"},
		{"cmd=get_universe_size", "cmd=universe_size rc=0 size=1"},
		{"cmd=get kvsname=$name key=PMI_process_mapping", "cmd=get_result rc=0 value=(vector,(0,1,1))"},
		{"cmd=get kvsname=$name key=absent", "cmd=get_result rc=-1 msg=key_not_found"},
		{"cmd=get kvsname=other key=absent", "cmd=get_result rc=-1 msg=unknown_kvsname"},
		{"key=text  kvsname=$name cmd=put value=a b cmd=abort", "cmd=put_result rc=0"},
		{"cmd=put kvsname=$name key=" + longestKey + " value=" + longestValue, "cmd=put_result rc=0"},
		{"cmd=put kvsname=$name key=k" + longestKey + " value=v", "cmd=put_result rc=-1 msg=invalid_key_length"},
		{"cmd=put kvsname=$name key=k value=v" + longestValue, "cmd=put_result rc=-1 msg=invalid_value"},
		{"cmd=barrier_in", "cmd=barrier_out rc=0"},
		{"cmd=get kvsname=$name key=text", "cmd=get_result rc=0 value=a b cmd=abort"},
		{"cmd=get kvsname=$name key=" + longestKey, "cmd=get_result rc=0 value=" + longestValue},
		{"cmd=lookup_name service=s", "cmd=lookup_result rc=-1 msg=not_supported"},
		{"cmd=finalize", "cmd=finalize_ack rc=0"},
	}
	script, expected := pmiShell+"init\n", "cmd=response_to_init rc=0 pmi_version=1 pmi_subversion=1\n"
	for _, exchange := range exchanges {
		script, expected = script+`pmi "`+exchange[0]+"\"\n", expected+exchange[1]+"\n"
	}
	f.startProgram(1, "rootcast", "exec", "-n", "1", "sh", "-c", script).requireExit(0, expected)
	f.requireNoKeys("exec/")
}

func checkExchangeCommits(f *fixture) {
	launchers := f.startLaunchers(2, "exchange/1/", "-n", "5", "--ranks-per-node", "3,2", "--", "sh", "-c", pmiShell+`init
		for round in 1 2; do
			pmi "cmd=put kvsname=$name key=$round.$PMI_RANK value=address$round.$PMI_RANK"
			pmi cmd=barrier_in
			pmi "cmd=get kvsname=$name key=$round.$(((PMI_RANK + 1) % PMI_SIZE))"
		done
		pmi cmd=finalize
		[ "$PMI_RANK" != 0 ] || read -r line`)
	launchers[0].waitForOutput("value=address2.3")
	versions := map[uint64]bool{}
	entries := f.ListEntries(f.openSession(1), "exchange/1/pmi/kvs/")
	for _, entry := range entries {
		versions[entry.ModifiedVersion] = true
	}
	if len(entries) != 10 || len(versions) != 4 {
		f.T.Errorf("%d keys were written in %d commits, expected 10 in 4", len(entries), len(versions))
	}
	launchers[0].sendLine("")
	launchers[0].requireExit(0, "value=address1.3")
	launchers[1].requireExit(0, "value=address1.0", "value=address2.0")
	f.requireNoKeys("exchange/")
}

func checkRankFailures(f *fixture) {
	const waitInBarrier = "init; pmi cmd=barrier_in"
	for index, test := range []struct {
		// Ranks 2 and 3, on the second node, run secondScript.
		firstScript, secondScript string
		status                    int
		reason                    string
	}{
		{waitInBarrier, "init; pmi 'cmd=abort exitcode=7'", 7, `aborted with exit code "7"`},
		{"sleep 600", `[ "$PMI_RANK" = 2 ] || kill -9 $$; sleep 600`, 137, "rank 3 ended with signal: killed"},
		{"true", "exit 5", 5, "exit status 5"},
		{waitInBarrier, "init", 2, "exited without finalizing"},
		{waitInBarrier, "true", 2, "the ranks of another node have exited"},
		{waitInBarrier, "init; pmi mcmd=spawn", 2, "unsupported PMI request"},
	} {
		script := fmt.Sprintf(`%s if [ "$PMI_RANK" -lt 2 ]; then %s; else %s; fi`, pmiShell, test.firstScript, test.secondScript)
		prefix := fmt.Sprintf("failure/%d/", index)
		for _, launcher := range f.startLaunchers(2, prefix, "-n", "4", "--ranks-per-node", "2", "--", "sh", "-c", script) {
			launcher.requireExit(test.status, test.reason)
		}
		f.requireNoKeys(prefix)
	}
}

func checkLauncherFailures(f *fixture) {
	launchers := f.startLaunchers(3, "killed/1/", "-n", "3", "--ranks-per-node", "1", "--ttl", "3s", "--",
		"sh", "-c", `sleep 600 3>&- & echo "pids $$ $! started"; wait`)
	launchers[1].waitForOutput("started")
	duplicate := f.startLaunchers(1, "killed/1/", "-n", "3", "--ranks-per-node", "1", "--", "true")[0]
	duplicate.requireExit(2, "another launcher has node index 0")
	launchers[1].sendSignal(syscall.SIGKILL)
	launchers[0].requireExit(2, "the launcher of node 1 has ended")
	launchers[2].requireExit(2, "the launcher of node 1 has ended")
	rank, child := manifestNode{Name: "the killed launcher's rank"}, manifestNode{Name: "the rank's child"}
	_, err := fmt.Sscanf(launchers[1].getOutput(), "pids %d %d", &rank.PID, &child.PID)
	requireNoError(f.T, err)
	waitForExit(f.T, rank)
	waitForExit(f.T, child)
	f.requireNoKeys("killed/")
}

func checkStartupTimeout(f *fixture) {
	waiting := f.startProgram(2, "rootcast", "exec", "-n", "3", "--prefix", "late/1/", "--node-index", "1", "--ranks-per-node", "1", "true")
	_, err := f.openSession(1).WaitForKey(f.Ctx, "late/1/pmi/node/1")
	requireNoError(f.T, err)
	f.startLaunchers(1, "late/1/", "-n", "3", "--ranks-per-node", "1", "--timeout", refusalTimeout.String(), "true")[0].requireExit(2, "start-up")
	waiting.requireExit(2, "the job failed on node 0: start-up")
	f.requireNoKeys("late/")
}

// checkMissedAbort gives a launcher what it finds if it reaches the start barrier only after another has
// aborted and deleted the job's keys: no abort key, a barrier that stays open, and its own key deleted.
func checkMissedAbort(f *fixture) {
	launcher := f.startLaunchers(1, "missed/1/", "-n", "2", "--ranks-per-node", "1", "--timeout", "1h", "true")[0]
	session := f.openSession(1)
	entry, err := session.WaitForKey(f.Ctx, "missed/1/pmi/node/0")
	requireNoError(f.T, err)
	_, err = session.Delete(f.Ctx, entry.Key)
	requireNoError(f.T, err)
	launcher.requireExit(2, `key "missed/1/pmi/node/0" was deleted`)
	f.requireNoKeys("missed/")
}

func checkInvalidExec(f *fixture) {
	for arguments, expected := range map[string]string{
		"-n 2 --node-index 0 true":  "needs all of --prefix",
		"-n 2 --prefix job/1 true":  `does not end in "/"`,
		"-n 2 /nonexistent/program": "no such file",
	} {
		f.startProgram(1, append([]string{"rootcast", "exec"}, strings.Fields(arguments)...)...).requireExit(2, expected)
	}
}

func TestRanksDoNotInheritSchedulersPMIx(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	f.startProgram(1, "env", "PMIX_SERVER_URI41=scheduler", "rootcast", "exec", "-n", "1", "--pmix-helper=",
		"sh", "-c", `echo "version $MPIR_CVAR_PMI_VERSION, server ${PMIX_SERVER_URI41-none};"`).requireExit(0, "version 1, server none;")
}
