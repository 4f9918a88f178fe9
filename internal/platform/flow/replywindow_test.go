package flow

import (
	"testing"
	"time"
)

const testReplyBytes, testMinLimitBytes = 32 << 10, 128 << 10

// replyLink is a first-in, first-out link of 200 MB/s, whose sender always has another reply.
type replyLink struct {
	window         ReplyWindow[int]
	now, idleTime  time.Duration
	receipts       map[time.Duration][]int
	lastID         int
	getReturnDelay func(id int) time.Duration
}

// runFor returns the share of the link's rate that was used, and the mean wait in its queue.
func (l *replyLink) runFor(duration time.Duration) (utilization float64, meanWait time.Duration) {
	const step, replyTime = 10 * time.Microsecond, testReplyBytes * 5 * time.Nanosecond
	firstID := l.lastID
	for endTime := l.now + duration; l.now < endTime; l.now += step {
		for _, id := range l.receipts[l.now] {
			l.window.ObserveReceipt(id, testMinLimitBytes, l.now)
		}
		for l.window.ExpireReplies(l.now); !l.window.IsFull(testMinLimitBytes); {
			l.lastID++
			l.window.AddReply(l.lastID, testReplyBytes, l.now)
			meanWait, l.idleTime = meanWait+max(l.idleTime-l.now, 0), max(l.idleTime, l.now)+replyTime
			receiptTime := (l.idleTime + l.getReturnDelay(l.lastID)).Truncate(step)
			l.receipts[receiptTime] = append(l.receipts[receiptTime], l.lastID)
		}
	}
	count := l.lastID - firstID
	return float64(count) * float64(replyTime) / float64(duration), meanWait / time.Duration(count)
}

func TestReplyWindowFillsALinkWithAShortQueue(t *testing.T) {
	for name, test := range map[string]struct {
		initialQueue   time.Duration
		getReturnDelay func(id int) time.Duration
	}{
		"short round trip": {0, func(int) time.Duration { return time.Millisecond }},
		"long round trip":  {0, func(int) time.Duration { return 30 * time.Millisecond }},
		"initial queue":    {50 * time.Millisecond, func(int) time.Duration { return time.Millisecond }},
		"jitter":           {0, func(id int) time.Duration { return time.Duration(1+id*7919%40) * time.Millisecond }},
		"stalled children": {0, func(id int) time.Duration { return time.Millisecond + time.Duration(id%3)*time.Hour }},
		"longer path":      {0, func(id int) time.Duration { return time.Duration(1+min(id/1000, 1)*20) * time.Millisecond }},
	} {
		l := &replyLink{idleTime: test.initialQueue, receipts: map[time.Duration][]int{}, getReturnDelay: test.getReturnDelay}
		l.runFor(1500 * time.Millisecond)
		if utilization, meanWait := l.runFor(2 * time.Second); utilization < 0.8 || meanWait > 12*time.Millisecond {
			t.Errorf("%s: the utilization is %.2f and the mean wait %v, expected at least 0.8 and at most 12ms", name, utilization, meanWait)
		}
	}
}

func TestReplyWindowOpensWithoutReceipts(t *testing.T) {
	var window ReplyWindow[int]
	window.AddReply(1, 1<<20, time.Second)
	if delay := window.ExpireReplies(time.Second); delay != receiptTimeout || !window.IsFull(0) {
		t.Fatalf("the reply expires after %v, expected a full window for %v", delay, receiptTimeout)
	}
	if delay := window.ExpireReplies(time.Second + receiptTimeout); delay != 0 || window.IsFull(0) {
		t.Errorf("the next expiry is after %v, expected an empty window", delay)
	}
}

func TestLateReceiptDoesNotKeepReplyWindowFull(t *testing.T) {
	const pause = 10 * time.Second
	var window ReplyWindow[int]
	window.AddReply(1, 1<<20, 0)
	window.ObserveReceipt(1, 0, pause)
	window.AddReply(2, 1<<20, pause)
	if delay := window.ExpireReplies(pause); delay > maxReplyAge {
		t.Fatalf("the reply expires after %v, expected at most %v", delay, maxReplyAge)
	}
	if window.ExpireReplies(pause + maxReplyAge); window.IsFull(0) {
		t.Errorf("the window is full after %v without a receipt", maxReplyAge)
	}
}
