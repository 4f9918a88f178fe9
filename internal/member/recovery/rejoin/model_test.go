package rejoin

import (
	"flag"
	"slices"
	"strings"
	"testing"
)

var isLarge = flag.Bool("large", false, "model-check larger bounds, which takes about two CPU hours and many GB")

var smallScenarios = []scenario{
	{memberCount: 3, bounds: budget{powerLosses: 1}},
	{memberCount: 3, bounds: budget{diskLosses: 1, backups: 1, elections: 1}},
	{memberCount: 3, bounds: budget{diskLosses: 1, delays: 1}},
	{memberCount: 3, bounds: budget{powerLosses: 1, diskLosses: 1}, pollsAtomically: true},
	{memberCount: 3, bounds: budget{reboots: 2, elections: 1}, pollsAtomically: true},
	{memberCount: 3, bounds: budget{elections: 1, forces: 1, pushes: 1}, pollsAtomically: true},
	{memberCount: 3, bounds: budget{restores: 1, elections: 1, diskLosses: 2, forces: 1, pushes: 1}, extraBadCount: 1, allowsRollback: true, pollsAtomically: true, firstGeneration: 100},
	{memberCount: 5, bounds: budget{diskLosses: 1}},
	{memberCount: 5, bounds: budget{reboots: 2}, pollsAtomically: true},
	{memberCount: 5, bounds: budget{diskLosses: 2}, extraBadCount: 1, allowsRollback: true, pollsAtomically: true},
	{memberCount: 3, bounds: budget{changes: 2, diskLosses: 1}, pollsAtomically: true},
	{memberCount: 3, bounds: budget{changes: 1, diskLosses: 1, elections: 1}, pollsAtomically: true, mustLowerFloor: true},
	{memberCount: 5, bounds: budget{diskLosses: 2}, extraBadCount: 1, allowsTwoRollbacks: true, pollsAtomically: true},
	{memberCount: 3, bounds: budget{powerLosses: 1}, pollsAtomically: true, evidence: evidenceOfFrame},
	buildEvidenceScenario(evidenceOfFrame, budget{}),
	buildEvidenceScenario(evidenceOfRecovery, budget{}),
	buildEvidenceScenario(evidenceOfLearner, budget{}),
	buildEvidenceScenario(evidenceOfRemnant, budget{}),
}

// buildEvidenceScenario adds an emptied and a rolled-back disk of three voters to bounds.
func buildEvidenceScenario(evidence evidenceKind, bounds budget) scenario {
	s := scenario{memberCount: 3, bounds: bounds, extraBadCount: 1, allowsRollback: true, pollsAtomically: true, evidence: evidence}
	s.bounds.diskLosses = 2
	s.bounds.reboots += uint8(countTrue(evidence == evidenceOfRecovery))
	if evidence == evidenceOfLearner {
		s.memberCount, s.learnerCount, s.bounds.changes = 4, 1, 1
	}
	return s
}

