package flow

import (
	"testing"
	"time"
)

// sharedStore is a queue with a latency of 1 ms to 10 ms, which is targetSlowdown ms at harmlessRate.
type sharedStore struct {
	share        FairShare
	now          time.Duration
	harmlessRate int
	// extraLatency is added to each commit.
	extraLatency time.Duration
}

// runLoad offers rates, by user, for duration. It returns the admitted rates, and the milliseconds in which the load raised the latency over 2.5 times.
func (s *sharedStore) runLoad(duration time.Duration, rates ...int) (admitted []int, slowCount int) {
	const step = time.Millisecond
	admitted = make([]int, len(rates))
	for end := s.now + duration; s.now < end; s.now += step {
		count, sampleCount := 0, 0
		for user, rate := range rates {
			for range rate / 1000 {
				if limit, interval := s.share.FindLimit(uint32(user), s.now); limit != nil {
					if !limit.CanAdmit(1, interval, s.now) {
						break
					}
					limit.Admit(1, interval, s.now)
				}
				if s.share.CountCommit(uint32(user), s.now) {
					sampleCount++
				}
				count, admitted[user] = count+1, admitted[user]+1
			}
		}
		utilization := (1 - 1/targetSlowdown) * float64(count*1000) / float64(s.harmlessRate)
		latency := time.Duration(float64(time.Millisecond+s.extraLatency) / max(1-utilization, 0.1))
		if utilization > 0.6 {
			slowCount++
		}
		for range sampleCount {
			s.share.ObserveLatency(latency)
		}
	}
	for user := range admitted {
		admitted[user] = int(float64(admitted[user]) / duration.Seconds())
	}
	return admitted, slowCount
}

func TestFairShareLimitsOnlyHeavyUsersBesideLightOnes(t *testing.T) {
	for name, test := range map[string]struct {
		rates []int
		// limitedCount leading users are limited.
		limitedCount int
	}{
		"lone user":               {[]int{100_000}, 0},
		"two equal users":         {[]int{50_000, 50_000}, 0},
		"many equal users":        {[]int{9000, 9000, 9000, 9000, 9000, 9000, 9000, 9000, 9000, 9000, 1000}, 0},
		"harmless load":           {[]int{25_000, 1000}, 0},
		"heavy and light":         {[]int{100_000, 1000}, 1},
		"heavy and moderate":      {[]int{90_000, 10_000}, 1},
		"two heavy and one light": {[]int{50_000, 50_000, 1000}, 2},
	} {
		s := &sharedStore{harmlessRate: 30_000}
		s.runLoad(time.Second, 1000)
		s.runLoad(2 * shareMemory)
		admitted, slowCount := s.runLoad(10*time.Second, test.rates...)
		totalRate := 0
		for user, rate := range admitted {
			if totalRate += rate; (rate < test.rates[user]) != (user < test.limitedCount) {
				t.Errorf("%s: user %d was admitted at %d of %d a second", name, user, rate, test.rates[user])
			}
		}
		if test.limitedCount > 0 && (slowCount > 500 || totalRate < s.harmlessRate*3/4) {
			t.Errorf("%s: %d of 10,000 ms were slow at a total rate of %d, expected few, and about %d", name, slowCount, totalRate, s.harmlessRate)
		}
	}
}

func TestFairShareFollowsTheLightUser(t *testing.T) {
	s := &sharedStore{harmlessRate: 30_000}
	s.runLoad(time.Second, 1000)
	for range 2 {
		s.runLoad(2*shareMemory, 100_000)
		if admitted, _ := s.runLoad(5*time.Second, 100_000); admitted[0] != 100_000 {
			t.Errorf("a lone user was admitted at %d a second", admitted[0])
		}
		if _, slowCount := s.runLoad(time.Second, 100_000, 1000); slowCount > 50 {
			t.Errorf("%d ms of a light user's first second were slow", slowCount)
		}
	}
}

