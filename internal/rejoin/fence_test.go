package rejoin

import "testing"

func TestFenceIsRevokedOnlyIfAllReportersWereRemoved(t *testing.T) {
	restored := State{Store: 20, Lineage: NewRestoredLineage(testDisk.Store)}
	for name, test := range map[string]struct {
		verdict                        Verdict
		reporters                      []uint64
		recoveries                     RecoveryEpochs
		expectsDamage, expectsRecovery bool
	}{
		"removed reporter":      {verdict: VerdictIntact, reporters: []uint64{3}},
		"remaining reporter":    {verdict: VerdictIntact, reporters: []uint64{2, 3}, expectsDamage: true, expectsRecovery: true},
		"store that lists name": {verdict: VerdictIntact, reporters: []uint64{3, 0, 3}, expectsDamage: true, expectsRecovery: true},
		"lost witness":          {verdict: VerdictUnknown, reporters: []uint64{3}, expectsRecovery: true},
		"rolled-back disk":      {verdict: VerdictRolledBack, reporters: []uint64{3}, expectsDamage: true, expectsRecovery: true},
		"superseded process": {
			verdict: VerdictIntact, reporters: []uint64{3}, recoveries: newRecoveryEpochs(1, 1), expectsDamage: true, expectsRecovery: true,
		},
	} {
		m := New(Config{ID: 1, Voters: []uint64{1, 2, 3}, Verdict: test.verdict, Nonce: testNonce}, testDisk)
		for _, reporter := range test.reporters {
			m.ObserveElectedStore(restored, false, reporter)
			for range answerLifetimeTicks + 1 {
				if m.Tick(testDisk, false).StartRaft {
					t.Fatalf("%s: Raft started while reporter %d was a voter", name, reporter)
				}
			}
		}
		m.ObserveRecoveries(test.recoveries)
		m.SetMembers(1, []uint64{1, 2, 4}, nil)
		if output := m.Tick(testDisk, false); m.state.IsDamaged != test.expectsDamage || output.StartRaft == test.expectsRecovery {
			t.Errorf("%s: IsDamaged is %t and StartRaft is %t, expected %t and %t",
				name, m.state.IsDamaged, output.StartRaft, test.expectsDamage, !test.expectsRecovery)
		}
	}
}