var largeScenarios = []scenario{
	buildEvidenceScenario(evidenceOfFrame, budget{backups: 1, elections: 1}),
	buildEvidenceScenario(evidenceOfRecovery, budget{backups: 1, elections: 1}),
	buildEvidenceScenario(evidenceOfRemnant, budget{backups: 1, elections: 1}),
	{memberCount: 5, bounds: budget{diskLosses: 2, elections: 1}, extraBadCount: 1, allowsTwoRollbacks: true, pollsAtomically: true},
	{memberCount: 3, bounds: budget{powerLosses: 1, diskLosses: 1, elections: 1}},
	{memberCount: 3, bounds: budget{reboots: 2, diskLosses: 1, elections: 1}},
	{memberCount: 3, bounds: budget{reboots: 1, diskLosses: 1, delays: 1}},
	{memberCount: 3, bounds: budget{diskLosses: 1, backups: 1, elections: 2, delays: 1}},
	{memberCount: 3, bounds: budget{diskLosses: 2, backups: 1, elections: 2}},
	{memberCount: 3, bounds: budget{powerLosses: 2, diskLosses: 1}, pollsAtomically: true},
	{memberCount: 3, bounds: budget{reboots: 1, diskLosses: 1, elections: 1, forces: 1}, pollsAtomically: true},
	{memberCount: 3, bounds: budget{diskLosses: 2, elections: 1, forces: 1}, extraBadCount: 1, pollsAtomically: true},
	{memberCount: 3, bounds: budget{reboots: 1, elections: 1, forces: 2, pushes: 1}, pollsAtomically: true},
	{memberCount: 3, bounds: budget{forces: 2}, pollsAtomically: true},
	{memberCount: 3, bounds: budget{restores: 1, elections: 1, diskLosses: 1, forces: 1, pushes: 1}, pollsAtomically: true},
	{memberCount: 3, bounds: budget{restores: 1, elections: 1, bootstraps: 1, forces: 1, pushes: 1}, pollsAtomically: true},
	{memberCount: 5, bounds: budget{diskLosses: 1, elections: 1}},
	{memberCount: 5, bounds: budget{reboots: 1, diskLosses: 1}},
	{memberCount: 5, bounds: budget{diskLosses: 1, backups: 1, elections: 2}, pollsAtomically: true},
	{memberCount: 5, bounds: budget{reboots: 1, diskLosses: 1, elections: 1}, pollsAtomically: true},
	{memberCount: 5, bounds: budget{reboots: 2, diskLosses: 1}, pollsAtomically: true},
	{memberCount: 5, bounds: budget{diskLosses: 2, elections: 1}, extraBadCount: 1, pollsAtomically: true},
	{memberCount: 5, bounds: budget{diskLosses: 2, elections: 1}, extraBadCount: 1, allowsRollback: true, pollsAtomically: true},
	{memberCount: 5, bounds: budget{powerLosses: 1}, pollsAtomically: true},
	{memberCount: 5, bounds: budget{diskLosses: 1, forces: 1}, pollsAtomically: true},
	{memberCount: 3, learnerCount: 1, bounds: budget{changes: 2, diskLosses: 1, backups: 1, elections: 1}, pollsAtomically: true},
	{memberCount: 3, learnerCount: 1, bounds: budget{changes: 2, diskLosses: 1, reboots: 1, elections: 1}, pollsAtomically: true},
	{memberCount: 4, learnerCount: 1, bounds: budget{changes: 1, diskLosses: 1, elections: 1}, pollsAtomically: true},
	{memberCount: 4, learnerCount: 1, bounds: budget{changes: 1, powerLosses: 1}, pollsAtomically: true},
	{memberCount: 4, bounds: budget{changes: 2, diskLosses: 1, elections: 1}, pollsAtomically: true},
	{memberCount: 4, learnerCount: 1, demotesVoters: true, bounds: budget{changes: 2, diskLosses: 1}, pollsAtomically: true},
	{memberCount: 4, learnerCount: 1, demotesVoters: true, bounds: budget{changes: 2, reboots: 1}, pollsAtomically: true},
	{memberCount: 4, learnerCount: 1, demotesVoters: true, bounds: budget{changes: 2, elections: 1}, pollsAtomically: true},
	{memberCount: 4, learnerCount: 1, demotesVoters: true, bounds: budget{changes: 3, diskLosses: 1, backups: 1}, pollsAtomically: true},
	{memberCount: 4, demotesVoters: true, bounds: budget{changes: 1, diskLosses: 1, elections: 1}, pollsAtomically: true},
	{memberCount: 3, bounds: budget{changes: 1, diskLosses: 1, elections: 2}, pollsAtomically: true, mustLowerFloor: true},
	{memberCount: 3, bounds: budget{changes: 1, elections: 1, forces: 1}, pollsAtomically: true, mustLowerFloor: true},
}

