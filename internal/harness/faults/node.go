package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/platform/mutation"
)

const logTailLineCount = 5

// node is a member or broker under test. Its methods pass their errors to reportFailure.
type node struct {
	*devcluster.Node
	reportFailure func(error)
	injectionPath string
	// drawBinary returns the executable of the next process.
	drawBinary func() string

	// owner is held by the one fault that may change the process, its files and the fields below.
	owner     sync.Mutex
	injection mutation.Injection
	// isExitExpected belongs to the current process.
	isExitExpected *atomic.Bool
}

// watchProcess reports it as a failure if the current process exits on its own.
func (n *node) watchProcess() {
	isExitExpected := new(atomic.Bool)
	n.isExitExpected = isExitExpected
	go func() {
		if err := n.Wait(); !isExitExpected.Load() {
			n.reportFailure(errors.Join(fmt.Errorf("%s exited on its own; its log ends with:\n%s", n.Name, n.ReadLogTail(logTailLineCount)), err))
		}
	}()
}

func (n *node) startProcess() {
	n.Argv[0] = n.drawBinary()
	n.reportFailure(n.Start())
	n.watchProcess()
}

func (n *node) killProcess() {
	n.isExitExpected.Store(true)
	n.reportFailure(n.Kill())
}

// terminateProcess requires a successful exit, unless the process had no signal handler yet.
func (n *node) terminateProcess() {
	n.isExitExpected.Store(true)
	n.reportFailure(n.Signal(syscall.SIGTERM))
	if exit, ok := errors.AsType[*exec.ExitError](n.Wait()); ok && exit.Exited() {
		n.reportFailure(fmt.Errorf("%s failed after SIGTERM: %w; its log ends with:\n%s", n.Name, exit, n.ReadLogTail(logTailLineCount)))
	}
}

func (n *node) removeWitness() { n.reportFailure(os.RemoveAll(n.WitnessDirectory)) }

func (n *node) saveInjection() {
	contents, err := json.Marshal(n.injection)
	n.reportFailure(errors.Join(err, renameio.WriteFile(n.injectionPath, contents, 0o600)))
}

// limitFileSize makes the process's writes fail from offset limitBytes, in every file.
func (n *node) limitFileSize(limitBytes uint64) {
	// A process ID of 0 would select this process.
	if processID := n.PID(); processID != 0 {
		n.reportFailure(unix.Prlimit(processID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limitBytes, Max: unix.RLIM_INFINITY}, nil))
	}
}

// lockNodes takes the owner locks of nodes, which must be in the cluster's order.
func lockNodes(nodes ...*node) (unlock func()) {
	for _, locked := range nodes {
		locked.owner.Lock()
	}
	return func() {
		for _, locked := range nodes {
			locked.owner.Unlock()
		}
	}
}

func listNames(nodes []*node) []string {
	names := make([]string, len(nodes))
	for index, listed := range nodes {
		names[index] = listed.Name
	}
	return names
}
