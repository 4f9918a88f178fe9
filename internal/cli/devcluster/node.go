package devcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"syscall"
)

// RaceOptions is the environment variable that makes a node exit on a data race.
const RaceOptions = "GORACE=halt_on_error=1 atexit_sleep_ms=0"

const maxCrashReportBytes = 8 << 10

// crashPattern matches the start of the Go runtime's report of a crash or data race.
var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// Node is one member or broker, and its current process. Its methods are safe
// for concurrent use. Argv and Environment may be changed before Start.
type Node struct {
	Name string
	// Address is the TCP address of a member or relay.
	Address string
	// PprofAddress serves Go profiles, if Options.EnablePprof is set.
	PprofAddress string
	// MetricsAddress serves metrics and health, if Options.EnableMetrics is set.
	MetricsAddress string
	// Endpoint is the Unix socket of a broker, and RESPSocket is that of its Redis gateway.
	Endpoint         string
	RESPSocket       string
	DataDirectory    string
	WitnessDirectory string
	// LogPath receives the output of all the node's processes.
	LogPath string
	Argv    []string
	// Environment holds NAME=VALUE pairs that are added to the launcher's environment.
	Environment []string
	// Depth is the number of hops to a member: 0 for a member.
	Depth   int
	IsRelay bool
	// Parents names a broker's parents in order of preference.
	Parents []string

	mutex   sync.Mutex
	process *process // nil before the first Start
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// PID returns the ID of the node's process, or 0 if it is not running.
func (n *Node) PID() int {
	if current := n.getProcess(); current.isRunning() {
		return current.handle.Pid
	}
	return 0
}

// IsRunning reports whether the node has a process, paused or not.
func (n *Node) IsRunning() bool { return n.getProcess().isRunning() }

// Start runs Argv. It does not wait until the node serves.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process.isRunning() {
		return fmt.Errorf("start %s: process %d is still running", n.Name, n.process.handle.Pid)
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	defer logFile.Close()
	command := exec.Command(n.Argv[0], n.Argv[1:]...)
	command.Env = append(os.Environ(), n.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	// Its own process group keeps a terminal's SIGINT from the child, so that Stop decides the order.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started, err := startProcess(command)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process = started
	return nil
}

// Kill sends SIGKILL and waits for the exit. It does nothing if the node is not running.
func (n *Node) Kill() error {
	current := n.getProcess()
	if current == nil {
		return nil
	}
	if err := current.handle.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("kill %s: %w", n.Name, err)
	}
	<-current.exited
	return nil
}

// Pause sends SIGSTOP.
func (n *Node) Pause() error { return n.Signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (n *Node) Resume() error { return n.Signal(syscall.SIGCONT) }

// Signal sends signal to the node's process. Its error matches os.ErrProcessDone if there is none.
func (n *Node) Signal(signal syscall.Signal) error {
	err := os.ErrProcessDone
	if current := n.getProcess(); current != nil {
		err = current.handle.Signal(signal)
	}
	if err != nil {
		return fmt.Errorf("send signal %d to %s: %w", signal, n.Name, err)
	}
	return nil
}

// Wait blocks until the node's latest process has exited, and returns nil if its exit status was 0.
func (n *Node) Wait() error {
	current := n.getProcess()
	if current == nil {
		return nil
	}
	<-current.exited
	return current.err
}

// ReadLogTail returns the last lineCount lines of the node's log, or the reason why it cannot.
func (n *Node) ReadLogTail(lineCount int) string {
	contents, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(contents)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// CheckLog returns an error if the log reports a crash or data race of any of the node's processes, or cannot be read.
func (n *Node) CheckLog() error {
	contents, err := os.ReadFile(n.LogPath)
	if match := crashPattern.FindIndex(contents); match != nil {
		return fmt.Errorf("%s crashed:\n%s", n.Name, contents[match[0]:min(len(contents), match[0]+maxCrashReportBytes)])
	}
	return err
}