func TestModelExhaustively(t *testing.T) {
	scenarios := smallScenarios
	if *isLarge {
		scenarios = slices.Concat(smallScenarios, largeScenarios)
	}
	for _, bounded := range scenarios {
		t.Run(bounded.String(), func(t *testing.T) {
			s := &search{scenario: &bounded}
			s.exploreAll()
			reportSearch(t, s)
		})
	}
}

func TestModelRandomly(t *testing.T) {
	seedCount := 25
	if *isLarge {
		seedCount = 100_000
	}
	faults := budget{reboots: 5, powerLosses: 2, diskLosses: 3, backups: 3, elections: 6, delays: 2}
	forced := budget{reboots: 4, powerLosses: 1, diskLosses: 4, backups: 2, elections: 5, delays: 2, forces: 2, pushes: 3}
	restored := budget{reboots: 2, diskLosses: 3, backups: 1, elections: 5, delays: 2, forces: 2, restores: 1, bootstraps: 1, pushes: 3}
	changing := budget{reboots: 3, powerLosses: 1, diskLosses: 3, backups: 3, elections: 6, delays: 2, changes: 4}
	oneLoss := budget{reboots: 5, powerLosses: 2, diskLosses: 1, backups: 1, elections: 6}
	twoLosses := budget{reboots: 3, powerLosses: 1, diskLosses: 2, backups: 2, elections: 6}
	withLearner := func(bounds budget) budget { bounds.changes = 1; return bounds }
	for _, bounded := range []scenario{
		{memberCount: 5, bounds: faults, extraBadCount: 1, allowsTwoRollbacks: true},
		{memberCount: 3, bounds: twoLosses, extraBadCount: 1, allowsRollback: true, evidence: evidenceOfFrame},
		{memberCount: 3, bounds: twoLosses, extraBadCount: 1, allowsRollback: true, evidence: evidenceOfRecovery},
		{memberCount: 3, bounds: twoLosses, extraBadCount: 1, allowsRollback: true, evidence: evidenceOfRemnant},
		{memberCount: 4, learnerCount: 1, bounds: withLearner(twoLosses), extraBadCount: 1, allowsRollback: true, evidence: evidenceOfLearner},
		{memberCount: 3, bounds: oneLoss, evidence: evidenceOfRemnant},
		{memberCount: 4, learnerCount: 1, bounds: withLearner(oneLoss), evidence: evidenceOfLearner},
		{memberCount: 3, bounds: faults},
		{memberCount: 4, bounds: faults},
		{memberCount: 5, bounds: faults},
		{memberCount: 5, bounds: faults, extraBadCount: 2},
		{memberCount: 5, bounds: faults, extraBadCount: 1, allowsRollback: true},
		{memberCount: 3, bounds: forced},
		{memberCount: 3, bounds: restored},
		{memberCount: 3, bounds: forced, extraBadCount: 1},
		{memberCount: 5, bounds: forced, extraBadCount: 3},
		{memberCount: 4, learnerCount: 2, bounds: changing},
		{memberCount: 5, learnerCount: 2, bounds: changing},
		{memberCount: 5, learnerCount: 1, bounds: changing, extraBadCount: 1},
		{memberCount: 4, learnerCount: 1, demotesVoters: true, bounds: changing},
		{memberCount: 5, learnerCount: 2, demotesVoters: true, bounds: changing},
	} {
		t.Run(bounded.String(), func(t *testing.T) {
			s := &search{scenario: &bounded}
			s.exploreRandomly(seedCount)
			reportSearch(t, s)
		})
	}
}

func reportSearch(t *testing.T, s *search) {
	t.Logf("%d states, %d floors lowered by a removal", s.stateCount.Load(), s.loweredFloorCount.Load())
	if counterexample := s.counterexample.Load(); counterexample != nil {
		t.Fatal(*counterexample)
	}
	if s.scenario.mustLowerFloor && s.loweredFloorCount.Load() == 0 {
		t.Error("loweredFloorCount is 0, expected the search to reach ObserveOwnRemoval")
	}
}

