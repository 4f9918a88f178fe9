package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// waitForSupervisorShell waits until the supervisor has its own process group.
const waitForSupervisorShell = `until [ "$(cut -d ' ' -f 5 /proc/$PPID/stat)" = $PPID ]; do sleep 0.01; done; `

// startLockHolder runs descendantsShell under a lease that holds the key named after the test. It returns once the key exists.
func (f *fixture) startLockHolder(brokerNumber int) (holder *program, supervisorPID int, descendants []manifestNode) {
	holder = f.startProgram(brokerNumber, "rootcast", "lease", "run", "--ttl", "5s", "sh", "-c",
		`rootcast put "$0" held --lease "$ROOTCAST_LEASE" >/dev/null || exit; `+descendantsShell+`echo "supervisor $PPID;"; read -r line`, f.T.Name())
	holder.waitForOutput(";")
	supervisorPID, err := strconv.Atoi(regexp.MustCompile(`supervisor (\d+);`).FindStringSubmatch(holder.getOutput())[1])
	requireNoError(f.T, err)
	return holder, supervisorPID, holder.readDescendants()
}

// requireExitBeforeKeyDeletion waits for the deletion of the key of startLockHolder. A zombie counts as ended.
func (f *fixture) requireExitBeforeKeyDeletion(descendants []manifestNode) {
	f.WaitForAbsence(f.openSession(1), f.T.Name())
	for _, descendant := range descendants {
		if status, err := os.ReadFile("/proc/" + strconv.Itoa(descendant.PID) + "/status"); err == nil && !strings.Contains(string(status), "zombie") {
			f.T.Errorf("%s is still running after the deletion of the lease's key", descendant.Name)
		}
	}
}

func TestLeaseRunEndsBeforeItsLease(t *testing.T) {
	startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 2}).runParallelSubtests(map[string]func(*fixture){
		"group stopped": func(f *fixture) {
			holder, _, descendants := f.startLockHolder(1)
			holder.sendSignal(syscall.SIGSTOP)
			f.requireExitBeforeKeyDeletion(descendants)
			holder.sendSignal(syscall.SIGCONT)
			holder.requireExit(2, "lease may have expired")
		},
		// Slurm suspends a job in this way.
		"all processes stopped": func(f *fixture) {
			holder, supervisorPID, descendants := f.startLockHolder(1)
			descriptorPattern := fmt.Sprintf("/proc/%d/fd/*", supervisorPID)
			initial, _ := filepath.Glob(descriptorPattern)
			requireNoError(f.T, syscall.Kill(supervisorPID, syscall.SIGTSTP))
			waitUntil(f.Ctx, f.T, func() error {
				if current, _ := filepath.Glob(descriptorPattern); len(current) < len(initial)+2*(len(descendants)+1) {
					return errors.New("the supervisor has no guard of some processes")
				}
				return nil
			})
			holder.sendSignal(syscall.SIGSTOP)
			requireNoError(f.T, syscall.Kill(supervisorPID, syscall.SIGSTOP))
			f.requireExitBeforeKeyDeletion(descendants)
			holder.sendSignal(syscall.SIGCONT)
			holder.requireExit(2, "lease may have expired")
		},
		"group killed": func(f *fixture) {
			holder, _, descendants := f.startLockHolder(1)
			holder.sendSignal(syscall.SIGKILL)
			f.requireExitBeforeKeyDeletion(descendants)
		},
		"supervisor killed": func(f *fixture) {
			holder, supervisorPID, descendants := f.startLockHolder(1)
			requireNoError(f.T, syscall.Kill(supervisorPID, syscall.SIGKILL))
			f.requireExitBeforeKeyDeletion(descendants)
			holder.requireExit(2, "its supervisor ended with signal: killed")
		},
		"broker killed": func(f *fixture) {
			holder, _, descendants := f.startLockHolder(2)
			f.KillNodes(f.getBroker(2))
			f.requireExitBeforeKeyDeletion(descendants)
			holder.requireExit(2, "lease may have expired")
		},
	})
}

