package operations

import (
	"strings"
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
