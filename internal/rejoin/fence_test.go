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
		m := New(Config{ID: 1, Voters: []uint64{1, 2, 3, 4}, Verdict: test.verdict, Nonce: testNonce, HasMember: hasMember}, testDisk)
		for _, reporter := range test.reporters {
			m.ObserveElectedStore(restored, false, reporter)
			for range answerLifetimeTicks + 1 {
				if m.Tick(testDisk, false).StartRaft {
					t.Fatalf("%s: Raft started while reporter %q was a voter", name, reporter)
				}
			}
		}
		m.ObserveRecoveries(test.recoveries)
		names = []string{"m1", "m2", "m4"}
		m.SetMembers(1, []uint64{1, 2, 5}, nil)
		if output := m.Tick(testDisk, false); m.state.IsDamaged != test.expectsDamage || output.StartRaft == test.expectsRecovery {
			t.Errorf("%s: IsDamaged is %t and StartRaft is %t, expected %t and %t",
				name, m.state.IsDamaged, output.StartRaft, test.expectsDamage, !test.expectsRecovery)
		}
	}
}
