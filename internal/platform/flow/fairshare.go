package flow

import "time"

const (
	// A FairShare decides once in each shareInterval, from one latency in each shareSampleInterval.
	shareInterval, shareSampleInterval = 10 * time.Millisecond, 250 * time.Microsecond
	// An interval is slow if more than one in slowSampleDivisor samples exceeds slowLatencyFactor times the usual latency.
	slowSampleDivisor, slowLatencyFactor = 6, 2
	// shareMemory is how long a light user stays present, and a limit or a heavy user's record stays, after the last interval that showed a need.
	shareMemory = time.Second
	// A heavy user has at least minHeavyRate commits a second, half as many as the busiest user, and more than one in maxHeavyCount of all.
	minHeavyRate, maxHeavyCount = 5000, 8
	// freeBurstCount commits above minHeavyRate pass before a user is limited.
	freeBurstCount = 1024
	// maxOccasionalCount occasional commits of a user pass while it stays heavy: four of each of a million ranks.
	maxOccasionalCount = 4 << 20
	// These divide the rate at which a user was limited into its first limit, its least one, and the increase in one interval.
	firstLimitDivisor, minLimitDivisor, limitStepDivisor = 8, 16, 1024
	limitDecrease                                        = 0.9
	// A user is not limited below harmlessHeadroom times its mean rate in about harmlessIntervalCount intervals that were not slow.
	harmlessHeadroom, harmlessIntervalCount = 1.25, 128
)

// FairShare limits the commit rates of the few users who make most commits, while a lighter user commits too and commits are
// slower than they are without such users. So a lone user, and many equal ones, have no limit. See journal/fair-share.md.
//
// The zero value is ready for use.
type FairShare struct {
	// The counts are those since intervalStart.
	intervalStart          time.Duration
	counts                 map[uint32]int
	sampleCount, slowCount int
	nextSampleTime         time.Duration

	heavyUsers map[uint32]*heavyUser
	// lightUsers holds the last two, newest first, because a heavy user itself looks light as it starts.
	lightUsers [2]lightUser
	// usualLatency ignores the samples while isDisturbed, which means that a heavy user could be slowed further.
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
	limit, unlimitedRate float64
	harmlessRate         float64
	// burstCount is the number of commits above minHeavyRate, up to freeBurstCount.
	burstCount                 float64
	occasionalCount            int
	heavyEndTime, limitEndTime time.Duration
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
func (f *FairShare) ObserveLatency(latency, now time.Duration) {
	if !f.isDisturbed {
		f.usualLatency.Observe(latency, now)
	}
	f.sampleCount++
	if latency > slowLatencyFactor*f.usualLatency.value {
		f.slowCount++
	}
}

func (f *FairShare) finishInterval(now time.Duration) {
	seconds := (now - f.intervalStart).Seconds()
	heavyDemand, lightDemand := f.classifyUsers(seconds, now)
	isSlow := slowSampleDivisor*f.slowCount > f.sampleCount
	f.isDisturbed = false
	for user, heavy := range f.heavyUsers {
		rate, lightEndTime := float64(f.counts[user])/seconds, f.lightUsers[0].endTime
		if f.lightUsers[0].user == user {
			lightEndTime = f.lightUsers[1].endTime
		}
		heavy.burstCount = min(max(heavy.burstCount+(rate-minHeavyRate)*seconds, 0), freeBurstCount)
		switch {
		case now >= heavy.heavyEndTime:
			delete(f.heavyUsers, user)
		case heavy.limit > 0 && now >= min(lightEndTime, heavy.limitEndTime):
			heavy.limit = 0
		case f.sampleCount == 0:
		case heavy.limit > 0:
			heavy.adaptLimit(rate, isSlow, now)
		case !isSlow:
			heavy.harmlessRate += (rate - heavy.harmlessRate) / harmlessIntervalCount
		case now < lightEndTime && heavy.burstCount == freeBurstCount && heavy.heavyEndTime == now+shareMemory && heavyDemand >= 2*lightDemand:
			heavy.startLimit(rate, now)
		}
		f.isDisturbed = f.isDisturbed || heavy.burstCount == freeBurstCount && heavy.limit == 0 || heavy.limit > heavy.getMinLimit()
	}
	clear(f.counts)
	f.intervalStart, f.sampleCount, f.slowCount = now, 0, 0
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
		} else if heavy := f.heavyUsers[user]; heavy == nil || heavy.burstCount < freeBurstCount { // or else it has merely stalled
			if f.lightUsers[0].user != user {
				f.lightUsers[1] = f.lightUsers[0]
			}
			f.lightUsers[0] = lightUser{user, f.intervalStart + shareMemory}
		}
	}
	return heavyDemand, totalDemand - heavyDemand
}

func (h *heavyUser) getMinLimit() float64 {
	return max(h.unlimitedRate/minLimitDivisor, harmlessHeadroom*h.harmlessRate)
}

// startLimit leaves no burst, so that every broker learns of the limit at once.
func (h *heavyUser) startLimit(rate float64, now time.Duration) {
	h.unlimitedRate, h.limitEndTime, h.admitTime = rate, now+shareMemory, now+RateBurst
	h.limit = max(rate/firstLimitDivisor, h.getMinLimit())
}

func (h *heavyUser) adaptLimit(rate float64, isSlow bool, now time.Duration) {
	if rate > h.limit*3/4 {
		h.limitEndTime = now + shareMemory
	}
	if isSlow {
		h.limit = max(h.limit*limitDecrease, h.getMinLimit())
	} else if rate > h.limit/2 {
		h.limit += max(h.unlimitedRate, h.limit) / limitStepDivisor
	}
}
