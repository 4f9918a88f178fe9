package operations

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/gateway/resp"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
)

var (
	requireNoError  = testcluster.RequireNoError
	requireContains = testcluster.RequireContains
	waitUntil       = testcluster.WaitUntil
	runRootcast     = testcluster.RunRootcast
)

// layout is the shape of a deployment. Its nodes are kv1, kv2, ... and compute1, compute2, ...
type layout struct{ memberCount, brokerCount, fanout int }

// chainLayout has three members, the relay compute1, and its child compute2.
var chainLayout = layout{memberCount: 3, brokerCount: 2, fanout: 1}

// deployment is a cluster that was set up with an operator's commands. Its methods fail the test on an error.
type deployment struct{ *testcluster.Fixture }

// startDeployment runs `init` and `member bootstrap`, starts every node, and waits until every broker serves.
func startDeployment(t *testing.T, shape layout) *deployment {
	t.Helper()
	d := initDeployment(t, shape)
	d.bootstrapMembers()
	d.StartNodes(d.Nodes()...)
	d.waitForBrokers(d.Brokers...)
	return d
}

// initDeployment runs `init`, and describes the nodes. A test can change their Argv before it starts them.
func initDeployment(t *testing.T, shape layout) *deployment {
	t.Helper()
	t.Parallel()
	testcluster.BuildBinary(t)
	// The path of t.TempDir contains the test's name, and can be too long for a Unix socket.
	directory, err := os.MkdirTemp("/tmp", "rootcast-operations-") //nolint:usetesting // see above
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(directory)) })
	cluster := &devcluster.Cluster{Directory: directory, ClusterFile: filepath.Join(directory, "cluster.toml")}
	testcluster.StopOnCleanup(t, cluster)
	d := &deployment{testcluster.NewFixture(t, cluster)}
	arguments := []string{"init", "--dir", directory, "--fanout", strconv.Itoa(shape.fanout)}
	for number := 1; number <= shape.memberCount; number++ {
		node := d.describeMember("kv" + strconv.Itoa(number))
		arguments = append(arguments, "--member", node.Name+"="+node.Address)
	}
	for number := 1; number <= shape.brokerCount; number++ {
		node := d.describeBroker("compute" + strconv.Itoa(number))
		arguments = append(arguments, "--brokers", node.Name+"="+node.Address)
	}
	runRootcast(t, 0, arguments...)
	return d
}

// reserveAddress returns a loopback address that no other test uses.
func (d *deployment) reserveAddress() string {
	d.T.Helper()
	port, lock, err := devcluster.ReservePort()
	requireNoError(d.T, err)
	d.T.Cleanup(func() { _ = lock.Close() })
	return "127.0.0.1:" + strconv.Itoa(port)
}

func (d *deployment) describeNode(name string, command ...string) *devcluster.Node {
	d.T.Helper()
	return &devcluster.Node{
		Name: name, Address: d.reserveAddress(), LogPath: filepath.Join(d.Directory, name+".log"),
		Argv:        slices.Concat([]string{testcluster.BuildBinary(d.T)}, command, []string{"--cluster", d.ClusterFile, "--name", name}),
		Environment: []string{devcluster.RaceOptions, "GOMAXPROCS=2"},
	}
}

// describeMember appends a node to Members. It changes no file, and starts no process.
func (d *deployment) describeMember(name string) *devcluster.Node {
	d.T.Helper()
	node := d.describeNode(name, "member", "run")
	node.DataDirectory, node.WitnessDirectory = filepath.Join(d.Directory, name+".data"), testcluster.CreateWitnessDirectory(d.T)
	node.Argv = append(node.Argv, "--data-dir", node.DataDirectory, "--witness-dir", node.WitnessDirectory)
	d.Members = append(d.Members, node)
	return node
}

// describeBroker appends a node to Brokers. It changes no file, and starts no process.
func (d *deployment) describeBroker(name string) *devcluster.Node {
	d.T.Helper()
	node := d.describeNode(name, "broker")
	node.Endpoint = filepath.Join(d.Directory, name+".sock")
	node.RESPSocket = resp.DeriveSocketPath(node.Endpoint)
	node.Argv = append(node.Argv, "--socket", node.Endpoint)
	d.Brokers = append(d.Brokers, node)
	return node
}

func (d *deployment) bootstrapMembers() {
	d.T.Helper()
	for _, node := range d.Members {
		d.runAdminCommand(0, "member", "bootstrap", "--name", node.Name, "--data-dir", node.DataDirectory, "--witness-dir", node.WitnessDirectory)
	}
}

// StartNodes also disables the metrics of each node that runs this build, unless its Argv configures them.
func (d *deployment) StartNodes(nodes ...*devcluster.Node) {
	d.T.Helper()
	isMetricsFlag := func(argument string) bool { return strings.HasPrefix(argument, "--metrics-address") }
	for _, node := range nodes {
		if node.Argv[0] == testcluster.BuildBinary(d.T) && !slices.ContainsFunc(node.Argv, isMetricsFlag) {
			node.Argv = append(node.Argv, devcluster.MetricsOffArgument)
		}
	}
	d.Fixture.StartNodes(nodes...)
}

