package proposal

import (
	"maps"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/platform/flow"
	"holloway.example/rootcast/internal/state/statemachine"
)

func TestInboxWakesLoopOnceForRequestsThatArriveTogether(t *testing.T) {
	world := simulated.NewWorld(1)
	inbox := &Inbox{Loop: world.NewProcess(event.Peer{}).NewLoop()}
	var requestCounts []int
	inbox.Drain = func() {
		proposals, confirmations, _ := inbox.TakeRequests()
		requestCounts = append(requestCounts, len(proposals)+len(confirmations))
	}
	inbox.Propose([]byte("first"), nil)
	world.Run(time.Second)
	inbox.ReadIndex(nil)
	inbox.Propose([]byte("second"), nil)
	world.Run(time.Second)
	if !slices.Equal(requestCounts, []int{1, 2}) {
		t.Errorf("the drains took %v requests, expected 1 and 2", requestCounts)
	}
}

// recordingLog commits each entry at once.
type recordingLog struct{ entryBytes []int }

func (l *recordingLog) ProposeFragment(batch Batch) (uint64, error) {
	l.entryBytes = append(l.entryBytes, len(batch.Data))
	return uint64(len(l.entryBytes)), nil
}

func (*recordingLog) GetFragmentBytes() int { return base.MaxEntryBytes }

func TestStagerWithdrawsOnlyUnstartedCommits(t *testing.T) {
	stager, log := Stager{CongestionWindow: new(flow.CongestionWindow)}, new(recordingLog)
	stager.SetRole(1, true)
	refusals := map[uint64]error{}
	for _, tag := range []uint64{1, 2} {
		stager.Stage(Batch{Data: statemachine.AppendCommit(nil, tag, make([]byte, 24<<20)), Refused: func(err error) { refusals[tag] = err }})
		stager.ProposeFragments(log, 0, 0, time.Hour)
	}
	if len(log.entryBytes) == 0 || slices.Max(log.entryBytes) > base.MaxEntryBytes+64 {
		t.Fatalf("the entries have %v bytes, expected fragments of at most about %d", log.entryBytes, base.MaxEntryBytes)
	}
	stager.WithdrawCommit(1)
	stager.WithdrawCommit(2)
	stager.SetRole(2, false)
	if expected := (map[uint64]error{1: base.ErrNoLeader, 2: ErrWithdrawn}); !maps.Equal(refusals, expected) || stager.ByteCount != 0 {
		t.Errorf("refusals are %v with %d staged bytes, expected %v and 0", refusals, stager.ByteCount, expected)
	}
}

func TestStallOfLeaderDoesNotDelayLaterLargeCommits(t *testing.T) {
	stager := Stager{CongestionWindow: new(flow.CongestionWindow)}
	log, now := new(recordingLog), time.Hour
	// advanceLog passes duration beside small commits, and then applies every entry.
	advanceLog := func(duration time.Duration) {
		index := uint64(len(log.entryBytes))
		stager.observeProgress(index, 0, now)
		now += duration
		stager.CongestionWindow.ObserveProposal(now)
		stager.ProposeFragments(log, index, index, now)
	}
	stager.Stage(Batch{Data: statemachine.AppendCommit(nil, 1, make([]byte, 64<<10))})
	stager.ProposeFragments(log, 0, 0, now)
	advanceLog(10 * time.Second)
	stager.Stage(Batch{Data: statemachine.AppendCommit(nil, 2, make([]byte, 64<<10))})
	for range 100 {
		advanceLog(10 * time.Millisecond)
	}
	if stager.ByteCount != 0 {
		t.Errorf("%d bytes are staged 1 s after the stall, expected 0", stager.ByteCount)
	}
}

func TestLargeCommitPausesForSmallOnesThatWaitedForItsPredecessor(t *testing.T) {
	for hasSmallCommit, expectedCount := range map[bool]int{false: 2, true: 1} {
		stager, log, now := Stager{CongestionWindow: new(flow.CongestionWindow)}, new(recordingLog), time.Hour
		stager.Stage(Batch{Data: statemachine.AppendCommit(nil, 1, make([]byte, 512<<10))})
		stager.ProposeFragments(log, 0, 0, now)
		index := uint64(len(log.entryBytes))
		if stager.ProposeFragments(log, index, 0, now); hasSmallCommit {
			stager.LastSmallIndex = index + 1
			stager.CongestionWindow.ObserveProposal(now)
		}
		stager.Stage(Batch{Data: statemachine.AppendCommit(nil, 2, make([]byte, 512<<10))})
		stager.ProposeFragments(log, index, index, now+500*time.Millisecond)
		if completedCount := 2 - len(stager.commitsByTag); completedCount != expectedCount {
			t.Errorf("with hasSmallCommit %t, %d commits were completed, expected %d", hasSmallCommit, completedCount, expectedCount)
		}
		if limit := stager.CongestionWindow.GetLimit(now + time.Second); limit != flow.MaxCongestionWindowBytes {
			t.Errorf("the congestion window has %d bytes after the last small commit, expected that of an idle store", limit)
		}
	}
}

