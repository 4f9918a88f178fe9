package rejoin

import (
	"slices"
	"testing"
)

func TestFenceIsRevokedOnlyIfAllReportersWereRemoved(t *testing.T) {
	restored := State{Store: 20, Lineage: NewRestoredLineage(testDisk.Store)}
	for name, test := range map[string]struct {
		verdict                        Verdict
		reporters                      []string
		recoveries                     RecoveryEpochs
		expectsDamage, expectsRecovery bool
	}{
		"removed reporter":      {verdict: VerdictIntact, reporters: []string{"m3"}},
		"remaining reporter":    {verdict: VerdictIntact, reporters: []string{"m2", "m3"}, expectsDamage: true, expectsRecovery: true},
		"store that lists name": {verdict: VerdictIntact, reporters: []string{"m3", "", "m3"}, expectsDamage: true, expectsRecovery: true},
		"re-added reporter":     {verdict: VerdictIntact, reporters: []string{"m4"}, expectsDamage: true, expectsRecovery: true},
		"lost witness":          {verdict: VerdictUnknown, reporters: []string{"m3"}, expectsRecovery: true},
		"rolled-back disk":      {verdict: VerdictRolledBack, reporters: []string{"m3"}, expectsDamage: true, expectsRecovery: true},
		"superseded process": {
			verdict: VerdictIntact, reporters: []string{"m3"}, recoveries: newRecoveryEpochs(1, 1), expectsDamage: true, expectsRecovery: true,
		},
	} {
		names := []string{"m1", "m2", "m3", "m4"}
		hasMember := func(name string) bool { return slices.Contains(names, name) }
		version := uint64(0)
		m := New(Config{
			ID: 1, Voters: []uint64{1, 2, 3, 4}, Verdict: test.verdict, Nonce: testNonce,
			HasMember: hasMember, GetMembershipVersion: func() uint64 { return version },
		}, testDisk)
		for _, reporter := range test.reporters {
			m.ObserveElectedStore(restored, false, reporter)
			for range answerLifetimeTicks + 1 {
				if m.Tick(testDisk, false).StartRaft {
					t.Fatalf("%s: Raft started while reporter %q was a voter", name, reporter)
				}
			}
		}
		m.ObserveRecoveries(test.recoveries)
		names, version = []string{"m1", "m2", "m4"}, 3
		m.SetMembers(1, []uint64{1, 2, 5}, nil)
		if output := m.Tick(testDisk, false); m.state.IsDamaged != test.expectsDamage || output.StartRaft == test.expectsRecovery {
			t.Errorf("%s: IsDamaged is %t and StartRaft is %t, expected %t and %t",
				name, m.state.IsDamaged, output.StartRaft, test.expectsDamage, !test.expectsRecovery)
		}
	}
}

func TestRestartedMemberRevokesFenceOnlyWithIntactDisk(t *testing.T) {
	const fenceVersion = 2
	for name, test := range map[string]struct {
		verdict                    Verdict
		version                    uint64
		isOldLevel                 bool
		expectsDamage, expectsRaft bool
	}{
		"intact witness":    {verdict: VerdictIntact, version: fenceVersion + 1, expectsRaft: true},
		"lost witness":      {verdict: VerdictUnknown, version: fenceVersion + 1},
		"rolled-back disk":  {verdict: VerdictRolledBack, version: fenceVersion + 1, expectsDamage: true},
		"older membership":  {verdict: VerdictIntact, version: fenceVersion - 2, expectsDamage: true},
		"old feature level": {verdict: VerdictIntact, version: fenceVersion + 1, isOldLevel: true, expectsDamage: true},
	} {
		version, disk := uint64(fenceVersion), testDisk
		config := Config{
			ID: 1, Voters: []uint64{1, 2, 3}, Verdict: VerdictIntact, SupportsRecoveries: func() bool { return !test.isOldLevel },
			HasMember: func(string) bool { return version == fenceVersion }, GetMembershipVersion: func() uint64 { return version },
		}
		disk.State = *New(config, disk).ObserveElectedStore(State{Store: 20, Lineage: NewRestoredLineage(disk.Store)}, false, "m4").Save
		config.Verdict, version = test.verdict, test.version
		m := New(config, disk)
		if output := m.Tick(disk, false); m.state.IsDamaged != test.expectsDamage || output.StartRaft != test.expectsRaft {
			t.Errorf("%s: IsDamaged is %t and StartRaft is %t, expected %+v", name, m.state.IsDamaged, output.StartRaft, test)
		}
	}
}

// The voter may have missed the forced recovery that undid its restore.
func TestRestoredVoterNeedsLeaderToStopForcedStore(t *testing.T) {
	restored := Disk{State: State{Store: 2, Lineage: NewRestoredLineage(1)}, Last: Position{Term: InitialTerm + 1}}
	forced := State{Store: 3, Generation: 1}
	for _, hasLeader := range []bool{false, true} {
		if isReported := restored.ShouldReportServing(forced, hasLeader); isReported != hasLeader {
			t.Errorf("ShouldReportServing is %t with hasLeader %t", isReported, hasLeader)
		}
	}
}
