package broker

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// A probe follows the previous one after 1/probeIntervalDivisor of the time for which members have refused commits, up to maxProbeInterval.
const probeIntervalDivisor, maxProbeInterval = 4, 100 * time.Millisecond

// refusalLifetime covers several probes.
const refusalLifetime = 5 * maxProbeInterval

// refusalCache repeats the error of members that take no commit, as without a leader or during a handover, and lets only probes pass. Every waiting caller
// retries several times a second, which would otherwise fill the leader's link when it most needs it. See journal/overload.md.
type refusalCache struct {
	// refusal is nil while commits pass.
	refusal                            error
	firstTime, lastTime, nextProbeTime time.Duration
}

// admitCommit returns the error of a commit that must not be sent.
func (c *refusalCache) admitCommit(now time.Duration) error {
	if c.refusal == nil || now-c.lastTime > refusalLifetime {
		c.refusal = nil
		return nil
	} else if now < c.nextProbeTime {
		return c.refusal
	}
	c.nextProbeTime = now + min((c.lastTime-c.firstTime)/probeIntervalDivisor, maxProbeInterval)
	return nil
}

// observeResult takes the result of a commit that was sent at startTime. kv.ErrOverloaded may concern only its user.
func (c *refusalCache) observeResult(err error, startTime, now time.Duration) {
	switch {
	case kv.CodeOf(err) == kv.CodeUnavailable:
		if c.refusal == nil {
			c.firstTime = now
		}
		c.refusal, c.lastTime = err, now
	case kv.CodeOf(err) != kv.CodeOutcomeUnknown && startTime >= c.firstTime:
		c.refusal = nil
	}
}
