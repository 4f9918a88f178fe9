package proctree

import (
	"os/exec"
	"syscall"
	"testing"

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