// The first user counts as heavy until the second starts, and its first commits are slow.
func TestFairShareProtectsABusyUserFromABusierOne(t *testing.T) {
	s := &sharedStore{harmlessRate: 30_000, extraLatency: 10 * time.Millisecond}
	s.runLoad(500*time.Millisecond, 10_000)
	s.extraLatency = 0
	s.runLoad(3*time.Second, 10_000)
	if admitted, slowCount := s.runLoad(3*time.Second, 10_000, 100_000); slowCount > 400 || admitted[0] != 10_000 {
		t.Errorf("%d of 3,000 ms were slow at rates of %d, expected few, and the first user's whole rate", slowCount, admitted)
	}
}

func TestFairShareKeepsItsLimitThroughStalls(t *testing.T) {
	s := &sharedStore{harmlessRate: 30_000}
	s.runLoad(time.Second, 1000)
	var admitted []int
	for range 20 {
		s.extraLatency = 20 * time.Millisecond
		s.runLoad(20*time.Millisecond, 100_000, 1000)
		s.extraLatency = 0
		admitted, _ = s.runLoad(480*time.Millisecond, 100_000, 1000)
	}
	if admitted[0] < s.harmlessRate*2/3 {
		t.Errorf("the heavy user was admitted at %d a second, expected about %d", admitted[0], s.harmlessRate)
	}
	s.extraLatency = 20 * time.Millisecond
	s.runLoad(time.Second, 100_000, 1000)
	s.extraLatency = 0
	if _, slowCount := s.runLoad(10*time.Second, 100_000, 1000); slowCount > 500 {
		t.Errorf("%d of 10,000 ms after a long stall were slow, expected few", slowCount)
	}
}

func TestFairShareDoesNotTakeALoneUserForALightOne(t *testing.T) {
	s := &sharedStore{harmlessRate: 30_000}
	for range 5 {
		// The user starts slowly, or stalls.
		s.runLoad(300*time.Millisecond, 1000)
		if admitted, _ := s.runLoad(time.Second, 100_000); admitted[0] != 100_000 {
			t.Errorf("a lone user was admitted at %d a second", admitted[0])
		}
	}
}

func TestFairShareDoesNotBlameAUserForASlowerDisk(t *testing.T) {
	s := &sharedStore{harmlessRate: 200_000}
	s.runLoad(time.Second, 1000)
	s.runLoad(5*time.Second, 20_000, 1000)
	s.extraLatency = 10 * time.Millisecond
	if admitted, _ := s.runLoad(3*time.Second, 20_000, 1000); admitted[0] < 19_000 {
		t.Errorf("a steady user was admitted at %d of 20,000 a second", admitted[0])
	}
	s.extraLatency = 50 * time.Millisecond
	s.runLoad(20*time.Second, 100_000, 1000)
	if admitted, _ := s.runLoad(time.Second, 100_000, 1000); admitted[0] < 95_000 {
		t.Errorf("a harmless user was still admitted at %d of 100,000 a second", admitted[0])
	}
}

func TestRateLimitSchedulesManyBrokersFairly(t *testing.T) {
	const brokerCount, interval, duration = 300, 10 * time.Millisecond, time.Minute
	var limit RateLimit
	var wakeTimes [brokerCount]time.Duration
	var reservedCounts, admittedCounts [brokerCount]int
	totalCount := 0
	for now := time.Duration(0); now < duration; now += time.Millisecond {
		for index, wakeTime := range wakeTimes {
			if wakeTime > now {
				continue
			}
			if reservedCounts[index] > 0 {
				if !limit.CanAdmit(1, interval, now) {
					t.Fatalf("a reserved commit was refused at %s", now)
				}
				limit.Admit(1, interval, now)
				totalCount, admittedCounts[index] = totalCount+1, admittedCounts[index]+1
			}
			count, delay := limit.Reserve(100, interval, 0, time.Minute, 0, now)
			reservedCounts[index], wakeTimes[index] = count, now+delay
		}
	}
	if expected := int(duration / interval); totalCount < expected*95/100 || totalCount > expected+int(RateBurst/interval)+1 {
		t.Errorf("%d commits were admitted, expected about %d", totalCount, expected)
	}
	for index, count := range admittedCounts {
		if count == 0 {
			t.Errorf("broker %d got no turn", index)
		}
	}
}