// stopNodes sends SIGTERM to each node in turn, and checks that it exits with status 0.
func (d *deployment) stopNodes(nodes ...*devcluster.Node) {
	d.T.Helper()
	for _, node := range nodes {
		requireNoError(d.T, node.Signal(syscall.SIGTERM))
		requireNoError(d.T, node.Wait())
	}
}

// waitForBrokers waits until each broker answers a read at Latest.
func (d *deployment) waitForBrokers(brokers ...*devcluster.Node) {
	d.T.Helper()
	for _, broker := range brokers {
		requireNoError(d.T, d.WaitUntilReady(d.Ctx, broker))
		_, err := d.openSession(broker).GetMany(d.Ctx, []string{"probe"}, client.Latest())
		requireNoError(d.T, err)
	}
}

// openSession returns a session that fails over between brokers.
func (d *deployment) openSession(brokers ...*devcluster.Node) *client.Session {
	d.T.Helper()
	return testcluster.Dial(d.T, brokers...).NewSession()
}

// runAdminCommand runs rootcast with --cluster, checks its exit status, and returns its output.
func (d *deployment) runAdminCommand(expectedStatus int, arguments ...string) string {
	d.T.Helper()
	return runRootcast(d.T, expectedStatus, slices.Concat(arguments, []string{"--cluster", d.ClusterFile})...)
}

// runClientCommand runs rootcast with broker's --endpoint, checks its exit status, and returns its output.
func (d *deployment) runClientCommand(broker *devcluster.Node, expectedStatus int, arguments ...string) string {
	d.T.Helper()
	return runRootcast(d.T, expectedStatus, slices.Concat(arguments, []string{"--endpoint", broker.Endpoint, "--timeout", "1m"})...)
}

// waitForVoters waits until the status from the first broker shows each of members as the leader or a follower.
func (d *deployment) waitForVoters(members ...*devcluster.Node) client.Status {
	d.T.Helper()
	return d.WaitForStatus(testcluster.Dial(d.T, d.Brokers[0]), func(status client.Status) error {
		for _, node := range members {
			if !slices.ContainsFunc(status.Members, func(member kv.MemberStatus) bool { return member.Name == node.Name && testcluster.IsVoting(member) }) {
				return fmt.Errorf("%s does not vote", node.Name)
			}
		}
		return nil
	})
}

// readLog returns the output of all processes of node.
func (d *deployment) readLog(node *devcluster.Node) string {
	d.T.Helper()
	contents, err := os.ReadFile(node.LogPath)
	requireNoError(d.T, err)
	return string(contents)
}

// waitForLog waits until the log of node contains fragment at least count times.
func (d *deployment) waitForLog(node *devcluster.Node, fragment string, count int) {
	d.T.Helper()
	waitUntil(d.Ctx, d.T, func() error {
		if actual := strings.Count(d.readLog(node), fragment); actual < count {
			return fmt.Errorf("the log of %s contains %q %d times, expected %d", node.Name, fragment, actual, count)
		}
		return nil
	})
}

// startDevDeployment starts the nodes as `rootcast dev` does. They are member1, ... and broker1, ...
func startDevDeployment(t *testing.T, options devcluster.Options) *deployment {
	t.Helper()
	return &deployment{testcluster.NewFixture(t, testcluster.Start(t, options))}
}

// waitForEqualRoots returns the status once every member votes and has applied every acknowledged commit. No client may be writing.
func (d *deployment) waitForEqualRoots() client.Status {
	d.T.Helper()
	connection := testcluster.Dial(d.T, d.Brokers[0])
	session := connection.NewSession()
	_, err := session.GetMany(d.Ctx, []string{"probe"}, client.Latest())
	requireNoError(d.T, err)
	return d.WaitForStatus(connection, func(status client.Status) error {
		if slices.ContainsFunc(status.Members, func(member kv.MemberStatus) bool { return member.Version != status.Version }) {
			return errors.New("the members have different versions")
		}
		return testcluster.CheckConvergence(status, session.Token().Version)
	})
}

func (d *deployment) readFile(path string) string {
	d.T.Helper()
	contents, err := os.ReadFile(path)
	requireNoError(d.T, err)
	return string(contents)
}

func (d *deployment) writeFile(path, contents string) {
	d.T.Helper()
	requireNoError(d.T, os.WriteFile(path, []byte(contents), 0o600))
}

func (d *deployment) getCredentialsPath(name string) string {
	return credentials.Path(config.CredentialsDirectory(d.ClusterFile), name)
}

// writeClusterFile replaces the file's brokers, in order, and its members.
func (d *deployment) writeClusterFile(members []*devcluster.Node, brokers ...*devcluster.Node) {
	d.T.Helper()
	text, _, _ := strings.Cut(d.readFile(d.ClusterFile), "[[members]]")
	for _, node := range members {
		text += fmt.Sprintf("[[members]]\nname = %q\naddress = %q\n", node.Name, node.Address)
	}
	for _, node := range brokers {
		host, port, _ := net.SplitHostPort(node.Address)
		text += fmt.Sprintf("[[brokers]]\nnames = %q\nhost = %q\nport = %s\n", node.Name, host, port)
	}
	d.writeFile(d.ClusterFile, text)
}
