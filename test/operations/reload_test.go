package operations

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/credentials"
)

const (
	reloadSuccess = "reloaded the cluster file and credentials"
	reloadFailure = "reload failed"
)

// reloadNodes reloads each node in turn, and waits until it has applied the files.
func (d *deployment) reloadNodes(nodes ...*devcluster.Node) {
	d.T.Helper()
	for _, node := range nodes {
		d.requestReload(node, reloadSuccess)
	}
}

func (d *deployment) requestReload(node *devcluster.Node, expectedMessage string) {
	d.T.Helper()
	count := strings.Count(d.readLog(node), expectedMessage)
	requireNoError(d.T, node.Signal(syscall.SIGHUP))
	d.waitForLog(node, expectedMessage, count+1)
}

// waitForParent waits until the last parent that broker connected to is parent.
func (d *deployment) waitForParent(broker, parent *devcluster.Node) {
	d.T.Helper()
	waitUntil(d.Ctx, d.T, func() error {
		log := d.readLog(broker)
		line, _, _ := strings.Cut(log[max(0, strings.LastIndex(log, `msg="connected to parent"`)):], "\n")
		if !strings.Contains(line, " parent="+parent.Name+" ") {
			return fmt.Errorf("%s is not a child of %s: %s", broker.Name, parent.Name, line)
		}
		return nil
	})
}

// storeConn is a connection in the store protocol. Unlike a client, it does not reconnect.
type storeConn struct {
	net.Conn
	reader *wire.FrameReader
}

// openStoreConn returns an error unless the server welcomes conn.
func (d *deployment) openStoreConn(conn net.Conn) (*storeConn, error) {
	d.T.Cleanup(func() { _ = conn.Close() })
	deadline, _ := d.Ctx.Deadline()
	requireNoError(d.T, conn.SetDeadline(deadline))
	c := &storeConn{Conn: conn, reader: wire.NewFrameReader(conn)}
	return c, c.exchangeFrames(wire.OldestRevision, &wire.Hello{Protocol: wire.ProtocolVersion}, wire.TypeWelcome)
}

func (c *storeConn) exchangeFrames(id uint64, request wire.Message, replyType wire.Type) error {
	frame := new(wire.Codec).AppendFrame(nil, id, request)
	_, err := c.Write(wire.AppendWithLength(nil, frame))
	for err == nil {
		if frame, err = c.reader.ReadFrame(); err == nil && wire.Type(frame[0]) == replyType {
			return nil
		}
	}
	return err
}

// checkOpen returns an error if the server has closed the connection.
func (c *storeConn) checkOpen() error {
	return c.exchangeFrames(1, &wire.Read{Timeout: testcluster.Timeout}, wire.TypeReadReply)
}

func TestReloadAddsBrokerBelowFormerLeaf(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 2, fanout: 1})
	leaf, background := d.Brokers[1], d.startLoad(d.Brokers...)
	local, err := net.Dial("unix", leaf.Endpoint)
	requireNoError(t, err)
	clientConn, err := d.openStoreConn(local)
	requireNoError(t, err)

	added := d.describeBroker("compute3")
	d.writeClusterFile(d.Members, d.Brokers...)
	requireContains(t, d.runAdminCommand(0, "cert", "issue", added.Name), "files: 1")
	d.reloadNodes(d.Members[0], d.Brokers[0], leaf)
	d.StartNodes(added)
	d.waitForParent(added, leaf)
	d.startLoad(d.Brokers[0], added).waitForProgress()

	d.writeClusterFile(d.Members, d.Brokers[:2]...)
	d.reloadNodes(leaf)
	d.waitForParent(added, d.Members[0])
	if conn, err := net.Dial("tcp", leaf.Address); err == nil {
		t.Errorf("%s still listens at %s as a leaf", leaf.Name, conn.RemoteAddr())
	}
	background.waitForProgress()
	requireNoError(t, clientConn.checkOpen())
}

