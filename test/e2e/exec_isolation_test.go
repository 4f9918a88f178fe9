package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

// checkKeySpaceNames runs two jobs with one prefix. MPICH 5 names files in /dev/shm after the key space.
func checkKeySpaceNames(f *fixture) {
	var names []string
	for range 2 {
		launchers := f.startLaunchers(2, "names/1/", "-n", "2", "--ranks-per-node", "1", "sh", "-c", pmiShell+"init; echo name=$name; pmi cmd=finalize")
		for _, launcher := range launchers {
			launcher.requireExit(0, "name=rootcast_")
			names = append(names, regexp.MustCompile(`name=\S+`).FindString(launcher.getOutput()))
		}
	}
	if names[0] != names[1] || names[2] != names[3] || names[0] == names[2] {
		f.T.Errorf("the nodes of two jobs had the key spaces %q, expected one for each job", names)
	}
}

// checkPMIxRefusesOtherUser connects as another user and sends nothing. The helper must close the connection
// without waiting for a handshake, in which a client can claim any user ID.
func checkPMIxRefusesOtherUser(f *fixture, binary string) {
	if os.Geteuid() != 0 {
		f.T.Skip("changing the user ID needs root")
	}
	launcher := f.startProgram(1, slices.Concat([]string{"rootcast", "exec", "-n", "1"}, openMPIEnvironment,
		[]string{"sh", "-c", `echo "port=${PMIX_SERVER_URI4##*:};"; read -r line; exec "$0"`, binary})...)
	launcher.waitForOutput(";")
	port := regexp.MustCompile(`port=(\d+);`).FindStringSubmatch(launcher.getOutput())[1]
	f.startProgram(1, "setpriv", "--reuid", "219001", "--regid", "219001", "--clear-groups",
		"timeout", "30", "bash", "-c", "exec cat </dev/tcp/127.0.0.1/"+port).requireExit(0)
	launcher.sendLine("")
	launcher.requireExit(0, "rank 0 finalized")
}

// checkPMIxCleanupDuringStartup kills a launcher that waits for another one.
func checkPMIxCleanupDuringStartup(f *fixture) {
	launcher := f.startLaunchers(1, "startup/1/", "-n", "2", "--ranks-per-node", "1", "--pmix-helper", f.writeHelperWrapper(), "true")[0]
	_, err := f.openSession(1).WaitForKey(f.Ctx, "startup/1/pmi/node/0")
	requireNoError(f.T, err)
	launcher.waitForOutput("\n")
	directory := strings.Fields(launcher.getOutput())[1]
	if checkRemoved(directory) == nil {
		f.T.Fatalf("the helper's directory %q does not exist", directory)
	}
	requireNoError(f.T, launcher.command.Process.Signal(syscall.SIGKILL))
	waitUntil(f.Ctx, f.T, func() error { return checkRemoved(directory) })
}

// writeHelperWrapper returns the path of a rootcast-pmix that first prints its process ID and its directory.
func (f *fixture) writeHelperWrapper() string {
	wrapper := filepath.Join(f.T.TempDir(), "wrapper")
	requireNoError(f.T, os.WriteFile(wrapper, []byte("#!/bin/sh\necho $$ $3; exec rootcast-pmix \"$@\""), 0o700))
	return wrapper
}
