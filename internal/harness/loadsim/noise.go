package loadsim

import (
	"slices"
	"time"
)

// These give the contended hosts of docs/scale.md: a round trip of about 3 ms, with a p99 of about 15 ms.
const (
	minStealShare, maxStealShare, burstStealShare = 0.03, 0.2, 0.6
	// The mean stall is hostTimeSlice divided by the share that is not stolen, like a wait in a queue.
	hostTimeSlice     = 4 * time.Millisecond
	hostSendDelay     = 400 * time.Microsecond
	meanBurstDuration = 2 * time.Second
	meanBurstInterval = time.Minute
)

// StartStealTime makes every machine stall at random from now on, each for its own share of the time, with bursts of a larger share.
func (c *Cluster) StartStealTime() {
	for _, n := range slices.Concat(c.Members, c.Relays, c.Leaves) {
		n.Machine.SendDelay += hostSendDelay
		usualShare := minStealShare + (maxStealShare-minStealShare)*c.Random.Float64()
		var burstStartTime, burstEndTime time.Duration
		var startStall func()
		startStall = func() {
			if c.Now() >= burstEndTime {
				burstStartTime = c.Now() + c.drawExponential(float64(meanBurstInterval))
				burstEndTime = burstStartTime + c.drawExponential(float64(meanBurstDuration))
			}
			share := usualShare
			if c.Now() >= burstStartTime {
				share = burstStealShare
			}
			stall := c.drawExponential(float64(hostTimeSlice) / (1 - share))
			n.Machine.StallEndTime = c.Now() + stall
			c.Schedule(stall+c.drawExponential(float64(hostTimeSlice)/share), startStall)
		}
		startStall()
	}
}

func (c *Cluster) drawExponential(meanNanoseconds float64) time.Duration {
	return time.Duration(c.Random.ExpFloat64() * meanNanoseconds)
}
