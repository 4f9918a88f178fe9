package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// openFullPipe returns the ends of a pipe on which the next write blocks.
func openFullPipe(t *testing.T) (reader, writer *os.File) {
	t.Helper()
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	capacityBytes, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	requireNoError(t, err)
	_, err = writer.Write(make([]byte, capacityBytes))
	requireNoError(t, err)
	return reader, writer
}

// runWithFaultyOutputs runs test for each kind of destination that accepts no writes.
func runWithFaultyOutputs(t *testing.T, test func(t *testing.T, output *os.File, isBlocking bool)) {
	t.Run("closed pipe", func(t *testing.T) {
		reader, writer := openFullPipe(t)
		requireNoError(t, reader.Close())
		test(t, writer, false)
	})
	t.Run("unread pipe", func(t *testing.T) {
		_, writer := openFullPipe(t)
		test(t, writer, true)
	})
	t.Run("full device", func(t *testing.T) {
		device, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
		requireNoError(t, err)
		defer device.Close()
		test(t, device, false)
	})
}

func startWithOutput(t *testing.T, output *os.File, argv ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(newContext(t, testTimeout), argv[0], argv[1:]...)
	command.Env = append(command.Environ(), devcluster.RaceOptions)
	command.Stdout, command.Stderr = output, output
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return command
}

func requireCleanStop(t *testing.T, command *exec.Cmd) {
	t.Helper()
	requireNoError(t, command.Process.Signal(syscall.SIGTERM))
	requireNoError(t, command.Wait())
}

func checkDroppedRecordsMetric(node *devcluster.Node) error {
	response, err := http.Get("http://" + node.MetricsAddress + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	if !regexp.MustCompile(`(?m)^rootcast_dropped_log_records_total [1-9]`).Match(metrics) {
		return errors.Join(fmt.Errorf("%s reports no dropped log records", node.Name), err)
	}
	return nil
}

func TestNodesServeWithFaultyLogDestination(t *testing.T) {
	shared := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1, EnableMetrics: true})
	shared.KillNodes(shared.Nodes()...)
	runWithFaultyOutputs(t, func(t *testing.T, output *os.File, isBlocking bool) {
		f := shared.newSubtestFixture(t)
		member, broker := startWithOutput(t, output, f.Members[0].Argv...), startWithOutput(t, output, f.Brokers[0].Argv...)
		f.putValue(f.openSession(1), "key", t.Name())
		f.requireValue(f.openSession(1), "key", t.Name())
		if !isBlocking {
			for _, node := range f.Nodes() {
				waitUntil(f.Ctx, t, func() error { return checkDroppedRecordsMetric(node) })
			}
		}
		// The message of a fatal error must not block the exit either.
		if duplicate := startWithOutput(t, output, f.Members[0].Argv...); duplicate.Wait() == nil || duplicate.ProcessState.ExitCode() != 2 {
			t.Errorf("a second process of the member ended with %s, expected exit status 2", duplicate.ProcessState)
		}
		requireCleanStop(t, broker)
		requireCleanStop(t, member)
	})
}

func TestDevRunsWithFaultyOutput(t *testing.T) {
	t.Parallel()
	runWithFaultyOutputs(t, func(t *testing.T, output *os.File, _ bool) {
		directory := testcluster.CreateDirectory(t)
		stdoutPath := filepath.Join(t.TempDir(), "stdout")
		dev := devProcess{command: startWithOutput(t, output, "sh", "-c", `exec "$@" >"$0"`, stdoutPath,
			testcluster.BuildBinary(t), "dev", "--dir", directory, "--members=1", "--brokers=2")}
		waitUntil(newContext(t, testTimeout), t, func() error {
			if line, err := os.ReadFile(stdoutPath); len(line) == 0 {
				return errors.Join(errors.New("dev has not printed its ready line"), err)
			}
			return nil
		})
		manifest, err := os.ReadFile(filepath.Join(directory, "dev.json"))
		requireNoError(t, err)
		requireNoError(t, json.Unmarshal(manifest, &dev))
		// dev reports the exit of a node on standard error.
		requireNoError(t, syscall.Kill(dev.Brokers[1].PID, syscall.SIGKILL))
		waitForExit(t, dev.Brokers[1])
		runRootcast(t, 0, "put", "--endpoint", dev.Brokers[0].Endpoint, "--timeout=2m", "key", "value")
		requireCleanStop(t, dev.command)
	})
}

func TestAppliedWriteReportsClosedOutput(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	reader, writer := openFullPipe(t)
	requireNoError(t, reader.Close())
	for _, arguments := range [][]string{{"put", "a", "1"}, {"add", "a", "1"}, {"barrier", "b", "--rank=0", "--size=1", "--json"}} {
		command := startWithOutput(t, writer, append(append([]string{testcluster.BuildBinary(t)}, arguments...), "--endpoint", f.getBroker(1).Endpoint)...)
		if err := command.Wait(); command.ProcessState.ExitCode() != 3 {
			t.Errorf("%q ended with %v, expected exit status 3", arguments, err)
		}
	}
}

func TestCommandIsRefusedIfSessionCannotBeSaved(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	f.startProgram(1, "sh", "-c", `ulimit -f 0; exec rootcast put a 1 --session "$0/session"`, t.TempDir()).requireExit(2, "directory of session file")
	f.startProgram(1, "rootcast", "get", "a", "--latest").requireExit(1, "not found")
}

func TestProgramStatusSurvivesClosedOutput(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	reader, writer := openFullPipe(t)
	requireNoError(t, reader.Close())
	for _, arguments := range [][]string{{"exec", "-n1"}, {"lease", "run"}} {
		command := startWithOutput(t, writer, testcluster.BuildBinary(t), arguments[0], arguments[1], "--endpoint", f.getBroker(1).Endpoint, "--", "sh", "-c", "exit 7")
		if err := command.Wait(); command.ProcessState.ExitCode() != 7 {
			t.Errorf("%q ended with %v, expected exit status 7", arguments, err)
		}
	}
}