func TestLeaseRunTermination(t *testing.T) {
	startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1}).runParallelSubtests(map[string]func(*fixture){
		"new children":          checkNewChildrenGetSIGTERM,
		"hidden processes":      checkHiddenProcesses,
		"unrelated daemon":      checkUnrelatedDaemonSurvives,
		"SIGKILL order":         checkParentGetsSIGKILLFirst,
		"wrapper exit":          checkWrapperExitWhileStopped,
		"orphaned group":        checkOrphanedGroupGetsNoSIGHUP,
		"detaching workers":     checkDetachingWorkersGetSIGTERM,
		"respawning descendant": checkRespawningDescendantEnds,
		"sigwait":               func(f *fixture) { checkSigwaitStepCompletes(f, "", 0) },
		"sigwait and exit":      func(f *fixture) { checkSigwaitStepCompletes(f, "if os.fork(): os._exit(0)", 0) },
		"stopped supervisor": func(f *fixture) {
			holder := f.startProgram(1, "rootcast", "lease", "run", "sh", "-c",
				`trap 'exit 7' TERM; `+waitForSupervisorShell+`kill -STOP $PPID; echo started; `+idleShell)
			holder.waitForOutput("started")
			requireNoError(f.T, holder.command.Process.Signal(syscall.SIGTERM))
			holder.requireExit(7)
		},
		"clean exit": func(f *fixture) {
			holder := f.startProgram(1, "env", "ROOTCAST_ENDPOINT=/absent", "rootcast", "lease", "run", "--endpoint", f.getBroker(1).Endpoint,
				"sh", "-c", `rootcast put clean value; echo "status $?;"; trap 'exit 0' TERM; echo started; `+idleShell)
			holder.waitForOutput("started")
			requireNoError(f.T, holder.command.Process.Signal(syscall.SIGTERM))
			holder.requireExit(0, "status 0;")
		},
	})
}

// checkNewChildrenGetSIGTERM signals a program that forks continuously. A child without SIGTERM would keep the lease for an hour.
func checkNewChildrenGetSIGTERM(f *fixture) {
	for range 3 {
		holder := f.startProgram(1, "rootcast", "lease", "run", "--grace-period", "1h", "sh", "-c",
			`for index in $(seq 1000); do sleep 600 & [ "$index" != 20 ] || echo started; sleep 0.001; done; wait`)
		holder.waitForOutput("started")
		requireNoError(f.T, holder.command.Process.Signal(syscall.SIGTERM))
		holder.requireExit(143)
	}
}

// checkUnrelatedDaemonSurvives makes the command adopt two orphans: one of a child that it has inherited, and one of its program.
func checkUnrelatedDaemonSurvives(f *fixture) {
	const script = `(until [ -e "$1/running" ]; do sleep 0.01; done; setsid sleep 600 >/dev/null 2>&1 & echo $! >"$1/daemon") &
		export starter=$!; exec rootcast $2 sh -c "$0" "$1"`
	const programScript = `touch "$0/running"; while kill -0 $starter 2>/dev/null; do sleep 0.01; done
		orphan=$(env -i setsid sh -c 'echo $$; exec sleep 600 >/dev/null 2>&1' &)
		echo "pids $(cat "$0/daemon") $orphan $$ started"; read -r line; exit 7`
	for _, command := range []string{"exec -n 1 --prefix daemon/1/ --pmix-helper=", "lease run"} {
		launcher := f.startProgram(1, "sh", "-c", script, programScript, f.T.TempDir(), command)
		processes := launcher.readDescendants()
		launcher.sendLine("")
		launcher.requireExit(7)
		requireReaped(f.T, processes[1:])
		requireUnrelatedProcessRuns(f.T, processes[0].PID)
	}
}

// requireUnrelatedProcessRuns kills the process pid afterwards.
func requireUnrelatedProcessRuns(t *testing.T, pid int) {
	t.Helper()
	if status, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/status"); err != nil || strings.Contains(string(status), "zombie") {
		t.Errorf("the command terminated process %d, which is no descendant of its program", pid)
		return
	}
	_ = syscall.Kill(pid, syscall.SIGKILL)
}

// checkParentGetsSIGKILLFirst has a program whose process ID, unlike that of its step, is not among the 4,096 newest.
func checkParentGetsSIGKILLFirst(f *fixture) {
	requirePackage(f.T, "python3", debianPython, "-c", "import threading")
	holder := f.startProgram(1, "rootcast", "lease", "run", "--grace-period", "5s", "sh", "-c", `trap '' TERM; "$0" -c "$1"; echo started; sleep 600; exit 0`,
		debianPython, "import threading\nfor _ in range(4200): thread = threading.Thread(); thread.start(); thread.join()")
	holder.waitForOutput("started")
	requireNoError(f.T, holder.command.Process.Signal(syscall.SIGTERM))
	holder.requireExit(137)
}

