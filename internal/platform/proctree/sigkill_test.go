package proctree

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// The test process is no subreaper, so the grandchild never becomes its child.
func TestKillNewestProcessesReachesGrandchild(t *testing.T) {
	for isInRange := false; !isInRange; {
		command := exec.CommandContext(t.Context(), "sh", "-c", `sh -c 'trap "echo survived; exit" TERM; echo $$; while :; do :; done'; :`)
		stdout, err := command.StdoutPipe()
		if err == nil {
			err = command.Start()
		}
		var pid int
		if err == nil {
			_, err = fmt.Fscanln(stdout, &pid)
		}
		if err != nil {
			t.Fatal(err)
		}
		new(Tree).killNewestProcesses()
		// The ID is no longer a recent one if the machine's IDs have wrapped around or advanced too far.
		distance := readLastPID() - pid
		isInRange = 0 <= distance && distance < maxProbeCount
		_ = syscall.Kill(pid, syscall.SIGTERM)
		if output, _ := io.ReadAll(stdout); isInRange && string(output) == "survived\n" {
			t.Errorf("the grandchild %d did not get SIGKILL", pid)
		}
		_ = command.Wait()
	}
}

func TestReadParentPID(t *testing.T) {
	for name, read := range map[string]func(int) int{"pidfd": readParentPID, "stat": readParentPIDFromStat} {
		if parentPID, absentPID := read(os.Getpid()), read(pidLimit); parentPID != os.Getppid() || absentPID != 0 {
			t.Errorf("%s: the parents of this process and of an absent one are %d and %d, expected %d and 0", name, parentPID, absentPID, os.Getppid())
		}
	}
}
