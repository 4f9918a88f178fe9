package operations

import (
	"errors"
	"strings"
	"testing"
)

func TestRevokedArrivalReleasesNobody(t *testing.T) {
	d := startDeployment(t, singleNodeLayout)
	d.runAdminCommand(0, "grant", "4321", "job/1/")
	d.runAdminCommand(0, "grant", "4321", "job/2/")
	session, results := d.openUserSession(4321), make(chan error, 1)
	go func() { results <- getError(session.Barrier(d.Ctx, "job/1/start", 0, 3)) }()
	waitForMissingRanks := func(expected string) {
		waitUntil(d.Ctx, t, func() error {
			output := runRootcast(t, 2, "barrier", "job/1/start", "--rank", "1", "--size", "3", "--timeout", "1s", "--endpoint", d.Brokers[0].Endpoint)
			if !strings.Contains(output, expected) {
				return errors.New(output)
			}
			return nil
		})
	}
	waitForMissingRanks("ranks: 2")
	d.runAdminCommand(0, "revoke", "4321", "job/1/")
	requirePermissionDenied(t, "revoked Barrier", <-results)
	waitForMissingRanks("ranks: 0, 2")
}
