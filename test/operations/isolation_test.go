package operations

import (
	"context"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

var singleNodeLayout = layout{memberCount: 1, brokerCount: 1, fanout: 1}

func TestPrefixPassesToAnotherUser(t *testing.T) {
	requireRoot(t)
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 2, fanout: 1})
	second, binary := newUserRunner(d, testcluster.BuildBinary(t))
	d.runAdminCommand(0, "grant", "4321", "job/1/", "--quota", "1MiB")
	d.runAdminCommand(0, "grant", "4321", "job/2/")
	d.runAdminCommand(0, "grant", secondUser, "job/3/")
	first := d.openUserSession(4321)
	lease, err := first.GrantLease(d.Ctx, time.Hour)
	requireNoError(t, err)
	d.CommitOperations(first, client.PutOperation("job/1/secret", []byte("1")), client.PutWithLeaseOperation("job/1/leased", nil, lease.ID()))
	pinned, err := first.Snapshot(d.Ctx)
	requireNoError(t, err)
	defer pinned.Close()
	d.CommitOperations(first, client.DeleteOperation("job/1/secret"))
	d.runAdminCommand(0, "revoke", "4321", "job/1/")
	if quotas := d.runAdminCommand(0, "quota", "list"); strings.Contains(quotas, "job/1/") {
		t.Errorf("the quotas after the revocation are %q, expected only the store's", quotas)
	}
	d.runAdminCommand(0, "grant", secondUser, "job/1/")

	requirePermissionDenied(t, "ResumeLease", getError(first.ResumeLease(d.Ctx, lease.ID())))
	requirePermissionDenied(t, "RevokeLease", getError(lease.Revoke(d.Ctx)))
	for command, argument := range map[string]string{"get": "job/1/secret", "list": "job/1/"} {
		requireContains(t, second.start(binary, command, argument, "--at", pinned.Token().String())(2), "precedes the grant")
	}
	second.start(binary, "get", "job/1/leased")(0)
}

// newNamespacedBroker returns the broker's command, in a user namespace whose only user is this process's, with the ID uid.
func (d *deployment) newNamespacedBroker(ctx context.Context, uid int) *exec.Cmd {
	d.T.Helper()
	attributes := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: []syscall.SysProcIDMap{{ContainerID: uid, HostID: syscall.Geteuid(), Size: 1}}}
	argv := d.Brokers[0].Argv
	probe := exec.CommandContext(ctx, argv[0], "version")
	probe.SysProcAttr = attributes
	if err := probe.Run(); err != nil {
		d.T.Skipf("user namespaces are unavailable: %v", err)
	}
	command := exec.CommandContext(ctx, argv[0], append(argv[1:], devcluster.MetricsOffArgument)...)
	command.SysProcAttr, command.Env = attributes, d.Brokers[0].Environment
	return command
}

func TestBrokerRefusesToRunAsOverflowUser(t *testing.T) {
	d := initDeployment(t, singleNodeLayout)
	command := d.newNamespacedBroker(testcluster.NewContext(t, 20*time.Second), 65534)
	output, _ := command.CombinedOutput()
	requireContains(t, string(output), "overflow UID 65534")
	if status := command.ProcessState.ExitCode(); status != 2 {
		t.Errorf("exit status is %d, expected 2", status)
	}
}

func TestGrantOfOverflowUserCoversNoUnmappedUser(t *testing.T) {
	requireRoot(t)
	d := initDeployment(t, singleNodeLayout)
	ctx, cancel := context.WithCancel(d.Ctx)
	defer cancel()
	command := d.newNamespacedBroker(ctx, 1000)
	d.bootstrapMembers()
	d.StartNodes(d.Members...)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	d.runAdminCommand(0, "grant", "65534", "job/1/")
	user, binary := newUserRunner(d, testcluster.BuildBinary(t))
	d.runClientCommand(user.broker, 0, "put", "job/1/a", "1", "--timeout", "1m")
	requireContains(t, user.start(binary, "get", "job/1/a")(2), "permission denied", "user namespace")
}
