package proctree

import (
	"os/exec"
	"syscall"
	"testing"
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
