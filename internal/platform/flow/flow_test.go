package flow_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/flow"
)

const millisecond = time.Millisecond

func TestRoundJudgesAnswersAgainstTheFirst(t *testing.T) {
	for _, first := range []time.Duration{10 * millisecond, time.Second} {
		round := flow.Round{StartTime: time.Hour}
		if round.IsDecided(2*time.Hour) || !round.RecordAnswer(time.Hour+first) || !round.RecordAnswer(time.Hour+first*5/4) {
			t.Errorf("the round was decided without an answer, or an answer near %v was late", first)
		}
		late := time.Hour + flow.AddMargin(first) + 1
		if round.RecordAnswer(late) || !round.IsDecided(late) || !round.IsTimelyForLeader(late) || round.IsTimelyForLeader(time.Hour+10*first) {
			t.Errorf("after a first answer at %v, only the leader may exceed the margin, and not tenfold", first)
		}
	}
}

// buildScore returns the score of 32 rounds.
func buildScore(isTimely func(round int) bool) (score flow.Score) {
	for round := range 32 {
		score.StartRound()
		if isTimely(round) {
			score.MarkTimely()
		}
	}
	return score
}

func TestOnlyALastingAndCurrentLeadIsDecisive(t *testing.T) {
	timely := buildScore(func(int) bool { return true })
	for name, test := range map[string]struct {
		isTimely            func(round int) bool
		isBeaten, isNoWorse bool
	}{
		"always late": {func(int) bool { return false }, true, false},
		"late once":   {func(round int) bool { return round != 31 }, false, true},
		"noisy":       {func(round int) bool { return round%4 != 3 }, false, false},
		"recovered":   {func(round int) bool { return round >= 16 }, false, true},
	} {
		score := buildScore(test.isTimely)
		if timely.IsDecisivelyBetter(score) != test.isBeaten || score.IsNoWorse(timely) != test.isNoWorse || score.IsDecisivelyBetter(score) {
			t.Errorf("%s: score %032b, expected isBeaten %t and isNoWorse %t", name, score, test.isBeaten, test.isNoWorse)
		}
	}
}

func TestBackoffGrowsWithRepeatedMovesAndResets(t *testing.T) {
	var backoff flow.Backoff
	now := time.Hour
	measureDelay := func() time.Duration {
		startTime := now
		backoff.RecordMove(flow.MinFollowerBackoff, now)
		single := backoff
		if backoff.RecordMove(flow.MinFollowerBackoff, now); backoff != single {
			t.Error("a move during the delay made it grow")
		}
		for !backoff.HasEnded(now) {
			now += time.Second
		}
		return now - startTime
	}
	first, second := measureDelay(), measureDelay()
	now += time.Hour
	if third := measureDelay(); first == 0 || second < 2*first || third != first {
		t.Errorf("the delays are %v, %v and, an hour later, %v", first, second, third)
	}
}

func TestHedgesStayWithinTheirShare(t *testing.T) {
	var budget flow.HedgeBudget
	const requestCount = 100_000
	hedgeCount := 0
	for index := range requestCount {
		budget.ObserveReply(millisecond, time.Duration(index)*millisecond)
		for budget.TakeHedge() {
			hedgeCount++
		}
	}
	if delay := budget.ComputeDelay(); hedgeCount < requestCount/100 || hedgeCount > requestCount/20 || delay < 2*flow.AddMargin(millisecond) {
		t.Errorf("%d of %d requests were hedged and the delay is %v, expected 1%% to 5%% and a raised delay", hedgeCount, requestCount, delay)
	}
}

func TestMedianIgnoresAStallAndFollowsALastingChange(t *testing.T) {
	var budget flow.HedgeBudget
	now := time.Hour
	for _, phase := range []struct{ latency, duration, expected time.Duration }{
		{10 * millisecond, time.Second, 10 * millisecond}, {time.Minute, 50 * millisecond, 10 * millisecond},
		{80 * millisecond, 3 * time.Second, 80 * millisecond}, {millisecond, 3 * time.Second, millisecond},
	} {
		for endTime := now + phase.duration; now < endTime; now += millisecond {
			budget.ObserveReply(phase.latency, now)
		}
		if delay, expected := budget.ComputeDelay(), flow.AddMargin(phase.expected); (delay - expected).Abs() > expected/4 {
			t.Errorf("after %+v the delay is %v, expected about %v", phase, delay, expected)
		}
	}
}

