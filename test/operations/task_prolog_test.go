package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// runTaskProlog returns the script's output for job 2. scontrol is the body of a shell function that replaces that command.
func runTaskProlog(t *testing.T, scontrol string, environment ...string) string {
	t.Helper()
	directory := t.TempDir()
	script, err := filepath.Abs("../../deploy/slurm/task-prolog")
	requireNoError(t, err)
	requireNoError(t, os.Symlink(script, directory+"/task-prolog"))
	requireNoError(t, os.WriteFile(directory+"/rootcast.env", []byte("scontrol() { "+scontrol+"; }\n"), 0o600))
	command := exec.CommandContext(t.Context(), directory+"/task-prolog")
	command.Env = append([]string{"SLURM_JOB_ID=2"}, environment...)
	output, err := command.Output()
	requireNoError(t, err)
	return string(output)
}

func TestTaskPrologIgnoresInheritedRestartCount(t *testing.T) {
	for scontrol, expected := range map[string]string{
		`printf 'JobId=2 JobName=a Restarts=7\n   Requeue=1 Restarts=0 BatchFlag=1\n'`: "job/2/0/",
		"exit 1": "job/2/1/",
	} {
		requireContains(t, runTaskProlog(t, scontrol, "SLURM_RESTART_COUNT=1"), "ROOTCAST_JOB_PREFIX="+expected+"\n")
	}
}

func TestTaskPrologAsksSlurmUnlessInheritedPrefixConfirmsAttempt(t *testing.T) {
	for _, test := range []struct {
		environment []string
		expected    string
	}{
		{nil, "job/2/7/"},
		{[]string{"ROOTCAST_JOB_PREFIX=job/1/0/"}, "job/2/7/"},
		{[]string{"ROOTCAST_JOB_PREFIX=job/2/1/"}, "job/2/7/"},
		{[]string{"ROOTCAST_JOB_PREFIX=job/2/0/"}, "job/2/0/"},
		{[]string{"ROOTCAST_JOB_PREFIX=job/2/1/", "SLURM_RESTART_COUNT=1"}, "job/2/1/"},
	} {
		output := runTaskProlog(t, `printf 'JobId=2\n   Requeue=1 Restarts=7 BatchFlag=1\n'`, test.environment...)
		requireContains(t, output, "ROOTCAST_JOB_PREFIX="+test.expected+"\n")
	}
}

func TestTaskPrologWorksWithAnyJobPath(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.Symlink("/bin/false", directory+"/awk"))
	const scontrol = `printf 'JobId=%s JobName=a\n   Requeue=1 Restarts=%s BatchFlag=1\n\n' 21 3 2 17 4 5`
	for _, path := range []string{"", directory} {
		requireContains(t, runTaskProlog(t, scontrol, "PATH="+path), "ROOTCAST_JOB_PREFIX=job/2/17/\n")
	}
}
