package operations

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"holloway.example/rootcast/internal/harness/testcluster"
)

func TestInterruptedBackupLeavesNoFile(t *testing.T) {
	// One backup waits for members that never start, and the other for a manifest that is a FIFO.
	d, dataDirectory := initDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1}), t.TempDir()
	requireNoError(t, syscall.Mkfifo(filepath.Join(dataDirectory, "MANIFEST"), 0o600))
	for _, sourceFlag := range []string{"--cluster=" + d.ClusterFile, "--data-dir=" + dataDirectory} {
		for _, stopSignal := range []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM} {
			outputDirectory := t.TempDir()
			// The test itself may run under nohup.
			command := exec.CommandContext(d.Ctx, "env", "--default-signal=HUP",
				testcluster.BuildBinary(t), "backup", filepath.Join(outputDirectory, "backup"), sourceFlag)
			requireNoError(t, command.Start())
			waitUntil(d.Ctx, t, func() error {
				if entries, err := os.ReadDir(outputDirectory); len(entries) == 0 {
					return cmp.Or(err, errors.New("the backup has no temporary file"))
				}
				return nil
			})
			requireNoError(t, command.Process.Signal(stopSignal))
			err := command.Wait()
			if entries, _ := os.ReadDir(outputDirectory); err == nil || len(entries) > 0 {
				t.Errorf("after signal %q, backup %s returned %v and left %v, expected an error and no file", stopSignal, sourceFlag, err, entries)
			}
		}
	}
}
