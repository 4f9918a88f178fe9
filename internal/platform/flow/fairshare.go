package flow

import "time"

const (
	// A FairShare decides once in each shareInterval, from one latency in each shareSampleInterval.
	shareInterval, shareSampleInterval = 10 * time.Millisecond, 250 * time.Microsecond
	// The limits hold the mean latency of an interval at targetSlowdown times the usual one. An interval above that is slow.
	targetSlowdown = 1.4
	// shareMemory is how long a light user stays present, and a limit or a heavy user's record stays, after the last interval that showed a need.
	shareMemory = time.Second
	// A heavy user has at least minHeavyRate commits a second, half as many as the busiest user, and more than one in maxHeavyCount of all.
	minHeavyRate, maxHeavyCount = 5000, 8
	// freeBurstCount commits above minHeavyRate pass before a user is limited.
	freeBurstCount = 1024
	// maxOccasionalCount occasional commits of a user pass while it stays heavy: four of each of a million ranks.
	maxOccasionalCount = 4 << 20
	// These divide the rate at which a user was limited into its first limit and its least one.
	firstLimitDivisor, minLimitDivisor = 4, 16
	// An interval changes a limit by limitGain times the latency's relative error, which counts up to maxLatencyError.
	// So the stalls of a disk, and the light users' own bursts, lower it little.
	limitGain, maxLatencyError = 0.03, 2
	// Latencies within usualLatencyMargin count as equal. One that lasts maxStallTime at the least limit becomes the usual one.
	usualLatencyMargin, maxStallTime = 1.25, 2 * time.Second
	// A user's meanRate covers about meanIntervalCount intervals.
	meanIntervalCount = 16
	// A user is not limited below harmlessHeadroom times its mean rate in about harmlessIntervalCount intervals that were not slow.
	harmlessHeadroom, harmlessIntervalCount = 1.25, 128
)

// FairShare limits the commit rates of the few users who make most commits, while a lighter user commits too and commits are
// slower than they are without such users. So a lone user, and many equal ones, have no limit. See journal/fair-share.md.
//
// The zero value is ready for use.
type FairShare struct {
	// The counts are those since intervalStart.
	intervalStart              time.Duration
	counts                     map[uint32]int
	sampleCount                int
	latencySum, nextSampleTime time.Duration

	heavyUsers map[uint32]*heavyUser
	// lightUsers holds the last two, newest first, because a heavy user itself looks light as it starts.
	lightUsers [2]lightUser
	// usualLatency follows only clearly lower latencies while isDisturbed, which means that a heavy user could recently be slowed further.
	usualLatency Median
	isDisturbed  bool
}

// lightUser counts as present until endTime.
type lightUser struct {
	user    uint32
	endTime time.Duration
}

// heavyUser is a user that was heavy recently. Rates are in commits a second.
type heavyUser struct {
	RateLimit
	// limit is zero while there is none. unlimitedRate preceded it.
	limit, unlimitedRate   float64
	meanRate, harmlessRate float64
	// burstCount is the number of commits above minHeavyRate, up to freeBurstCount.
	burstCount                 float64
	occasionalCount            int
	heavyEndTime, limitEndTime time.Duration
	// reducibleTime is when limit was last above its least value.
	reducibleTime time.Duration
}

// FindLimit returns the user's limit and the interval between its commits, or nil and zero.
func (f *FairShare) FindLimit(user uint32, now time.Duration) (*RateLimit, time.Duration) {
	if now-f.intervalStart >= shareInterval {
		f.finishInterval(now)
	}
	if heavy := f.heavyUsers[user]; heavy != nil && heavy.limit > 0 {
		return &heavy.RateLimit, max(time.Duration(float64(time.Second)/heavy.limit), 1)
	}
	return nil, 0
}

// ExemptCommit reports whether an occasional commit passes the limit that FindLimit has just returned.
func (f *FairShare) ExemptCommit(user uint32) bool {
	heavy := f.heavyUsers[user]
	heavy.occasionalCount++
	return heavy.occasionalCount <= maxOccasionalCount
}

// CountCommit follows FindLimit for an admitted commit. If isSampled, the caller passes its latency to ObserveLatency.
func (f *FairShare) CountCommit(user uint32, now time.Duration) (isSampled bool) {
	if f.counts == nil {
		f.counts, f.heavyUsers = map[uint32]int{}, map[uint32]*heavyUser{}
	}
	f.counts[user]++
	if isSampled = now >= f.nextSampleTime; isSampled {
		f.nextSampleTime = now + shareSampleInterval
	}
	return isSampled
}

// ObserveLatency takes the time from the admission of a sampled commit to its outcome.
func (f *FairShare) ObserveLatency(latency time.Duration) {
	f.sampleCount, f.latencySum = f.sampleCount+1, f.latencySum+latency
}