func TestModelDetectsDefects(t *testing.T) {
	oneLoss, twoLosses := budget{diskLosses: 1, elections: 1}, budget{diskLosses: 2, elections: 1}
	removal := budget{changes: 1, diskLosses: 1, elections: 1}
	scenarios := map[string]scenario{
		"voting with any disk":   {memberCount: 3, bounds: oneLoss, defect: trustsAnyDisk},
		"comparing only":         {memberCount: 3, bounds: oneLoss, defect: ignoresFloor},
		"2 of 3 answers":         {memberCount: 3, bounds: oneLoss, defect: acceptsMajority},
		"3 of 5 answers":         {memberCount: 5, bounds: oneLoss, defect: acceptsMajority},
		"counting empty disks":   {memberCount: 5, bounds: twoLosses, extraBadCount: 1, pollsAtomically: true, defect: ignoresDamage},
		"two undetected backups": {memberCount: 3, bounds: twoLosses, extraBadCount: 1, pollsAtomically: true, defect: rollsBackManyDisks},
		"counting a rolled-back disk beside an empty one": {
			memberCount: 5, bounds: twoLosses, extraBadCount: 1, allowsRollback: true, pollsAtomically: true, defect: trustsUnrecoveredDisk,
		},
		"acknowledging the own removal": {memberCount: 3, bounds: removal, pollsAtomically: true, defect: acknowledgesRemoval},
		"zero floor at the own removal": {memberCount: 3, bounds: removal, pollsAtomically: true, defect: lowersFloorToZero},
		"demoting before the promotion": {memberCount: 3, demotesVoters: true, bounds: removal, pollsAtomically: true, defect: demotesFirst},
		"two voters without their learner": {
			memberCount: 3, learnerCount: 1, bounds: budget{changes: 2, diskLosses: 1}, pollsAtomically: true, defect: ignoresLearners,
		},
		"keeping the first floor": {
			memberCount: 3, bounds: budget{reboots: 1, diskLosses: 1, elections: 1}, pollsAtomically: true, defect: keepsFirstFloor,
		},
	}
	for evidence := evidenceOfFrame; evidence <= evidenceOfRemnant; evidence++ {
		defective := buildEvidenceScenario(evidence, budget{})
		defective.defect = ignoresEvidence
		scenarios["ignoring "+evidenceNames[evidence][1:]] = defective
	}
	if *isLarge {
		scenarios["floor one entry too low"] = scenario{memberCount: 3, bounds: removal, pollsAtomically: true, defect: lowersFloorTooFar}
		scenarios["floor from a deposed leader"] = scenario{memberCount: 3, bounds: removal, pollsAtomically: true, defect: trustsDeposedLeader}
	}
	for name, defective := range scenarios {
		t.Run(name, func(t *testing.T) {
			s := &search{scenario: &defective}
			s.exploreAll()
			counterexample := s.counterexample.Load()
			if counterexample == nil || strings.HasPrefix(*counterexample, "no progress") != (defective.defect == keepsFirstFloor) {
				t.Fatalf("did not find the expected violation in %d states", s.stateCount.Load())
			}
			t.Logf("after %d states: %s", s.stateCount.Load(), *counterexample)
		})
	}
}

// The members of a script.
const (
	memberA uint8 = iota
	memberB
	memberC
	memberD
	memberE
)

// script runs one schedule that is too deep for exploreAll. It skips the steps that are not enabled.
type script struct{ *model }

func newScript(variant defect) script {
	return script{newModel(&scenario{memberCount: 5, bounds: budget{reboots: 3, diskLosses: 3, elections: 5}, defect: variant})}
}

func (s script) applyIfEnabled(next step) {
	if slices.Contains(s.listSteps(nil), next) {
		s.applyStep(next)
	}
}

