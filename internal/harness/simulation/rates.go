package simulation

import (
	"io"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	// limitedUser is the Unix user of every client in a schedule with a rate limit.
	limitedUser = 1000
	// workloadPrefix starts every key of the workload, but for those of leases and allgathers.
	workloadPrefix = "job/"
)

// RunWithRateLimit is Run, with clients of one restricted user whose grant has a rate that the workload exceeds.
func RunWithRateLimit(seed uint64, logOutput io.Writer) Result {
	return runSchedule(seed, logOutput, variant{limitsRate: true, hasSlowMachines: seed%4 == 3})
}

// appendLimitedGrant appends the grants of limitedUser to the first entry of a store, if the schedule has a rate.
func (s *settings) appendLimitedGrant(batch []byte) []byte {
	if s.GrantRate == 0 {
		return batch
	}
	var changes wire.PolicyChanges
	for _, prefix := range []string{workloadPrefix, "lease/", "allgather/"} {
		changes = append(changes,
			kv.PolicyChange{Kind: kv.ChangeGrantWrite, User: limitedUser, Prefix: []byte(prefix)},
			kv.PolicyChange{Kind: kv.ChangeSetRate, User: limitedUser, Prefix: []byte(prefix), Bytes: s.GrantRate})
	}
	return statemachine.AppendPolicyChanges(batch, 0, changes)
}

// takeFullAccess precedes the final listing, which no grant covers.
func (c *client) takeFullAccess() {
	for _, conn := range c.connections {
		if conn != nil && c.user != 0 {
			conn.disconnect()
		}
	}
	c.user = 0
}

func (s *schedule) countRateRefusal(err error) {
	if kv.CodeOf(err) == kv.CodeOverloaded {
		s.countEvent("commit refused by a rate limit", strings.Contains(err.Error(), "has a rate limit"))
		s.countEvent("commit timed out in a rate queue", strings.Contains(err.Error(), "waited for its rate limit"))
	}
}
