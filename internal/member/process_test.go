package member_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/poll"
)

const processTimeout = 2 * time.Minute

func requireNoError(tb testing.TB, errs ...error) {
	tb.Helper()
	if err := errors.Join(errs...); err != nil {
		tb.Fatal(err)
	}
}

func pollUntil(ctx context.Context, t *testing.T, description string, condition func() bool) {
	t.Helper()
	for !condition() {
		if !poll.Sleep(ctx, 50*time.Millisecond) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// TestProcessesRecover takes one store through a wiped disk, a site-wide power loss and a forced recovery.
func TestProcessesRecover(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{MemberCount: 3, BrokerCount: 1})
	ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
	defer cancel()
	connection := testcluster.Dial(t, cluster.Brokers...)
	token, err := connection.NewSession().Put(ctx, "key", []byte("value"))
	requireNoError(t, err)
	requireValue := func() client.Token {
		t.Helper()
		entry, err := connection.NewSession().Get(ctx, "key", client.Latest())
		if err != nil || string(entry.Value) != "value" {
			t.Fatalf("Get returned (%q, %v), expected %q", entry.Value, err, "value")
		}
		return entry.Snapshot
	}
	waitForAllMembers := func() {
		t.Helper()
		pollUntil(ctx, t, "all members serve", func() bool {
			status, err := connection.Status(ctx)
			return err == nil && !slices.ContainsFunc(status.Members, func(member kv.MemberStatus) bool {
				return member.Role == kv.RoleRecovering || member.Role == kv.RoleUnreachable || member.RootHash != status.RootHash
			})
		})
	}
	cutPower := func() {
		for _, member := range cluster.Members {
			requireNoError(t, member.Kill(), os.RemoveAll(member.WitnessDirectory))
		}
	}
	first, second, third := cluster.Members[0], cluster.Members[1], cluster.Members[2]

	requireNoError(t, first.Kill(), os.RemoveAll(first.DataDirectory), first.Start())
	waitForAllMembers()

	cutPower()
	requireNoError(t, first.Start(), second.Start(), third.Start())
	if snapshot := requireValue(); snapshot.Store != token.Store {
		t.Errorf("the store is %s after a power loss, expected %s", snapshot.Store, token.Store)
	}
	waitForAllMembers()

	cutPower()
	requireNoError(t, os.RemoveAll(first.DataDirectory), first.Start(), second.Start())
	pollUntil(ctx, t, "status awaits the third member", func() bool {
		status, err := connection.Status(ctx)
		return err == nil && slices.Equal(status.AwaitedMembers, []string{third.Name})
	})
	pollUntil(ctx, t, "force-recover succeeds", func() bool {
		output, err := exec.CommandContext(ctx, testcluster.BuildBinary(t), "member", "force-recover", "--cluster", cluster.ClusterFile).CombinedOutput()
		if err != nil && !strings.Contains(string(output), "try again") {
			t.Fatalf("force-recover failed: %v\n%s", err, output)
		}
		return err == nil
	})
	pollUntil(ctx, t, "the broker serves the new store", func() bool {
		entry, err := connection.NewSession().Get(ctx, "key", client.Eventual())
		return err == nil && entry.Snapshot.Store != token.Store
	})
	if snapshot := requireValue(); snapshot.Store == token.Store {
		t.Errorf("the store is still %s after a forced recovery", snapshot.Store)
	}
	if _, err := connection.NewSession().Get(ctx, "key", client.AtLeast(token)); !errors.Is(err, client.ErrWrongStore) {
		t.Errorf("a read with an old token returned %v, expected ErrWrongStore", err)
	}
	requireNoError(t, third.Start())
	waitForAllMembers()
}
