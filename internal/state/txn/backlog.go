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

func (k *Keyspace) isBacklogFull(user uint32) bool {
	return k.backlog.totalTime > 0 && userBacklogFactor*k.backlog.userTimes[user] >= maxBacklogTime-k.backlog.totalTime
}

// charge is the time of one commit. It counts against its user until a clock of the table's choice reaches end.
type charge struct {
	end  uint64
	user uint32
	time time.Duration
}

func (c charge) computeChecksum() uint64 {
	return replicated.HashNumbers(c.end, uint64(c.user), uint64(c.time))
}

// chargeLog is the replicated part of a chargeTable. Its charges never change, so a copy shares them.
type chargeLog struct {
	charges  []charge // in the order of their ends
	checksum uint64   // of charges
}

// Code implements wire.Layout.
func (l *chargeLog) Code(c *wire.Codec) {
	wire.Slice(c, &l.charges, maxChargeCount, func(c *wire.Codec, next *charge) {
		c.Uint64(&next.end)
		wire.Uint(c, &next.user)
		c.Int64((*int64)(&next.time))
	})
}

// chargeTable sums the charges that have not ended. It is empty below replicated.LevelIntegrity.
type chargeTable struct {
	chargeLog
	totalTime time.Duration
	userTimes map[uint32]time.Duration
}

func (t *chargeTable) addCharge(added charge) {
	if t.userTimes == nil {
		t.userTimes = map[uint32]time.Duration{}
	}
	t.charges, t.checksum = append(t.charges, added), t.checksum+added.computeChecksum()
	t.totalTime += added.time
	t.userTimes[added.user] += added.time
}

func (t *chargeTable) importLog(codec *wire.Codec, body []byte) error {
	var decoded chargeLog
	err := codec.Parse(body, &decoded)
	for _, next := range decoded.charges {
		t.addCharge(next)
	}
	return err
}

// dropCharges removes those whose end is at most now.
func (t *chargeTable) dropCharges(now uint64) {
	for len(t.charges) > 0 && t.charges[0].end <= now {
		oldest := t.charges[0]
		t.charges, t.checksum = t.charges[1:], t.checksum-oldest.computeChecksum()
		t.totalTime -= oldest.time
		if t.userTimes[oldest.user] -= oldest.time; t.userTimes[oldest.user] == 0 {
			delete(t.userTimes, oldest.user)
		}
	}
}