func TestLeaderAssemblesOnlyConsecutiveFragments(t *testing.T) {
	forwarder, follower := Forwarder{Codec: new(peernet.Codec)}, new(peernet.Peer)
	assemble := func(start, totalBytes uint32, data string) (string, error) {
		body := new(wire.Codec).Append(nil, &forwardFragment{start, totalBytes, forwardMessage{batch: []byte(data)}})
		batch, _, err := forwarder.AssembleBatch(follower, body)
		return string(batch.Data), err
	}
	for index, step := range []struct {
		start, totalBytes uint32
		data, expected    string
		isInvalid         bool
	}{
		{0, 6, "xx", "", false}, {0, 6, "ab", "", false}, {2, 6, "cd", "", false}, {4, 6, "ef", "abcdef", false},
		{0, 6, "ab", "", false}, {3, 6, "d", "", false}, {2, 6, "cd", "", false}, {0, 6, "ab", "", false}, {2, 5, "cd", "", false},
		{0, 1, "ab", "", true}, {0, MaxBatchBytes + 1, "ab", "", true},
	} {
		if data, err := assemble(step.start, step.totalBytes, step.data); data != step.expected || (err != nil) != step.isInvalid {
			t.Errorf("fragment %d gave %q and error %v, expected %q and isInvalid=%t", index, data, err, step.expected, step.isInvalid)
		}
	}
}

func TestIdleStagerBoundsTheCostOfUnappliedCommits(t *testing.T) {
	for ttl, expectedCount := range map[time.Duration]int{0: 4, time.Second: 1} {
		stager, log := Stager{CongestionWindow: new(flow.CongestionWindow)}, new(recordingLog)
		puts := slices.Repeat([]kv.Operation{{Kind: kv.OperationPut, Key: "k", TTL: ttl}}, 50_000)
		for tag := range uint64(8) {
			stager.Stage(Batch{Data: statemachine.AppendCommit(nil, tag, new(wire.Codec).Append(nil, &wire.CommitBody{Txn: kv.Txn{Operations: puts}}))})
		}
		for round := range 2 {
			index := uint64(len(log.entryBytes))
			if stager.ProposeFragments(log, index, index, time.Hour); len(log.entryBytes) != (round+1)*expectedCount {
				t.Errorf("TTL %s: %d commits were proposed after round %d, expected %d in each", ttl, len(log.entryBytes), round, expectedCount)
			}
		}
	}
}

func TestBacklogOfSmallCommitsIsNotChargedToLargeOne(t *testing.T) {
	const backlogTime = 100 * time.Millisecond
	stager, log, now := Stager{CongestionWindow: new(flow.CongestionWindow)}, new(recordingLog), time.Hour
	stager.Stage(Batch{Data: statemachine.AppendCommit(nil, 1, make([]byte, 200_000))})
	stager.ProposeFragments(log, 0, 0, now)
	index := uint64(len(log.entryBytes))
	stager.ProposeFragments(log, index, 0, now)
	now += backlogTime
	stager.ProposeFragments(log, index, index, now)
	now += backlogTime
	if stager.CongestionWindow.ObserveProposal(now); !stager.CongestionWindow.MayApplyLarge(now) {
		t.Errorf("large commits pause for over %s after one that waited that long for its apply", backlogTime)
	}
}

func TestCommittedFragmentsLeaveTheCongestionWindow(t *testing.T) {
	stager, log, now := Stager{CongestionWindow: new(flow.CongestionWindow)}, new(recordingLog), time.Hour
	stager.CongestionWindow.ObserveProposal(now)
	for tag := range uint64(2) {
		stager.Stage(Batch{Data: statemachine.AppendCommit(nil, tag, make([]byte, 200_000))})
	}
	for range 100 {
		stager.ProposeFragments(log, uint64(len(log.entryBytes)), 0, now)
	}
	if count := len(stager.commitsByTag); count != 1 {
		t.Errorf("%d commits are incomplete while nothing is applied, expected 1", count)
	}
}