// checkWrapperExitWhileStopped ends the leader of the program's process group while the program is stopped, as it is just before its SIGTERM.
// If that orphaned the group, the kernel would send SIGHUP to it.
func checkWrapperExitWhileStopped(f *fixture) {
	wrapper := f.startProgram(1, "sh", "-c", `rootcast lease run sh -c "$0" & read -r line`,
		`trap 'sleep 0.5 && echo checkpointed; exit' TERM; `+waitForSupervisorShell+`echo "pids $$ $PPID $(cut -d ' ' -f 4 /proc/$PPID/stat) started"; sleep 600 & wait`)
	processes := wrapper.readDescendants()
	requireNoError(f.T, syscall.Kill(processes[0].PID, syscall.SIGSTOP))
	f.waitForProcessState(processes[0].PID, "stopped")
	wrapper.sendLine("")
	f.waitForProcessState(wrapper.command.Process.Pid, "zombie")
	requireNoError(f.T, syscall.Kill(processes[2].PID, syscall.SIGTERM))
	wrapper.requireExit(0, "checkpointed")
}

// checkOrphanedGroupGetsNoSIGHUP runs in a session leader's group that has a stopped member. The program's exit must not orphan it anew.
func checkOrphanedGroupGetsNoSIGHUP(f *fixture) {
	f.startProgram(1, "setsid", "--wait", "sh", "-c", `sleep 600 & trap 'kill -KILL $!' EXIT; kill -STOP $!; rootcast lease run sh -c "$0"; grep State: /proc/$!/status`,
		waitForSupervisorShell).requireExit(0, "(stopped)")
}

func (f *fixture) waitForProcessState(pid int, state string) {
	waitUntil(f.Ctx, f.T, func() error {
		if status, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/status"); !strings.Contains(string(status), "("+state+")") {
			return errors.Join(err, fmt.Errorf("process %d is not in the state %q", pid, state))
		}
		return nil
	})
}

// checkDetachingWorkersGetSIGTERM has a process with a handler, and workers that change their group as the signal is sent.
// The second program spends half of its time just before a fork, with SIGTERM blocked. A worker without SIGTERM would run for an hour.
func checkDetachingWorkersGetSIGTERM(f *fixture) {
	requirePackage(f.T, "python3", debianPython, "-c", "import signal")
	const blockingProgram = `import os, signal, time
for index in range(1000):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    time.sleep(0.005)
    os.posix_spawnp("sleep", ["sleep", "600"], {}, setsid=True, setsigmask=[])
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
    if index == 5: print("started", flush=True)
    time.sleep(0.005)`
	for _, script := range []string{`for index in $(seq 300); do setsid sleep 600 & [ "$index" != 20 ] || echo started; done; wait`, `exec "$0" -c "$1"`} {
		for range 5 {
			holder := f.startProgram(1, "rootcast", "lease", "run", "--grace-period", "1h", "sh", "-c",
				`{ sh -c 'trap exit TERM; echo; sleep 600 & wait' & } | read -r line; `+script, debianPython, blockingProgram)
			holder.waitForOutput("started")
			requireNoError(f.T, holder.command.Process.Signal(syscall.SIGTERM))
			holder.requireExit(143)
		}
	}
}

// checkSigwaitStepCompletes signals a program whose signal masks in /proc do not show that it survives SIGTERM.
// The Python statement precedes the step.
func checkSigwaitStepCompletes(f *fixture, statement string, expectedStatus int) {
	requirePackage(f.T, "python3", debianPython, "-c", "import signal")
	holder := f.startProgram(1, "rootcast", "lease", "run", debianPython, "-c", `import os, signal, subprocess
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print("pids", *[os.getpid()] * 3, "started", flush=True)
signal.sigwait([signal.SIGTERM])
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
`+statement+`
print(f"step status {subprocess.call(['sleep', '2'])};")`)
	statusPath := "/proc/" + strconv.Itoa(holder.readDescendants()[0].PID) + "/status"
	// sigwait(3) unblocks SIGTERM, which is the bit 0x4000.
	blockedPattern := regexp.MustCompile(`SigBlk:\s*0*4000\n`)
	for status, _ := os.ReadFile(statusPath); blockedPattern.Match(status) && f.Ctx.Err() == nil; {
		status, _ = os.ReadFile(statusPath)
	}
	requireNoError(f.T, holder.command.Process.Signal(syscall.SIGTERM))
	holder.requireExit(expectedStatus, "step status 0;")
}