func TestCongestionWindowFollowsTheLatencyOfSmallCommits(t *testing.T) {
	var congestionWindow flow.CongestionWindow
	now := time.Hour
	// runStream sends sentBytes for each commit, and makes commits slow while the congestion window exceeds capacityBytes.
	runStream := func(sentBytes, capacityBytes int) int {
		for range 200 {
			now += 10 * millisecond
			congestionWindow.ObserveProposal(now)
			congestionWindow.RequestBytes(flow.MaxCongestionWindowBytes, now)
			congestionWindow.RecordSent(sentBytes)
			latency := millisecond
			if congestionWindow.GetLimit(now) > capacityBytes {
				latency *= 20
			}
			congestionWindow.ObserveCommit(latency, now)
		}
		return congestionWindow.GetLimit(now)
	}
	congestionWindow.ObserveProposal(now)
	congestionWindow.ObserveCommit(millisecond, now)
	if initial := congestionWindow.GetLimit(now); initial == 0 || runStream(0, flow.MaxCongestionWindowBytes) != initial {
		t.Errorf("a stalled stream changed the congestion window from %d to %d bytes", initial, congestionWindow.GetLimit(now))
	}
	for _, capacityBytes := range []int{2 << 20, 256 << 10} {
		if limit := runStream(capacityBytes, capacityBytes); limit < capacityBytes/2 || limit > capacityBytes*3/2 {
			t.Errorf("the congestion window is %d bytes, expected about %d", limit, capacityBytes)
		}
	}
	if limit := congestionWindow.GetLimit(now + time.Second); limit != flow.MaxCongestionWindowBytes {
		t.Errorf("an idle store has a congestion window of %d bytes, expected %d", limit, flow.MaxCongestionWindowBytes)
	}
}

func TestLargeCommitsPauseOnlyForSmallOnes(t *testing.T) {
	var congestionWindow flow.CongestionWindow
	congestionWindow.ObserveLargeApply(30*millisecond, time.Hour)
	if !congestionWindow.MayApplyLarge(time.Hour) {
		t.Error("an idle store pauses large commits")
	}
	congestionWindow.ObserveProposal(time.Hour)
	if congestionWindow.MayApplyLarge(time.Hour + 10*millisecond) {
		t.Error("a busy store does not pause large commits")
	}
	congestionWindow.ObserveProposal(time.Hour + time.Second)
	if !congestionWindow.MayApplyLarge(time.Hour + time.Second) {
		t.Error("small commits extend the pause")
	}
}

func TestLeaderBackoffGrowsOnlyWhileEveryLeaderIsSlow(t *testing.T) {
	const tick = 50 * time.Millisecond
	// Each leader is slow from healthyTime after its election.
	for healthyTime, expectedCount := range map[time.Duration]int{time.Second: 3, 6 * time.Second: 20} {
		var leadership flow.Leadership
		leadership.RecordMove(0)
		handoverCount, electionTime := 0, time.Duration(0)
		for now := tick; now <= 2*time.Minute; now += tick {
			isSlow := now-electionTime >= healthyTime
			if leadership.ObserveComplaints(isSlow, now); isSlow && leadership.ShouldHandOver(2, 3, now) {
				leadership.RecordMove(now)
				handoverCount, electionTime = handoverCount+1, now
			}
		}
		if handoverCount != expectedCount {
			t.Errorf("leaders that are slow after %v handed over %d times, expected %d", healthyTime, handoverCount, expectedCount)
		}
	}
}

func TestLeaderHandsOverOnlyWithoutAMajorityABurstOrARecentMove(t *testing.T) {
	var leadership flow.Leadership
	for range 1000 {
		leadership.ObserveLoad(100, false)
	}
	for voterCount, complaintCount := range map[int]int{3: 2, 4: 2, 5: 3} {
		if leadership.ShouldHandOver(complaintCount-1, voterCount, 0) || !leadership.ShouldHandOver(complaintCount, voterCount, 0) {
			t.Errorf("with %d voters, expected a handover from exactly %d complaints", voterCount, complaintCount)
		}
	}
	inBurst, afterMove := leadership, leadership
	inBurst.ObserveLoad(10_000, false)
	afterMove.RecordMove(0)
	if leadership.IsBusy() || !inBurst.IsBusy() || afterMove.ShouldHandOver(2, 3, time.Second) || !afterMove.ShouldHandOver(2, 3, time.Hour) {
		t.Error("expected no handover in a burst or 1 s after a move, and one an hour after it")
	}
}
