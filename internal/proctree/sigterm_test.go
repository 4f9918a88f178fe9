package proctree

import (
	"errors"
	"os/exec"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestStoppedProcessDoesNotCountAsSurvivor(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sleep", "600")
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	pid := command.Process.Pid
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	if _, err := syscall.Wait4(pid, nil, syscall.WUNTRACED, nil); err != nil {
		t.Fatal(err)
	}
	var sender sigtermSender
	if sender.sendSIGTERM(pid); sender.cutoff != nil {
		t.Error("a stopped process without a SIGTERM handler set the cutoff, so later processes get no SIGTERM")
	}
}

// A process that has received SIGTERM with sigwait(3) may have started a step and exited before its state is read.
func TestOnlyDeathBySIGTERMCountsAsFatal(t *testing.T) {
	for script, expected := range map[string]bool{"exit 0": true, "exit 143": true, "kill -TERM $$": false} {
		command := exec.CommandContext(t.Context(), "sh", "-c", script)
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		if err := unix.Waitid(unix.P_PID, command.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil); err != nil {
			t.Fatal(err)
		}
		if hasSurvived := hasSurvivedSIGTERM(command.Process.Pid); hasSurvived != expected {
			t.Errorf("after %q hasSurvivedSIGTERM is %t, expected %t", script, hasSurvived, expected)
		}
		var sender sigtermSender
		if sender.sendSIGTERM(command.Process.Pid); sender.cutoff != nil {
			t.Errorf("after %q a zombie set the cutoff, so later processes get no SIGTERM", script)
		}
		_ = command.Wait()
	}
}

// The reason to signal a group's members by ID, such as a nested tree, can end between two scans.
func TestRescanDoesNotSignalGroupOfSignaledProcess(t *testing.T) {
	groupID := 0
	var commands []*exec.Cmd
	for range 3 {
		command := exec.CommandContext(t.Context(), "sleep", "600")
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: groupID}
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		commands = append(commands, command)
		groupID = commands[0].Process.Pid
	}
	sender := sigtermSender{tree: &Tree{initialGroupID: groupID}, signaled: map[int]bool{}, splitGroups: map[int]bool{}}
	for _, command := range commands[:2] {
		sender.signalProcesses([]procfs.ProcStat{{PID: command.Process.Pid}})
		sender.tree.initialGroupID, sender.cutoff = 0, nil
	}
	for index, expected := range []syscall.Signal{syscall.SIGTERM, syscall.SIGTERM, syscall.SIGKILL} {
		_ = commands[index].Process.Kill()
		if err := commands[index].Wait(); err == nil || err.Error() != "signal: "+expected.String() {
			t.Errorf("process %d ended with %v, expected signal %v", index, err, expected)
		}
	}
}

func TestProcessThatLeftSignaledGroupGetsNoSecondSIGTERM(t *testing.T) {
	const signaledGroupID = 1 << 30
	command := exec.CommandContext(t.Context(), "sleep", "600")
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	sender := sigtermSender{tree: new(Tree), signaled: map[int]bool{-signaledGroupID: true}, splitGroups: map[int]bool{}}
	sender.signalProcesses([]procfs.ProcStat{{PID: command.Process.Pid, PGRP: signaledGroupID}})
	_ = command.Process.Kill()
	if err := command.Wait(); err == nil || err.Error() != "signal: killed" {
		t.Errorf("the process ended with %v, expected SIGKILL", err)
	}
}

// startGroupLeader returns once a shell in a new group has run script. The shell then waits for a signal.
func startGroupLeader(t *testing.T, script string) *exec.Cmd {
	socket, childSocket, err := CreateSocketPair()
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), "sh", "-c", script+"; echo; read -r line")
	command.Stdin, command.Stdout, command.SysProcAttr = childSocket, childSocket, &syscall.SysProcAttr{Setpgid: true}
	t.Cleanup(func() { _, _ = command.Wait(), socket.Close() })
	if err = errors.Join(command.Start(), childSocket.Close()); err == nil {
		_, err = socket.Read(make([]byte, 1))
	}
	if err != nil {
		t.Fatal(err)
	}
	return command
}

func TestOnlyGroupWithHandlerSetsCutoff(t *testing.T) {
	for script, expected := range map[string]bool{":": false, "trap : TERM": true} {
		sender := sigtermSender{tree: new(Tree), signaled: map[int]bool{}}
		pid := startGroupLeader(t, script).Process.Pid
		sender.signalProcesses([]procfs.ProcStat{{PID: pid, PGRP: pid}})
		if hasCutoff := sender.cutoff != nil; hasCutoff != expected {
			t.Errorf("after %q hasCutoff is %t, expected %t", script, hasCutoff, expected)
		}
	}
}

// The member changes its group between findMembers and the end of the signal.
func TestMovedMemberIsSignaledUnlessItHasHandler(t *testing.T) {
	const oldGroupID = 1 << 30
	for lacksHandler, expected := range map[bool]syscall.Signal{true: syscall.SIGTERM, false: syscall.SIGKILL} {
		command := startGroupLeader(t, ":")
		pid := command.Process.Pid
		sender := sigtermSender{tree: new(Tree), signaled: map[int]bool{pid: true}, lacksHandler: map[int]bool{pid: lacksHandler}}
		sender.signalGroup(oldGroupID, []*procfs.ProcStat{{PID: pid, PGRP: oldGroupID}})
		sender.signaled[-oldGroupID] = true
		sender.signalProcesses([]procfs.ProcStat{{PID: pid, PGRP: pid}})
		_ = command.Process.Kill()
		if err := command.Wait(); err == nil || err.Error() != "signal: "+expected.String() {
			t.Errorf("with lacksHandler=%t the process ended with %v, expected signal %v", lacksHandler, err, expected)
		}
	}
}
