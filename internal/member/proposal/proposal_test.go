package proposal

import (
	"maps"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/event/simulated"
	"holloway.example/rootcast/internal/flow"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/statemachine"
)

func TestPolledInboxWakesLoopOnlyForConfirmations(t *testing.T) {
	world := simulated.NewWorld(1)
	inbox := &Inbox{Loop: world.NewProcess(event.Peer{}).NewLoop()}
	var requestCounts []int
	inbox.Drain = func() {
		proposals, confirmations, _ := inbox.TakeRequests()
		requestCounts = append(requestCounts, len(proposals)+len(confirmations))
	}
	inbox.SetPolled(true)
	inbox.Propose([]byte("first"), nil)
	world.Run(time.Second)
	inbox.Confirm(nil)
	inbox.Propose([]byte("second"), nil)
	world.Run(time.Second)
	if !slices.Equal(requestCounts, []int{3}) {
		t.Errorf("the drains took %v requests, expected one drain of 3", requestCounts)
	}
}

// recordingLog commits each entry at once.
type recordingLog struct{ entryBytes []int }

func (l *recordingLog) ProposeBatch(batch Batch) (uint64, error) {
	l.entryBytes = append(l.entryBytes, len(batch.Data))
	return uint64(len(l.entryBytes)), nil
}

func (*recordingLog) MeasureUncommitted(uint64) int { return 0 }

func TestStagerWithdrawsOnlyUnstartedCommits(t *testing.T) {
	stager, log := Stager{Credit: new(flow.Credit)}, new(recordingLog)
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
	stager := Stager{Credit: new(flow.Credit)}
	log, now := new(recordingLog), time.Hour
	// advanceLog passes duration beside small commits, and then applies every entry.
	advanceLog := func(duration time.Duration) {
		index := uint64(len(log.entryBytes))
		stager.observeProgress(index, 0, now)
		now += duration
		stager.Credit.ObserveProposal(now)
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