func (s script) pollMembers(from uint8, receivers ...uint8) {
	for _, to := range receivers {
		s.applyIfEnabled(step{action: actionExchange, member: from, argument: 1 << to})
	}
}

// wipeAndRejoin empties a member, and takes it as far as phaseCatchUp with the answers of peers.
func (s script) wipeAndRejoin(index uint8, peers ...uint8) {
	s.applyIfEnabled(step{action: actionWipe, member: index})
	for range phaseRecovered {
		s.pollMembers(index, peers...)
	}
}

func (s script) campaign(candidate uint8, voters ...uint8) (entry uint8) {
	entry = s.entryCount
	s.applyIfEnabled(step{action: actionCampaign, member: candidate})
	s.requestVotes(entry, voters...)
	return entry
}

func (s script) requestVotes(entry uint8, voters ...uint8) {
	for _, voter := range voters {
		s.applyIfEnabled(step{action: actionVote, member: voter, argument: entry})
	}
}

func (s script) commitEntry(candidate uint8, followers ...uint8) {
	entry := s.campaign(candidate, followers...)
	for _, index := range append(followers, candidate) {
		s.applyIfEnabled(step{action: actionAppend, member: index, argument: entry, last: entry})
	}
}

// voteTwice has E fence A, and then A vote, lose its disk and vote again in what it takes for a new epoch.
func (s script) voteTwice() {
	s.pollMembers(memberE, memberA)
	s.campaign(memberA, memberB, memberC)
	first := s.campaign(memberB, memberA)
	s.wipeAndRejoin(memberA, memberB, memberC, memberD)
	s.campaign(memberC, memberA, memberD)
	for range phaseRecovered {
		s.pollMembers(memberE, memberB, memberC, memberD)
	}
	s.requestVotes(first, memberE)
}

func TestModelNeedsEstablishedEpochs(t *testing.T) {
	for variant, prepare := range map[defect]func(s script){
		skipsReserve: func(s script) {
			s.applyIfEnabled(step{action: actionReboot, member: memberE})
			s.pollMembers(memberE, memberA, memberB, memberC)
		},
		// E runs three epochs ahead, and two members of its quorum forget its reservation.
		skipsWriteBack: func(s script) {
			for range 3 {
				s.applyIfEnabled(step{action: actionReboot, member: memberE})
				s.pollMembers(memberE, memberA, memberB, memberC)
				s.tickMember(memberE)
			}
			s.pollMembers(memberE, memberC)
			s.wipeAndRejoin(memberC, memberA, memberB, memberD)
			s.commitEntry(memberA, memberB, memberC, memberD)
			s.pollMembers(memberE, memberD)
			s.wipeAndRejoin(memberD, memberA, memberB, memberC)
			s.commitEntry(memberA, memberB, memberC, memberD)
			s.pollMembers(memberE, memberA)
		},
	} {
		for tested, expected := range map[defect]string{noDefect: "", variant: "two leaders in one term"} {
			s := newScript(tested)
			prepare(s)
			s.voteTwice()
			if violation, _, _ := strings.Cut(s.violation, ":"); violation != expected {
				t.Errorf("schedule for defect %d with defect %d: violation is %q, expected %q", variant, tested, s.violation, expected)
			}
		}
	}
}