// checkRespawningDescendantEnds runs a script that starts its successor and exits, faster than a scan of /proc.
func checkRespawningDescendantEnds(f *fixture) {
	// The idle processes lengthen the scan.
	f.startProgram(1, "sh", "-c", `for index in $(seq 500); do sleep 600 & done; echo started; read -r line; kill 0`).waitForOutput("started")
	scriptPath := filepath.Join(f.T.TempDir(), "step")
	// The second script is faster, because it does not call exec(2), and only SIGKILL or the end of the test ends it.
	for _, script := range []string{`sh "$0" &`, `exec perl -e '$SIG{TERM} = "IGNORE"; fork and exit while -e $ARGV[0] and time < $^T + 600' "$0"`} {
		requireNoError(f.T, os.WriteFile(scriptPath, []byte(script), 0o600))
		// Every successor inherits the flock(2) lock on the script.
		holder := f.startProgram(1, "rootcast", "lease", "run", "--grace-period", "5s", "sh", "-c",
			`exec 9<"$0"; flock 9; sh "$0" >/dev/null 2>&1 && echo started; exec sleep 600`, scriptPath)
		holder.waitForOutput("started")
		requireNoError(f.T, holder.command.Process.Signal(syscall.SIGTERM))
		holder.requireExit(143)
		runCommand(f.T, 0, "flock", "--nonblock", scriptPath, "true")
	}
}

// checkHiddenProcesses runs an execute-only program as an ordinary user, in a mount namespace whose /proc has hidepid=2.
func checkHiddenProcesses(f *fixture) {
	const userID, mountScript = "219001", `mount -t proc -o hidepid=2 proc /proc && exec "$@"`
	if output, status := testcluster.TryCommand(f.T, "unshare", "--mount", "sh", "-c", mountScript, "sh", "true"); status != 0 {
		f.T.Skipf("mounting /proc in a new namespace needs root: %s", output)
	}
	directory := testcluster.CreateDirectory(f.T)
	runCommand(f.T, 0, "sh", "-ec", `chmod 755 "$0" "$0/.." "$1" "$1/.."; cp "$2" "$0/rootcast"; install -m 711 "$(command -v sleep)" "$0"`,
		directory, f.Directory, testcluster.BuildBinary(f.T))
	runRootcast(f.T, 0, "grant", userID, "hidden/1/", "--cluster", f.ClusterFile)
	for _, command := range []string{"exec -n 1 --prefix hidden/1/ --pmix-helper=", "lease run"} {
		// The wrapper and one child share a group. The other child has its own session.
		launcher := f.startProgram(1, "unshare", "--mount", "sh", "-c", mountScript, "sh", "setpriv", "--reuid", userID, "--regid", userID, "--clear-groups",
			"sh", "-c", `exec "$1/rootcast" `+command+` --grace-period 1h sh -c "$0" "$1/sleep"`,
			`"$0" 600 & first=$!; setsid "$0" 600 & while [ -e /proc/$first ] || [ -e /proc/$! ]; do sleep 0.01; done; echo "pids $first $! $$ started"; exec "$0" 600`, directory)
		descendants := launcher.readDescendants()
		requireNoError(f.T, launcher.command.Process.Signal(syscall.SIGTERM))
		launcher.waitForOutput("rootcast: ")
		requireReaped(f.T, descendants)
	}
	// An inherited set-group-ID child is hidden, and its limits are unreadable. The second one hides only after the program's start.
	runCommand(f.T, 0, "install", "-m", "2755", directory+"/sleep", directory+"/setgid")
	runCommand(f.T, 0, "mkfifo", "-m", "666", directory+"/fifo")
	launcher := f.startProgram(1, "unshare", "--mount", "sh", "-c", mountScript, "sh", "setpriv", "--reuid", userID, "--regid", userID, "--clear-groups",
		"sh", "-c", `"$1/setgid" 600 >/dev/null 2>&1 & first=$!; (read -r line <"$1/fifo"; exec "$1/setgid" 600) >/dev/null 2>&1 &
			while [ -e /proc/$first ]; do sleep 0.01; done; exec "$1/rootcast" lease run sh -c "$0" "$1" $first $!`,
		`echo >"$0/fifo"; while [ -e /proc/$2 ]; do sleep 0.01; done; echo "pids $1 $2 $$ started"; exit 7`, directory)
	inherited := launcher.readDescendants()[:2]
	launcher.requireExit(7)
	for _, process := range inherited {
		requireUnrelatedProcessRuns(f.T, process.PID)
	}
}
