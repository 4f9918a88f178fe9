package flow

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// orderedStore executes the commits of all windows in order. It runs in steps of a millisecond.
type orderedStore struct {
	now, freeTime, commitDuration, addedLatency time.Duration
	version                                     uint64
	windows                                     []*Window
	// maxWaits has the longest time that a commit was queued, by window.
	maxWaits []time.Duration
	replies  map[time.Duration][]func()
	random   *rand.Rand
	// Beyond maxQueuedCount, unless it is zero, a window's oldest commit times out.
	maxQueuedCount int
}

const sharingWindowCount, commitsPerStep = 16, 2

// newOrderedStore has the capacity for 1.5 times the load. The windows' round trips range from 5 to 35 ms.
func newOrderedStore() *orderedStore {
	s := &orderedStore{now: time.Hour, maxWaits: make([]time.Duration, sharingWindowCount), replies: map[time.Duration][]func(){}, random: rand.New(rand.NewPCG(1, 1))}
	for range sharingWindowCount {
		window := &Window{Overload: OverloadBound{MinBacklogCount: 32 * sharingWindowCount}}
		window.SetMinLimit(32)
		s.windows = append(s.windows, window)
	}
	s.setCapacity(1.5)
	return s
}

func (s *orderedStore) setCapacity(loadFactor float64) {
	s.commitDuration = time.Duration(float64(time.Millisecond) / (loadFactor * sharingWindowCount * commitsPerStep))
}

func (s *orderedStore) sendCommit(index int, arrivalTime time.Duration) {
	window, startTime, startVersion := s.windows[index], s.now, s.version
	window.StartRequest(1)
	window.Overload.QueueTime = s.now - arrivalTime
	s.freeTime = max(s.freeTime, s.now) + s.commitDuration
	replyTime := (s.freeTime + s.addedLatency + time.Duration(5+2*index+s.random.IntN(10))*time.Millisecond).Truncate(time.Millisecond)
	s.maxWaits[index] = max(s.maxWaits[index], window.Overload.QueueTime)
	s.replies[replyTime] = append(s.replies[replyTime], func() {
		s.version++
		window.Overload.ObserveBacklog(s.version-startVersion, startTime, s.now)
		window.FinishRequest(1, startTime, s.now, nil)
	})
}

func (s *orderedStore) runLoad(duration time.Duration) {
	clear(s.maxWaits)
	for endTime := s.now + duration; s.now < endTime; s.now += time.Millisecond {
		for _, reply := range s.replies[s.now] {
			reply()
		}
		delete(s.replies, s.now)
		for step := range commitsPerStep * sharingWindowCount {
			index, arrivalTime := step%sharingWindowCount, s.now
			if window := s.windows[index]; window.IsFull() {
				window.Queue.Push(0, nil, 1, func() { s.sendCommit(index, arrivalTime) })
				if s.maxQueuedCount > 0 && window.Queue.totalCost > s.maxQueuedCount {
					window.Queue.Pop()
				}
			} else {
				s.sendCommit(index, arrivalTime)
			}
		}
	}
}

// The store stalls for 0.5 s, and is slower afterwards. Shared equally, a capacity of 0.95 would cause a wait of 1.3 s.
func TestWindowsShareTheBacklogOfASlowStore(t *testing.T) {
	for _, test := range []struct {
		capacity              float64
		addedLatency, maxWait time.Duration
	}{
		{1.03, 80 * time.Millisecond, time.Second},
		{0.95, 80 * time.Millisecond, 2 * time.Second},
		{1.5, 250 * time.Millisecond, 2 * time.Second},
	} {
		s := newOrderedStore()
		s.runLoad(3 * time.Second)
		s.setCapacity(test.capacity)
		s.addedLatency, s.freeTime = test.addedLatency, s.now+500*time.Millisecond
		s.runLoad(12 * time.Second)
		if s.runLoad(3 * time.Second); slices.Max(s.maxWaits) > test.maxWait {
			t.Errorf("%+v: the longest waits after 12 s are %v", test, s.maxWaits)
		}
	}
}

// At 100 ms the windows are far above their least limits, so the backlog does not show that the rise is no queue.
func TestWindowsCarryTheirLoadAfterALastingRiseOfTheLatency(t *testing.T) {
	for _, test := range []struct{ before, after, recoveryTime time.Duration }{
		{0, 250 * time.Millisecond, 6 * time.Second},
		{0, 400 * time.Millisecond, 12 * time.Second},
		{100 * time.Millisecond, 800 * time.Millisecond, 24 * time.Second},
	} {
		s := newOrderedStore()
		s.addedLatency, s.maxQueuedCount = test.before, 4000*commitsPerStep
		s.runLoad(5 * time.Second)
		s.addedLatency = test.after
		s.runLoad(test.recoveryTime)
		previousVersion := s.version
		s.runLoad(4 * time.Second)
		if count, offeredCount := s.version-previousVersion, uint64(4000*commitsPerStep*sharingWindowCount); count < offeredCount*9/10 {
			t.Errorf("%+v: %d of %d commits completed", test, count, offeredCount)
		} else if test.before == 0 && slices.Max(s.maxWaits) > 0 {
			t.Errorf("%+v: the longest waits are %v, expected no queue", test, s.maxWaits)
		}
	}
}

// A capacity that drifts changes the backlog at a constant latency, so it can begin a slow start.
func TestSlowStartsKeepTheBacklogOfAnOverloadedStoreShort(t *testing.T) {
	s := newOrderedStore()
	s.maxQueuedCount = 3000 * commitsPerStep
	s.runLoad(3 * time.Second)
	var backlogs []time.Duration
	for step := range 400 {
		s.setCapacity(0.6 + 0.3*math.Cos(float64(step)/16))
		s.runLoad(100 * time.Millisecond)
		backlogs = append(backlogs, s.freeTime-s.now)
	}
	slices.Sort(backlogs)
	if median, longest := backlogs[len(backlogs)/2], backlogs[len(backlogs)-1]; median > 600*time.Millisecond || longest > 1500*time.Millisecond {
		t.Errorf("the store's backlog has a median of %v and a maximum of %v", median, longest)
	}
}
