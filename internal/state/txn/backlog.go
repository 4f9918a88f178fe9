package txn

import (
	"math"
	"slices"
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
	// maxBacklogTime is the largest backlogClass.totalTime.
	maxBacklogTime = 2 * time.Second
	maxChargeCount = int(maxBacklogTime/freeTime) + 1
	noTimeLimit    = time.Duration(math.MaxInt64)
)

// backlogClass limits the backlog of the commits of up to commitTime. There is no queue, so a commit would rarely win an opening against costlier ones.
//
// A class is full for a user once userFactor times its own backlog reaches the free part of totalTime. So one user
// alone gets 0.5, 0.25 and 0.5 s, and a user without a backlog is served beside any number of busy ones.
type backlogClass struct {
	commitTime, totalTime time.Duration
	userFactor            int
}

var backlogClasses = [...]backlogClass{
	{time.Millisecond, time.Second, 1},
	{20 * time.Millisecond, 500 * time.Millisecond, 1},
	{noTimeLimit, maxBacklogTime, 3},
}

// backlogTable has the costly commits that the leader had not published when it proposed the current entry, by class. A charge ends at its log index.
type backlogTable [len(backlogClasses)]chargeTable

// computeMaxTime returns the time that a commit of user may take. Its class is unknown until it ends, so all classes up to that must have room.
func (t *backlogTable) computeMaxTime(user uint32) time.Duration {
	maxTime := freeTime
	for index := range t {
		class := &backlogClasses[index]
		if table := &t[index]; table.totalTime > 0 && time.Duration(class.userFactor)*table.userTimes[user] >= class.totalTime-table.totalTime {
			break
		}
		maxTime = class.commitTime
	}
	return maxTime
}

func (t *backlogTable) addCharge(added charge) {
	t[slices.IndexFunc(backlogClasses[:], func(class backlogClass) bool { return added.time <= class.commitTime })].addCharge(added)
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

// importCharges passes the charges of an encoded chargeLog to addCharge.
func importCharges(codec *wire.Codec, body []byte, addCharge func(charge)) error {
	var decoded chargeLog
	err := codec.Parse(body, &decoded)
	for _, next := range decoded.charges {
		addCharge(next)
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