// measureSlowdown returns the interval's mean latency as a multiple of the usual one, or zero without a sample.
func (f *FairShare) measureSlowdown(now time.Duration) float64 {
	if f.sampleCount == 0 {
		return 0
	}
	latency := f.latencySum / time.Duration(f.sampleCount)
	// The busiest user of a store is heavy at any rate above minHeavyRate, and the usual latency may date from a stall.
	if !f.isDisturbed || usualLatencyMargin*float64(latency) < float64(f.usualLatency.value) {
		f.usualLatency.Observe(latency, now)
	}
	return float64(latency) / float64(max(f.usualLatency.value, 1))
}

func (f *FairShare) finishInterval(now time.Duration) {
	seconds := (now - f.intervalStart).Seconds()
	heavyDemand, lightDemand := f.classifyUsers(seconds, now)
	slowdown := f.measureSlowdown(now)
	f.isDisturbed = false
	for user, heavy := range f.heavyUsers {
		rate, lightEndTime := float64(f.counts[user])/seconds, f.lightUsers[0].endTime
		if f.lightUsers[0].user == user {
			lightEndTime = f.lightUsers[1].endTime
		}
		heavy.burstCount = min(max(heavy.burstCount+(rate-minHeavyRate)*seconds, 0), freeBurstCount)
		heavy.meanRate += (rate - heavy.meanRate) / meanIntervalCount
		switch {
		case now >= heavy.heavyEndTime:
			delete(f.heavyUsers, user)
		case heavy.limit > 0 && now >= min(lightEndTime, heavy.limitEndTime):
			heavy.limit = 0
		case f.sampleCount == 0:
		case heavy.limit > 0:
			heavy.adaptLimit(rate, slowdown, now)
		case slowdown <= targetSlowdown:
			heavy.harmlessRate += (rate - heavy.harmlessRate) / harmlessIntervalCount
		case now < lightEndTime && heavy.burstCount == freeBurstCount && heavy.heavyEndTime == now+shareMemory && heavyDemand >= 2*lightDemand:
			heavy.startLimit(rate, now)
		}
		f.isDisturbed = f.isDisturbed || heavy.burstCount == freeBurstCount && heavy.limit == 0 || heavy.limit > 0 && now < heavy.reducibleTime+maxStallTime
	}
	clear(f.counts)
	f.intervalStart, f.sampleCount, f.latencySum = now, 0, 0
}

// classifyUsers records the heavy and light users of the interval, and returns the total demand of the heavy ones and of all others.
func (f *FairShare) classifyUsers(seconds float64, now time.Duration) (heavyDemand, lightDemand int) {
	// A user whose limit binds would commit as fast as before it.
	measureDemand := func(user uint32) int {
		if heavy := f.heavyUsers[user]; heavy != nil && heavy.limit > 0 {
			return int(max(float64(f.counts[user])/seconds, heavy.unlimitedRate))
		}
		return int(float64(f.counts[user])/seconds) + 1
	}
	var totalDemand, topDemand int
	for user := range f.counts {
		totalDemand, topDemand = totalDemand+measureDemand(user), max(topDemand, measureDemand(user))
	}
	for user := range f.counts {
		if demand := measureDemand(user); demand >= minHeavyRate && 2*demand >= topDemand && maxHeavyCount*demand > totalDemand {
			if f.heavyUsers[user] == nil {
				f.heavyUsers[user] = &heavyUser{}
			}
			f.heavyUsers[user].heavyEndTime, heavyDemand = now+shareMemory, heavyDemand+demand
		} else if heavy := f.heavyUsers[user]; heavy == nil || !heavy.hasStalled(topDemand) {
			if f.lightUsers[0].user != user {
				f.lightUsers[1] = f.lightUsers[0]
			}
			f.lightUsers[0] = lightUser{user, f.intervalStart + shareMemory}
		}
	}
	return heavyDemand, totalDemand - heavyDemand
}

// hasStalled takes a user that is not heavy in an interval. It reports whether its recent rate would be.
func (h *heavyUser) hasStalled(topDemand int) bool {
	return h.burstCount == freeBurstCount && 2*max(h.meanRate, h.unlimitedRate) >= float64(topDemand)
}

func (h *heavyUser) getMinLimit() float64 {
	return max(h.unlimitedRate/minLimitDivisor, harmlessHeadroom*h.harmlessRate)
}

// startLimit leaves no burst, so that every broker learns of the limit at once.
func (h *heavyUser) startLimit(rate float64, now time.Duration) {
	h.unlimitedRate, h.limitEndTime, h.admitTime, h.reducibleTime = rate, now+shareMemory, now+RateBurst, now
	h.limit = max(rate/firstLimitDivisor, h.getMinLimit())
}

func (h *heavyUser) adaptLimit(rate, slowdown float64, now time.Duration) {
	if rate > h.limit*3/4 {
		h.limitEndTime = now + shareMemory
	}
	latencyError := slowdown/targetSlowdown - 1
	if h.limit <= h.getMinLimit() {
		// The user is not the cause, so the limit stays until the latency has become the usual one.
		latencyError = slowdown/usualLatencyMargin - 1
	} else {
		h.reducibleTime = now
	}
	if latencyError > 0 || rate > h.limit/2 {
		h.limit = max(h.limit*(1-limitGain*min(latencyError, maxLatencyError)), h.getMinLimit())
	}
}
