package operations

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestRunningSchedulerFollowsReplacementOfAllMembers(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	contents := d.readFile(d.ClusterFile)
	d.writeFile(d.ClusterFile, strings.ReplaceAll(contents, d.Members[0].Address, d.reserveAddress()))
	jobs := d.issueScheduler()
	d.writeFile(d.ClusterFile, contents)
	_, err := jobs.EndJob(d.Ctx, "job/1/")
	requireNoError(t, err)
}

func TestSchedulerCallsInFlightSucceedDuringAuthorityRotation(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	// A client that trusts both CAs has no failure at the step reissue, so it still uses its old certificate at the step drop.
	d.rotateAuthority("trust")
	jobs := d.issueScheduler()
	var callers sync.WaitGroup
	var isStopped atomic.Bool
	defer callers.Wait()
	defer isStopped.Store(true)
	for index := range 16 {
		callers.Go(func() {
			for !isStopped.Load() {
				if _, err := jobs.EndJob(d.Ctx, fmt.Sprintf("job/%d/", index)); err != nil {
					t.Errorf("EndJob of caller %d failed: %v", index, err)
					return
				}
			}
		})
	}
	d.rotateAuthority("reissue")
	d.rotateAuthority("drop")
}

func (d *deployment) rotateAuthority(step string) {
	d.runAdminCommand(0, "cert", "rotate-ca", step)
	d.reloadNodes(d.Nodes()...)
}
