package operations

import (
	"errors"
	"testing"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
)

func TestFenceUsesEachRanksGrantsAndQuota(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 2, fanout: 1})
	d.runAdminCommand(0, "grant", "4321", "job/1/", "--quota", "4KiB")
	d.runAdminCommand(0, "grant", "4322", "job/1/shared/")
	owner, guest := d.openUserSession(4321), d.openUserSession(4322)
	const name = "job/1/shared/start"
	for _, refused := range []struct {
		session   *client.Session
		name      string
		operation client.Operation
		expected  error
	}{
		{guest, name, client.PutOperation("job/1/refused", nil), client.ErrPermissionDenied},
		{guest, "job/1/start", client.PutOperation("job/1/shared/refused", nil), client.ErrPermissionDenied},
		{owner, name, client.PutOperation("job/1/refused", make([]byte, 8<<10)), client.ErrQuotaExceeded},
	} {
		_, err := refused.session.Fence(d.Ctx, refused.name, 0, 2, refused.operation)
		if !errors.Is(err, refused.expected) || errors.Is(err, client.ErrWritesApplied) {
			t.Errorf("the fence with key %q returned %v, expected only %v", refused.operation.Key, err, refused.expected)
		}
		if _, err := owner.Get(d.Ctx, refused.operation.Key, client.Latest()); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("the read of the refused key %q returned %v, expected ErrNotFound", refused.operation.Key, err)
		}
	}
	var ranks errgroup.Group
	for rank, session := range []*client.Session{owner, guest} {
		ranks.Go(func() error {
			return getError(session.Fence(d.Ctx, name, rank, 2, client.AddOperation("job/1/shared/count", 1)))
		})
	}
	requireNoError(t, ranks.Wait())
	count, err := guest.Get(d.Ctx, "job/1/shared/count")
	if requireNoError(t, err); string(count.Value) != "2" {
		t.Errorf("the count is %q, expected 2", count.Value)
	}
}
