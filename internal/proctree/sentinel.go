package proctree

import (
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

const (
	// sentinelScript ends with its caller or by SIGTERM. Its new name keeps "killall sh" from matching it.
	sentinelScript = `trap '' HUP INT QUIT USR1 USR2; printf "$0" >/proc/self/comm; read -r line`
	// groupSignalTimeout is how long the sentinel's SIGTERM counts as one to its group, which starts the termination at once.
	// An older signal went to the sentinel alone.
	groupSignalTimeout = time.Second
)

// StartInGroup is Start for a program in the caller's process group. Terminate does not repeat a SIGTERM that this group has had.
//
// A receiver cannot distinguish a signal to its group from one to itself. So a sentinel, an idle
// shell that nobody has a reason to signal, joins the group. If it cannot start, the signal is repeated.
func (t *Tree) StartInGroup(command *exec.Cmd) (exited <-chan Exit, err error) {
	sentinel, sentinelErr := t.startSentinel()
	if _, exited, err = t.Start(command); sentinelErr != nil {
		return exited, err
	}
	// A signal that the sentinel has had by now may have preceded the program.
	if status := readProcessFile(sentinel.pid, "status"); err != nil || isExiting(status) || hasPendingSIGTERM(status) {
		sentinel.stop()
	} else {
		t.stopSentinel = sync.OnceValue(sentinel.stop)
	}
	return exited, err
}

type groupSentinel struct {
	tree *Tree
	pid  int
	// socket is the peer of the sentinel's standard input.
	socket *os.File
	// reaped is closed once the sentinel has been reaped. signalTime is that time if it has died of SIGTERM.
	reaped     chan struct{}
	signalTime time.Time
}

func (t *Tree) startSentinel() (*groupSentinel, error) {
	socket, childSocket, err := CreateSocketPair()
	if err != nil {
		return nil, err
	}
	defer childSocket.Close()
	pid, exited, err := t.Start(&exec.Cmd{Path: "/bin/sh", Args: []string{"sh", "-c", sentinelScript, "group-sentinel"}, Env: []string{}, Stdin: childSocket})
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	s := &groupSentinel{tree: t, pid: pid, socket: socket, reaped: make(chan struct{})}
	go func() {
		defer close(s.reaped)
		if exit := <-exited; exit.Signal() == syscall.SIGTERM {
			s.signalTime = time.Now()
		}
	}()
	return s, nil
}

// stop kills the sentinel, and returns when it got SIGTERM, or the zero time.
func (s *groupSentinel) stop() time.Time {
	defer s.socket.Close()
	s.tree.startMutex.Lock()
	isReaped := s.tree.exits[s.pid] == nil
	// A fatal signal stays pending until the process is reaped.
	isPending := !isReaped && hasPendingSIGTERM(readProcessFile(s.pid, "status"))
	if !isReaped {
		_ = syscall.Kill(s.pid, syscall.SIGKILL)
	}
	s.tree.startMutex.Unlock()
	if isPending {
		return time.Now()
	}
	select {
	case <-s.reaped:
		return s.signalTime
	case <-time.After(scanInterval): // A sentinel that hangs in the kernel must not delay SIGKILL further.
		return time.Time{}
	}
}

func hasPendingSIGTERM(status []byte) bool { return findSignalMasks(status, syscall.SIGTERM)["ShdPnd"] }
