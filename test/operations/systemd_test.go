package operations

import (
	"net"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// listenForNotifications sets NOTIFY_SOCKET for node, and returns a function that checks the next datagram.
func (d *deployment) listenForNotifications(node *devcluster.Node) (requireNotification func(pattern string)) {
	path := filepath.Join(d.Directory, node.Name+".notify")
	conn, err := net.ListenPacket("unixgram", path)
	requireNoError(d.T, err)
	d.T.Cleanup(func() { _ = conn.Close() })
	deadline, _ := d.Ctx.Deadline()
	requireNoError(d.T, conn.SetDeadline(deadline))
	node.Environment = append(node.Environment, "NOTIFY_SOCKET="+path)
	return func(pattern string) {
		d.T.Helper()
		datagram := make([]byte, 4096)
		size, _, err := conn.ReadFrom(datagram)
		if err != nil || !regexp.MustCompile("^"+pattern+"$").Match(datagram[:size]) {
			d.T.Fatalf("%s sent %q, %v; expected %q", node.Name, datagram[:size], err, pattern)
		}
	}
}

// readUnitCommand returns the arguments of the first command with key in a unit file, followed by node's own flags.
func (d *deployment) readUnitCommand(unit, key string, node *devcluster.Node) []string {
	_, command, _ := strings.Cut(d.readFile(filepath.Join("../../deploy", unit)), "\n"+key+"=")
	command, _, _ = strings.Cut(command, "\n")
	_, flags, _ := strings.Cut(strings.Join(node.Argv, " "), " --")
	flags = strings.Replace(flags, "--name "+node.Name, "", 1)
	return strings.Fields(strings.NewReplacer("/usr/bin/rootcast", node.Argv[0], "$ROOTCAST_FLAGS", "--"+flags).Replace(command))
}

func TestUnitCommandsNotifyWithoutMajority(t *testing.T) {
	d := initDeployment(t, chainLayout)
	d.bootstrapMembers()
	for unit, node := range map[string]*devcluster.Node{"rootcast-member.service": d.Members[0], "rootcast-broker.service": d.Brokers[0]} {
		requireNotification := d.listenForNotifications(node)
		if strings.Contains(d.readFile(filepath.Join("../../deploy", unit)), "%l") {
			t.Errorf("%s has the specifier %%l, which systemd 239 lacks", unit)
		}
		node.Environment = append(node.Environment, "ROOTCAST_NAME="+node.Name)
		checkArgv := append([]string{"env", "ROOTCAST_NAME=" + node.Name}, d.readUnitCommand(unit, "ExecReload", node)...)
		node.Argv = d.readUnitCommand(unit, "ExecStart", node)
		d.StartNodes(node)
		requireNotification("READY=1\nSTATUS=")
		conn, err := net.Dial("tcp", node.Address)
		requireNoError(t, err)
		requireNoError(t, conn.Close())

		valid := d.readFile(d.ClusterFile)
		for _, test := range []struct {
			contents, status string
			checkStatus      int
		}{{"format = 9", "reload failed: .*format is 9.*", 2}, {valid, "", 0}} {
			d.writeFile(d.ClusterFile, test.contents)
			testcluster.RunCommand(t, test.checkStatus, checkArgv...)
			requireNoError(t, node.Signal(syscall.SIGHUP))
			requireNotification(`RELOADING=1\nMONOTONIC_USEC=\d+`)
			requireNotification("READY=1\nSTATUS=" + test.status)
		}
		d.stopNodes(node)
		requireNotification("STOPPING=1")
	}
}
