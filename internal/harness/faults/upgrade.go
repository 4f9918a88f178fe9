package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/poll"
)

// NewUpgradePlan returns a plan that upgrades the cluster of NewPlan(seed) from Options.PreviousBinary, and so raises
// the feature level, while any node may fail. The upgrade replaces the faults of disks.
func NewUpgradePlan(seed uint64) Plan {
	plan, random := NewPlan(seed), rand.New(rand.NewPCG(seed, 1))
	plan.StartsOnPreviousRelease, plan.AbandonsArrivals = true, true
	plan.Sequences[0] = append([]Fault{{Kind: Upgrade, Target: Leader, Delay: time.Second, Duration: 3 * time.Second}},
		drawSequence(random, nodeKinds, []Target{Leader, Relay, Leaf})[0])
	return plan
}

// upgradeNodes restarts each node from Options.Binary, in the order of docs/upgrade.md, and waits for the newest feature level.
func (f *activeFault) upgradeNodes(ctx context.Context) {
	for _, upgraded := range f.nodes {
		unlock := lockNodes(upgraded)
		f.logEvent("upgrade %s at feature level %d", upgraded.Name, f.load.monitor.getStatus().FeatureLevel)
		upgraded.terminateProcess()
		upgraded.drawBinary = func() string { return f.options.Binary }
		upgraded.startProcess()
		unlock()
		poll.Sleep(ctx, f.Duration/time.Duration(len(f.nodes)))
	}
	f.reportFailure(f.load.monitor.waitForStatus(ctx, checkNewestLevel))
}

func checkNewestLevel(status client.Status) error {
	for _, member := range status.Members {
		if member.SupportedFeatureLevel != status.FeatureLevel {
			return fmt.Errorf("the store has feature level %d, and %s supports level %d", status.FeatureLevel, member.Name, member.SupportedFeatureLevel)
		}
	}
	return checkMembersServe(status)
}