// A promotes D and E while B and C hear nothing of it, and then returns with its first disk.
func TestModelNeedsNewestMembership(t *testing.T) {
	for variant, expected := range map[defect]string{noDefect: "", ignoresMembership: "acknowledged entry is lost"} {
		s := script{newModel(&scenario{memberCount: 5, learnerCount: 2, bounds: budget{changes: 3, diskLosses: 1, elections: 1}, defect: variant})}
		replicateLog := func(followers ...uint8) {
			last := s.entryCount - 1
			for _, index := range followers {
				s.applyIfEnabled(step{action: actionAppend, member: index, argument: last, last: last})
			}
			s.applyIfEnabled(step{action: actionApply, member: memberA, argument: last})
		}
		replicateLog(memberB)
		for _, change := range [][]uint8{{memberD, memberB}, {memberE, memberB, memberD}, {memberC, memberD, memberE}} {
			s.applyIfEnabled(step{action: actionChange, member: memberA, argument: change[0]})
			replicateLog(change[1:]...)
		}
		s.applyIfEnabled(step{action: actionRollBack, member: memberA})
		for range phaseRecovered {
			s.pollMembers(memberA, memberB, memberC)
		}
		s.campaign(memberB, memberA, memberC)
		if violation, _, _ := strings.Cut(s.violation, ":"); violation != expected || !s.entries[firstWrite+3].isCommitted {
			t.Errorf("defect %d: violation is %q, expected %q after three committed changes", variant, s.violation, expected)
		}
	}
}

// A forces a recovery with B, and its log ends with the removal of B. C can join only after B has recovered.
func TestModelNeedsFloorBeforeOwnRemoval(t *testing.T) {
	for variant, expected := range map[defect]bool{noDefect: true, ignoresOwnRemoval: false} {
		s := script{newModel(&scenario{memberCount: 3, bounds: budget{changes: 1, powerLosses: 1, forces: 1, elections: 1}, defect: variant})}
		s.applyIfEnabled(step{action: actionAppend, member: memberB, argument: firstWrite, last: firstWrite})
		s.applyIfEnabled(step{action: actionChange, member: memberA, argument: memberB})
		s.applyIfEnabled(step{action: actionPowerLoss})
		s.applyIfEnabled(step{action: actionForce, member: memberA, argument: 1 << memberB})
		s.pollMembers(memberA, memberB)
		s.commitEntry(memberA, memberB)
		for range phaseRecovered {
			s.pollMembers(memberC, memberA, memberB)
		}
		if hasJoined := s.runsRaftIn(memberC, 2); hasJoined != expected || s.violation != "" {
			t.Errorf("defect %d: hasJoined is %t with violation %q, expected %t without one", variant, hasJoined, s.violation, expected)
		}
	}
}

// B replaces A by the spare D while A hears nothing of it. Then B loses its disk, and C returns with its first one.
func TestModelNeedsSpareBesideTwoBadDisks(t *testing.T) {
	for variant, expected := range map[defect]string{noDefect: "", ignoresLearners: "acknowledged entry is lost"} {
		s := script{newModel(&scenario{
			memberCount: 4, learnerCount: 1, demotesVoters: true, extraBadCount: 1, allowsRollback: true,
			bounds: budget{changes: 2, diskLosses: 2, elections: 2}, defect: variant,
		})}
		replicateLog := func() {
			last := s.entryCount - 1
			for _, action := range []action{actionAppend, actionApply} {
				for _, index := range []uint8{memberB, memberC, memberD} {
					s.applyIfEnabled(step{action: action, member: index, argument: last, last: last * uint8(countTrue(action == actionAppend))})
				}
			}
		}
		s.campaign(memberB, memberC)
		replicateLog()
		for _, subject := range []uint8{memberD, memberA} {
			s.applyIfEnabled(step{action: actionChange, member: memberB, argument: subject})
			replicateLog()
		}
		isReplaced := s.entries[firstWrite+3].isCommitted
		s.applyIfEnabled(step{action: actionWipe, member: memberB})
		s.applyIfEnabled(step{action: actionRollBack, member: memberC})
		for range 2 * phaseRecovered {
			s.pollMembers(memberB, memberA, memberC)
			s.pollMembers(memberC, memberA, memberB)
		}
		s.campaign(memberA, memberB, memberC)
		if violation, _, _ := strings.Cut(s.violation, ":"); violation != expected || !isReplaced {
			t.Errorf("defect %d: violation is %q and isReplaced is %t, expected %q after a committed replacement", variant, s.violation, isReplaced, expected)
		}
	}
}
