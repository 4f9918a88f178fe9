package operations

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The function is the manual's. A script replaces ssh, and extracts the archive into a directory for each node.
func TestPushFollowsLinksAndReportsFailures(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../../docs/operations.md")
	requireNoError(t, err)
	directory := t.TempDir()
	function := strings.ReplaceAll(regexp.MustCompile(`(?s)push\(\) \{.*?\n}\n`).FindString(string(manual)), "/etc/rootcast", directory)
	runRootcast(t, 0, "init", "--dir", directory, "--member", "kv1=kv1:7400", "--brokers", "down,up")
	clusterFile := filepath.Join(directory, "cluster.toml")
	const fakeSSH = "#!/bin/sh\n[ $1 = root@down ] && exit 255\nmkdir -p $1 && tar -xC $1 --no-same-owner\n"
	requireNoError(t, errors.Join(os.Rename(clusterFile, clusterFile+".target"), os.Symlink(clusterFile+".target", clusterFile),
		os.WriteFile(filepath.Join(directory, "ssh.sh"), []byte(fakeSSH), 0o600)))
	for arguments, failedName := range map[string]string{"kv1 up": "", "": "down", "up absent": "absent"} {
		command := exec.CommandContext(t.Context(), "sh", "-c", "install ssh.sh ssh; PATH=$PWD:$PATH\n"+function+"push "+arguments)
		command.Dir = directory
		if output, err := command.CombinedOutput(); (err == nil) != (failedName == "") || err != nil && !strings.Contains(string(output), "failed: "+failedName) {
			t.Errorf("push %s printed %q with error %v, expected the failed node %q", arguments, output, err, failedName)
		}
	}
	if info, err := os.Lstat(filepath.Join(directory, "root@up", "cluster.toml")); err != nil || !info.Mode().IsRegular() {
		t.Errorf("the node's cluster file is %v with error %v, expected a regular file", info, err)
	}
}
