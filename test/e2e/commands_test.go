package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// manifestNode declares the names of dev.json apart from the code that writes them.
type manifestNode struct {
	Name          string   `json:"name"`
	PID           int      `json:"pid"`
	Argv          []string `json:"argv"`
	DataDirectory string   `json:"data_dir"`
	Endpoint      string   `json:"endpoint"`
	RESPSocket    string   `json:"resp_socket"`
}

type devProcess struct {
	command *exec.Cmd
	Members []manifestNode `json:"members"`
	Brokers []manifestNode `json:"brokers"`
}

// startProcess starts command, and kills it when the test ends.
func startProcess(t *testing.T, command *exec.Cmd) {
	t.Helper()
	command.Env = append(command.Environ(), "GORACE=atexit_sleep_ms=0")
	command.Stderr = t.Output()
	requireNoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
}

// startDev runs "rootcast dev" with a relative --dir, and waits for its ready line.
func startDev(t *testing.T, directory string, arguments ...string) *devProcess {
	t.Helper()
	binary := testcluster.BuildBinary(t)
	arguments = append([]string{"dev", "--dir", filepath.Base(directory)}, arguments...)
	dev := &devProcess{command: exec.CommandContext(newContext(t, testTimeout), binary, arguments...)}
	dev.command.Dir = filepath.Dir(directory)
	stdout, err := dev.command.StdoutPipe()
	requireNoError(t, err)
	startProcess(t, dev.command)
	if line, err := bufio.NewReader(stdout).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("dev printed %q, %v", line, err)
	}
	contents, err := os.ReadFile(filepath.Join(directory, "dev.json"))
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(contents, dev))
	return dev
}

// waitForExit waits until each node's process is gone, or is a zombie whose threads have all exited.
func waitForExit(t *testing.T, nodes ...manifestNode) {
	t.Helper()
	for _, node := range nodes {
		waitUntil(newContext(t, testTimeout), t, func() error {
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
			if err != nil || strings.Contains(string(status), "zombie") && strings.Contains(string(status), "Threads:\t1\n") {
				return nil
			}
			return fmt.Errorf("%s is still running", node.Name)
		})
	}
}

func TestDevKeepsDataAndStopsItsChildren(t *testing.T) {
	t.Parallel()
	// This directory is too long for the path of a Unix socket.
	directory := filepath.Join(testcluster.CreateDirectory(t), strings.Repeat("long name ", 12))
	dev := startDev(t, directory, "--brokers", "1")
	token := runRootcast(t, 0, "put", "--endpoint", dev.Brokers[0].Endpoint, "--timeout=2m", "key", "value")
	_, err := os.Stat(dev.Brokers[0].RESPSocket)
	requireNoError(t, err)
	requireContains(t, runRootcast(t, 2, "dev", "--dir", directory), "in use")
	requireNoError(t, dev.command.Process.Signal(syscall.SIGINT))
	requireNoError(t, dev.command.Wait())
	waitForExit(t, slices.Concat(dev.Members, dev.Brokers)...)
	requireContains(t, runRootcast(t, 2, "dev", "--dir", directory, "--members", "5"), "3 members, not 5")

	dev = startDev(t, directory, "--brokers", "3", "--fanout", "1", "--announce-delay", "20ms+5ms")
	if value := runRootcast(t, 0, "get", "--endpoint", dev.Brokers[2].Endpoint, "--timeout=2m", "--token", token, "key"); value != "value" {
		t.Errorf("value after a restart = %q", value)
	}
	requireNoError(t, dev.command.Process.Kill())
	waitForExit(t, slices.Concat(dev.Members, dev.Brokers)...)
	requireNoError(t, os.RemoveAll(filepath.Dir(dev.Brokers[0].Endpoint)))
}

func TestManifestArgvRestartsEveryNode(t *testing.T) {
	t.Parallel()
	dev := startDev(t, testcluster.CreateDirectory(t), "--brokers", "2", "--fanout", "1")
	endpoint := "--endpoint=" + dev.Brokers[1].Endpoint
	token := runRootcast(t, 0, "put", endpoint, "--timeout=2m", "key", "value")
	nodes := slices.Concat(dev.Members, dev.Brokers)
	for _, node := range nodes {
		requireNoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	waitForExit(t, nodes...)
	runRootcast(t, 75, "get", endpoint, "--timeout=200ms", "key")
	for _, node := range nodes {
		command := exec.Command(node.Argv[0], node.Argv[1:]...)
		command.Dir = "/"
		startProcess(t, command)
	}
	if value := runRootcast(t, 0, "get", endpoint, "--timeout=2m", "--latest", "--token", token, "key"); value != "value" {
		t.Errorf("value after a restart = %q", value)
	}
	if entries, err := os.ReadDir(dev.Members[0].DataDirectory); len(entries) == 0 {
		t.Errorf("data_dir %q is empty: %v", dev.Members[0].DataDirectory, err)
	}
	requireNoError(t, dev.command.Process.Signal(syscall.SIGTERM))
	requireNoError(t, dev.command.Wait())
}

func TestDeploymentFromInit(t *testing.T) {
	t.Parallel()
	binary, directory := testcluster.BuildBinary(t), t.TempDir()
	port, lock, err := devcluster.ReservePort()
	requireNoError(t, err)
	defer lock.Close()
	initArguments := []string{"init", "--dir", directory, "--brokers", "compute[1-2]", "--member", "kv1=" + net.JoinHostPort("127.0.0.1", strconv.Itoa(port))}
	runRootcast(t, 0, initArguments...)
	requireContains(t, runRootcast(t, 2, initArguments...), "already exists")

	clusterFile, socket := filepath.Join(directory, "cluster.toml"), filepath.Join(directory, "socket")
	contents, err := os.ReadFile(clusterFile)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(clusterFile, []byte(strings.Replace(string(contents), "[1-2]", "[1-3]", 1)), 0o600))
	brokerArguments := []string{"broker", "--cluster", clusterFile, "--name", "compute3", "--socket", socket, devcluster.MetricsOffArgument}
	requireContains(t, runRootcast(t, 2, brokerArguments...), "compute3.pem")
	runRootcast(t, 0, "cert", "issue", "--cluster", clusterFile, "compute3")

	memberFlags := []string{
		"--cluster", clusterFile, "--name", "kv1",
		"--data-dir", filepath.Join(directory, "data"), "--witness-dir", testcluster.CreateWitnessDirectory(t),
	}
	runRootcast(t, 0, append([]string{"member", "bootstrap"}, memberFlags...)...)
	startProcess(t, exec.Command(binary, append([]string{"member", "run", devcluster.MetricsOffArgument}, memberFlags...)...))
	broker := exec.Command(binary, brokerArguments...)
	startProcess(t, broker)
	token := runRootcast(t, 0, "put", "--endpoint", socket, "--timeout=2m", "key", "value")
	requireContains(t, runRootcast(t, 0, "status", "--endpoint", socket), token[:16])
	if strings.Contains(string(contents), token[:16]) {
		t.Errorf("token %q has the cluster file's store_id, which a second bootstrap would reuse", token)
	}
	requireNoError(t, errors.Join(broker.Process.Signal(syscall.SIGTERM), broker.Wait()))
	if _, err := os.Stat(socket); err == nil {
		t.Error("a stopped broker left its socket")
	}
}
