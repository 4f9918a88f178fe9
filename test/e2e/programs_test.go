package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// debianPython is the interpreter for which Debian installs modules.
const debianPython = "/usr/bin/python3"

// requirePackage skips the test unless probe succeeds. With ROOTCAST_REQUIRE_PACKAGES set, it fails instead.
func requirePackage(t *testing.T, debianPackage string, probe ...string) {
	t.Helper()
	err := exec.CommandContext(t.Context(), probe[0], probe[1:]...).Run()
	switch {
	case err == nil:
	case os.Getenv("ROOTCAST_REQUIRE_PACKAGES") != "":
		t.Fatalf("this test needs Debian's %s, and ROOTCAST_REQUIRE_PACKAGES is set: %q: %v", debianPackage, probe, err)
	default:
		t.Skipf("this test needs Debian's %s: %q: %v", debianPackage, probe, err)
	}
}

func requireMPICH(t *testing.T) {
	t.Helper()
	requirePackage(t, "mpich and libmpich-dev", "mpicc.mpich", "-fsyntax-only", "../../examples/mpi/allreduce.c")
}

func requireRedisPy(t *testing.T) {
	t.Helper()
	requirePackage(t, "python3-redis", debianPython, "-c", "import redis")
}

// program is a running process, with stdout and stderr interleaved in output.
type program struct {
	fixture *fixture
	command *exec.Cmd
	stdin   *os.File

	mutex  sync.Mutex
	output bytes.Buffer
}

func (p *program) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(data)
}

func (p *program) getOutput() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.String()
}

// startProgram starts argv in its own process group, with rootcast in its PATH and a broker as its endpoint.
func (f *fixture) startProgram(brokerNumber int, argv ...string) *program {
	f.T.Helper()
	directory := f.T.TempDir()
	requireNoError(f.T, os.Symlink(testcluster.BuildBinary(f.T), filepath.Join(directory, "rootcast")))
	if argv[0] == "rootcast" {
		argv = append([]string{testcluster.BuildBinary(f.T)}, argv[1:]...)
	}
	p := &program{fixture: f, command: exec.CommandContext(f.Ctx, argv[0], argv[1:]...)}
	p.command.Env = append(p.command.Environ(), devcluster.RaceOptions,
		"PATH="+directory+":"+os.Getenv("PATH"), "ROOTCAST_ENDPOINT="+f.getBroker(brokerNumber).Endpoint)
	reader, writer, err := os.Pipe()
	requireNoError(f.T, err)
	defer reader.Close()
	p.stdin, p.command.Stdin, p.command.Stdout, p.command.Stderr = writer, reader, p, p
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	p.command.Cancel = func() error {
		p.dumpAfterTimeout()
		return syscall.Kill(-p.command.Process.Pid, syscall.SIGKILL)
	}
	p.command.WaitDelay = refusalTimeout
	requireNoError(f.T, p.command.Start())
	f.T.Cleanup(func() { _, _ = writer.Close(), p.command.Wait() })
	return p
}

func (p *program) sendLine(line string) {
	p.fixture.T.Helper()
	_, err := fmt.Fprintln(p.stdin, line)
	requireNoError(p.fixture.T, err)
}

func (p *program) sendSignal(signal syscall.Signal) {
	p.fixture.T.Helper()
	requireNoError(p.fixture.T, syscall.Kill(-p.command.Process.Pid, signal))
}

func (p *program) waitForOutput(fragment string) {
	p.fixture.T.Helper()
	waitUntil(p.fixture.Ctx, p.fixture.T, func() error {
		if output := p.getOutput(); !strings.Contains(output, fragment) {
			return fmt.Errorf("%.200q has not printed %q; output:\n%s", p.command.Args, fragment, output)
		}
		return nil
	})
}

// waitForExit closes stdin, and returns the exit status.
func (p *program) waitForExit() int {
	_, _ = p.stdin.Close(), p.command.Wait()
	return p.command.ProcessState.ExitCode()
}

// requireExit closes stdin, and waits for expectedStatus. The output must contain each fragment.
func (p *program) requireExit(expectedStatus int, fragments ...string) {
	t := p.fixture.T
	t.Helper()
	if p.waitForExit() != expectedStatus {
		t.Fatalf("%.200q: %v, expected exit status %d; output:\n%s", p.command.Args, p.command.ProcessState, expectedStatus, p.getOutput())
	}
	requireContains(t, p.getOutput(), fragments...)
}

func (f *fixture) requireNoKeys(prefix string) {
	f.T.Helper()
	if entries := f.ListEntries(f.openSession(1), prefix, client.KeysOnly()); len(entries) > 0 {
		f.T.Fatalf("%d keys remain under %q, such as %q", len(entries), prefix, entries[0].Key)
	}
}

// newSubtestFixture returns the fixture of a subtest that shares f's cluster.
func (f *fixture) newSubtestFixture(t *testing.T) *fixture {
	return &fixture{testcluster.NewFixture(t, f.Cluster)}
}

// runParallelSubtests runs each test, under its name, on f's cluster.
func (f *fixture) runParallelSubtests(tests map[string]func(*fixture)) {
	for name, test := range tests {
		f.T.Run(name, func(t *testing.T) {
			t.Parallel()
			test(f.newSubtestFixture(t))
		})
	}
}
