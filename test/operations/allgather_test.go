package operations

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
)

func TestAllgatherUsesEachRanksGrantsAndQuota(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 2, fanout: 1})
	d.runAdminCommand(0, "grant", "4321", "job/1/", "--quota", "16KiB")
	d.runAdminCommand(0, "grant", "4322", "job/1/shared/")
	owner, guest := d.openUserSession(4321), d.openUserSession(4322)
	const name = "job/1/shared/addresses"
	if _, err := guest.Allgather(d.Ctx, "job/1/addresses", 0, 1, nil); !errors.Is(err, client.ErrPermissionDenied) {
		t.Errorf("an allgather outside the grant returned %v", err)
	}
	if _, err := owner.Allgather(d.Ctx, name, 0, 2, make([]byte, 17<<10)); !errors.Is(err, client.ErrQuotaExceeded) {
		t.Errorf("an allgather above the quota returned %v", err)
	}
	// Each round takes most of the quota, and returns it.
	var ranks errgroup.Group
	for rank, session := range []*client.Session{owner, guest} {
		ranks.Go(func() error {
			for round := range byte(3) {
				value := bytes.Repeat([]byte{round}, 6<<10)
				if values, err := session.Allgather(d.Ctx, name, rank, 2, value); err != nil || !bytes.Equal(values[1-rank], value) {
					return fmt.Errorf("rank %d got %.8q in round %d: %w", rank, values, round, err)
				}
			}
			return nil
		})
	}
	requireNoError(t, ranks.Wait())
}