func TestInvalidFilesKeepPreviousSettings(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	background := d.startLoad(d.Brokers...)
	for _, node := range d.Nodes() {
		original, path := d.readFile(d.ClusterFile), d.getCredentialsPath(node.Name)
		for _, test := range []struct{ path, contents, expected string }{
			{d.ClusterFile, original + "rack = 1\n", "brokers.rack"},
			{d.ClusterFile, strings.ReplaceAll(original, node.Name, "other"), "cluster file has no"},
			{path, d.readFile(path)[:100], filepath.Base(path)},
			{path, d.readFile(d.getCredentialsPath(credentials.AdminName)), "belong to admin"},
		} {
			valid := d.readFile(test.path)
			d.writeFile(test.path, test.contents)
			d.requestReload(node, reloadFailure)
			requireContains(t, d.readLog(node), test.expected)
			requireContains(t, testcluster.RunCommand(t, 2, append(slices.Clone(node.Argv), "--check")...), test.expected)
			d.writeFile(test.path, valid)
		}
		background.waitForProgress()
		d.reloadNodes(node)
	}
}

func TestMixedRevisionsFormNoCycle(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 3, fanout: 1})
	first, second, third := d.Brokers[0], d.Brokers[1], d.Brokers[2]
	d.reloadNodes(second)
	d.waitForParent(second, first)
	background := d.startLoad(d.Brokers...)

	// By its new file the first broker is a child of the second, which by its old file is a child of the first.
	d.writeClusterFile(d.Members, second, first, third)
	d.reloadNodes(first)
	d.waitForLog(second, "cannot be a child of depth 2", 1)
	d.waitForParent(second, d.Members[0])
	d.waitForParent(first, d.Members[0])
	background.waitForProgress()

	d.reloadNodes(second, first, third)
	d.waitForParent(first, second)
	d.waitForParent(third, first)
	background.waitForProgress()
}

func TestBrokerReloadsMemberAddresses(t *testing.T) {
	d := initDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	d.bootstrapMembers()
	d.StartNodes(d.Members...)
	d.waitForLog(d.Members[0], "member started", 1)
	// The broker's first file names only members that do not run.
	d.writeClusterFile([]*devcluster.Node{{Name: "old1", Address: d.reserveAddress()}, {Name: "old2", Address: d.reserveAddress()}}, d.Brokers...)
	d.StartNodes(d.Brokers...)
	d.waitForLog(d.Brokers[0], "cannot connect to parent", 2)
	d.writeClusterFile(d.Members, d.Brokers...)
	d.reloadNodes(d.Brokers...)
	_, err := d.openSession(d.Brokers...).GetMany(d.Ctx, []string{"key"}, client.Latest())
	requireNoError(t, err)
}

func TestRelayAppliesDenialWhileItsAddressIsInUse(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 2, fanout: 1})
	relay, leaf := d.Brokers[0], d.Brokers[1]
	d.waitForLog(leaf, "broker started", 1)
	previousAddress := relay.Address
	relay.Address = d.reserveAddress()
	occupant, err := net.Listen("tcp", relay.Address)
	requireNoError(t, err)
	defer occupant.Close()
	d.writeClusterFile(d.Members, d.Brokers...)
	d.reloadNodes(leaf)
	d.runAdminCommand(0, "cert", "deny", leaf.Name)
	d.reloadNodes(relay)
	d.waitForLog(relay, "cannot listen for child brokers", 1)
	if conn, err := net.Dial("tcp", previousAddress); err == nil {
		t.Errorf("%s still listens at its previous address %s", relay.Name, conn.RemoteAddr())
	}

	requireNoError(t, occupant.Close())
	d.waitForLog(relay, "listening for child brokers", 1)
	d.reloadNodes(d.Members...)
	d.waitForLog(relay, "denie", 1)
}

func TestReloadAppliesRemovalOfNodeThatPeerAddressNames(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 2, fanout: 2})
	kept, removed := d.Brokers[0], d.Brokers[1]
	d.stopNodes(kept, removed)
	kept.Argv = append(kept.Argv, "--peer-address", removed.Name+"="+removed.Address)
	d.StartNodes(kept)
	d.waitForBrokers(kept)
	d.writeClusterFile(d.Members, kept)
	// The systemd units run the check before each reload.
	testcluster.RunCommand(t, 0, slices.Concat(kept.Argv, []string{"--check"})...)
	d.reloadNodes(kept)

	d.runAdminCommand(0, "cert", "deny", removed.Name)
	d.stopNodes(kept)
	d.StartNodes(kept)
	d.waitForBrokers(kept)
}
