package flow_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/flow"
)

func TestOnlyALargeAndLastingGainIsDecisive(t *testing.T) {
	for _, test := range []struct {
		current, alternative time.Duration
		roundCount           int
		isDecisive           bool
	}{
		{8 * millisecond, 3 * millisecond, 10_000, false},
		{60 * millisecond, 40 * millisecond, 10_000, false},
		{23 * millisecond, 3 * millisecond, 10, false},
		{23 * millisecond, 3 * millisecond, 20, true},
		{10 * millisecond, 3 * millisecond, 200, true},
	} {
		var gain flow.Gain
		for range test.roundCount {
			gain.AddRound(test.current, test.alternative)
		}
		if gain.IsDecisive() != test.isDecisive {
			t.Errorf("the gain is %v, expected %+v", time.Duration(gain), test)
		}
		for range 50 {
			gain.AddRound(test.alternative, test.alternative)
		}
		if gain != 0 {
			t.Errorf("after %+v and 50 equal rounds the gain is %v, expected 0", test, time.Duration(gain))
		}
	}
}

func TestChildWithSufficientGainFollowsItsSiblings(t *testing.T) {
	var gain flow.Gain
	for !gain.IsSufficient() {
		gain.AddChildRound(12*millisecond, 2*millisecond)
	}
	if gain.IsDecisive() {
		t.Fatal("the gain is decisive as soon as it is sufficient")
	}
	for range 25 {
		gain.AddChildRound(4*millisecond, 2*millisecond)
	}
	if !gain.IsDecisive() {
		t.Errorf("the gain is %v after the parent was relieved, expected a decisive one", time.Duration(gain))
	}
}

func TestJitterOfAlternativeHidesOnlyASmallGain(t *testing.T) {
	for _, test := range []struct {
		current, deviation time.Duration
		isDecisive         bool
	}{
		{11 * millisecond, millisecond / 10, true},
		{11 * millisecond, millisecond, false},
		{15 * millisecond, 2 * millisecond, true},
	} {
		var gain flow.Gain
		var jitter flow.Jitter
		for round := range 1000 {
			alternative := 3*millisecond + time.Duration(round%2*2-1)*test.deviation
			jitter.AddLatency(alternative)
			gain.AddChildRound(test.current-jitter.ComputeExcessNoise(), alternative)
		}
		if gain.IsDecisive() != test.isDecisive {
			t.Errorf("the gain is %v, expected %+v", time.Duration(gain), test)
		}
	}
}

func TestBaselineFollowsOnlyRepeatedRecentLatencies(t *testing.T) {
	const usual, high = 20 * millisecond, 100 * millisecond
	var baseline flow.Baseline
	now := time.Hour
	for _, phase := range []struct{ pause, duration, latency, expected time.Duration }{
		{0, 500 * millisecond, usual, 0},
		{0, 5 * time.Second, usual, usual},
		{0, 750 * millisecond, high, usual},
		{0, 250 * millisecond, high, high},
		{0, 3 * time.Second, usual, high},
		{0, 250 * millisecond, usual, usual},
		{0, 2 * time.Second, high, high},
		{time.Minute, 250 * millisecond, high, 0},
		{0, 5 * time.Second, 5 * millisecond, 0},
	} {
		var actual time.Duration
		now += phase.pause
		for endTime := now + phase.duration; now < endTime; now += 10 * millisecond {
			baseline.AddSample(phase.latency, now)
			actual = baseline.ComputeLatency(now)
		}
		if actual != phase.expected {
			t.Fatalf("the baseline is %v after %+v", actual, phase)
		}
	}
}

func TestHedgeGateIsLateWhileATimedCommitIs(t *testing.T) {
	var gate flow.HedgeGate
	now, wasLate := time.Hour, false
	gate.StartSample(now - 10*millisecond)
	gate.FinishSample(now, nil)
	for _, latency := range []time.Duration{12 * millisecond, 50 * millisecond, 12 * millisecond, 12 * millisecond} {
		if !gate.StartSample(now) || gate.StartSample(now) {
			t.Fatal("expected exactly one timed commit")
		}
		now += latency
		isLate := latency == 50*millisecond
		if gate.IsLate(now) != (isLate || wasLate) {
			t.Errorf("IsLate is %t with a commit of age %v in flight", gate.IsLate(now), latency)
		}
		if gate.FinishSample(now, nil); gate.IsLate(now) != isLate {
			t.Errorf("IsLate is %t after a commit of %v", !isLate, latency)
		}
		wasLate = isLate
	}
}

func TestCatchUpAfterAPauseIsDetectedBeforeFollowersComplain(t *testing.T) {
	const load, complaintTicks = 1000, 12
	var leadership flow.Leadership
	runTicks := func(tickCount int, delivery float64) {
		for range tickCount {
			leadership.ObserveLoad(load, false)
			leadership.ObserveDelivery(delivery)
		}
	}
	runTicks(400, load/2)
	if leadership.IsBusy() {
		t.Error("a slow leader stays without a catch-up")
	}
	runTicks(complaintTicks, 1.15*load)
	if !leadership.IsBusy() {
		t.Errorf("the leader hands over %d ticks into a catch-up", complaintTicks)
	}
	runTicks(100, 1.15*load)
	if runTicks(30, load); !leadership.IsBusy() {
		t.Error("the leader hands over while the followers' scores include the catch-up")
	}
	if runTicks(20, load); leadership.IsBusy() {
		t.Error("the leader stays 50 ticks after a catch-up")
	}
}
