package txn

import (
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// The leader cannot know what a commit costs until it has executed it, and by then it may have proposed thousands like it. So each entry
// names the last one that its leader had published, and the state machine refuses a costly commit if the entries since then hold too much work.
// That follows the speed of the leader's machine, and depends only on the log. All times are those of Cost.EstimateTime.
const (
	// A commit of up to freeTime is neither charged nor refused. Its size in the log bounds its cost well enough.
	freeTime = 40 * time.Microsecond
	// A user is refused once userBacklogFactor times its own backlog exceeds the free part of maxBacklogTime. So one user alone gets
	// a quarter, and a user without a backlog is served beside any number of busy ones.
	maxBacklogTime    = 2 * time.Second
	userBacklogFactor = 3
	maxChargeCount    = int(maxBacklogTime/freeTime) + 1
)

// backlogCharge is the time of one commit in the entry at index.
type backlogCharge struct {
	index uint64
	user  uint32
	time  time.Duration
}

func (c backlogCharge) computeChecksum() uint64 {
	return replicated.HashNumbers(c.index, uint64(c.user), uint64(c.time))
}

// backlogLog is the replicated part of a backlogTable. Its charges never change, so a copy shares them.
type backlogLog struct {
	charges  []backlogCharge // oldest first
	checksum uint64          // of charges
}

// Code implements wire.Layout.
func (l *backlogLog) Code(c *wire.Codec) {
	wire.Slice(c, &l.charges, maxChargeCount, func(c *wire.Codec, charge *backlogCharge) {
		c.Uint64(&charge.index)
		wire.Uint(c, &charge.user)
		c.Int64((*int64)(&charge.time))
	})
}

// backlogTable holds the costly commits that the leader had not published when it proposed the current entry.
// It is empty below replicated.LevelIntegrity.
type backlogTable struct {
	backlogLog
	totalTime time.Duration
	userTimes map[uint32]time.Duration
}

func (t *backlogTable) isFull(user uint32) bool {
	return t.totalTime > 0 && userBacklogFactor*t.userTimes[user] >= maxBacklogTime-t.totalTime
}

func (t *backlogTable) addCharge(charge backlogCharge) {
	if t.userTimes == nil {
		t.userTimes = map[uint32]time.Duration{}
	}
	t.charges, t.checksum = append(t.charges, charge), t.checksum+charge.computeChecksum()
	t.totalTime += charge.time
	t.userTimes[charge.user] += charge.time
}

func (t *backlogTable) importLog(codec *wire.Codec, body []byte) error {
	var decoded backlogLog
	err := codec.Parse(body, &decoded)
	for _, charge := range decoded.charges {
		t.addCharge(charge)
	}
	return err
}

// dropCharges removes those of the entries up to index.
func (t *backlogTable) dropCharges(index uint64) {
	for len(t.charges) > 0 && t.charges[0].index <= index {
		charge := t.charges[0]
		t.charges, t.checksum = t.charges[1:], t.checksum-charge.computeChecksum()
		t.totalTime -= charge.time
		if t.userTimes[charge.user] -= charge.time; t.userTimes[charge.user] == 0 {
			delete(t.userTimes, charge.user)
		}
	}
}
