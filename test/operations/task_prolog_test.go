package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestTaskPrologIgnoresInheritedRestartCount(t *testing.T) {
	for scontrol, expected := range map[string]string{
		`printf 'JobId=2 JobName=a Restarts=7\n   Requeue=1 Restarts=0 BatchFlag=1\n'`: "job/2/0/",
		"exit 1": "job/2/1/",
	} {
		directory := t.TempDir()
		script, err := filepath.Abs("../../deploy/slurm/task-prolog")
		requireNoError(t, err)
		requireNoError(t, os.Symlink(script, directory+"/task-prolog"))
		requireNoError(t, os.WriteFile(directory+"/rootcast.env", []byte("scontrol() { "+scontrol+"; }\n"), 0o600))
		command := exec.CommandContext(t.Context(), directory+"/task-prolog")
		command.Env = []string{"SLURM_JOB_ID=2", "SLURM_RESTART_COUNT=1"}
		output, err := command.Output()
		requireNoError(t, err)
		requireContains(t, string(output), "ROOTCAST_JOB_PREFIX="+expected+"\n")
	}
}
