package server

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/flow"
)

// rateSweepInterval separates the removals of idle limits.
const rateSweepInterval = 10 * time.Second

// grantKey identifies a grant.
type grantKey struct {
	user   uint32
	prefix string
}

// rateLimiter refuses, at a member, the commits beyond the Rate of a grant or beyond a user's flow.FairShare. Brokers send
// commits to the leader, so its counts cover them all. They are not replicated, and a refused attempt is in no log.
//
// It is safe for concurrent use by the servers of a Group. The zero value is ready for use.
type rateLimiter struct {
	mutex         sync.Mutex
	grants        map[grantKey]*flow.RateLimit
	nextSweepTime time.Duration
	share         flow.FairShare
}

func computeInterval(grant kv.Grant) time.Duration { return time.Second / time.Duration(grant.Rate) }

// rateUnit is in the message of each refusal by a rate, in release 0.9.0 too. Other causes have the same code.
const rateUnit = " commits a second"

func isRateRefusal(err *kv.Error) bool {
	return err.Code == kv.CodeOverloaded && strings.Contains(err.Message, rateUnit)
}

// rateCharge is what a commit counts against the Rate of a grant.
type rateCharge struct {
	grant     kv.Grant
	callCount int
}

// listRateCharges counts each part of a merged commit only against the grants under which that part writes.
func listRateCharges(policy *kv.Policy, body []byte, load wire.CommitLoad) (charges []rateCharge) {
	if load.User == 0 || !policy.HasRates() {
		return nil
	}
	access := policy.GetAccess(load.User)
	if !load.IsFence {
		for _, grant := range listWrittenGrants(access, body, true) {
			charges = append(charges, rateCharge{grant, load.CallCount})
		}
		return charges
	}
	var grants []kv.Grant
	wire.VisitParts(wire.PeekParts(body), func(part []byte) { grants = append(grants, listWrittenGrants(access, part, true)...) })
	slices.SortFunc(grants, comparePrefixes)
	for index, grant := range grants {
		if index == 0 || grant != grants[index-1] {
			charges = append(charges, rateCharge{grant: grant})
		}
		charges[len(charges)-1].callCount++
	}
	return charges
}

// admitCommit counts a commit, or returns its refusal. If isSampled, the caller passes its latency to observeLatency.
func (l *rateLimiter) admitCommit(policy *kv.Policy, body []byte, now time.Duration) (isSampled bool, err error) {
	if !policy.HasGrants() {
		return false, nil // All commits are of one user.
	}
	load := wire.MeasureCommit(body)
	charges := listRateCharges(policy, body, load)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, charge := range charges {
		if err := charge.checkRate(l.openLimit(charge.grant, now), load.IsFence, now); err != nil {
			return false, err
		}
	}
	// The leader paces large commits by their time. A fence's writes end a job's start, and cost far less than as many commits.
	if len(body) <= wire.MaxSmallCommitBytes && !load.IsFence {
		if limit, interval := l.share.FindLimit(load.User, now); limit != nil && (!load.IsOccasional || !l.share.ExemptCommit(load.User)) {
			if !limit.CanAdmit(1, interval, now) {
				return false, kv.Errorf(kv.CodeOverloaded, "user %d is limited to %d"+rateUnit+" while more would delay other users", load.User, time.Second/interval)
			}
			limit.Admit(1, interval, now)
		}
		isSampled = l.share.CountCommit(load.User, now)
	}
	for _, charge := range charges {
		l.openLimit(charge.grant, now).Admit(charge.callCount, computeInterval(charge.grant), now)
	}
	return isSampled, nil
}

func (c rateCharge) checkRate(limit *flow.RateLimit, isFence bool, now time.Duration) error {
	grant, interval, neededCount := c.grant, computeInterval(c.grant), 1
	if isFence {
		neededCount = c.callCount // Its parts can wait separately.
	} else if maxCount := flow.ComputeBurstCount(interval); c.callCount > maxCount {
		// The Redis gateway splits its commands on this code, so none waits for the debt of many.
		return kv.Errorf(kv.CodeTooLarge, "the commit merges %d commands, and the rate of user %d for prefix %q allows %d", c.callCount, grant.User, grant.Prefix, maxCount)
	}
	if !limit.CanAdmit(neededCount, interval, now) {
		return kv.Errorf(kv.CodeOverloaded, "the grant of user %d for prefix %q has a rate limit of %d"+rateUnit, grant.User, grant.Prefix, grant.Rate)
	}
	return nil
}

func (l *rateLimiter) openLimit(grant kv.Grant, now time.Duration) *flow.RateLimit {
	if l.grants == nil {
		l.grants = map[grantKey]*flow.RateLimit{}
	}
	if now >= l.nextSweepTime {
		l.nextSweepTime = now + rateSweepInterval
		maps.DeleteFunc(l.grants, func(_ grantKey, limit *flow.RateLimit) bool { return limit.IsIdle(now) })
	}
	key := grantKey{grant.User, grant.Prefix}
	if l.grants[key] == nil {
		l.grants[key] = new(flow.RateLimit)
	}
	return l.grants[key]
}

func (l *rateLimiter) observeLatency(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.share.ObserveLatency(latency)
}

// reserveCommits schedules commits by the lowest of their limits, once all of those admit one.
func (l *rateLimiter) reserveCommits(policy *kv.Policy, message *wire.Reserve, now time.Duration) *wire.ReserveReply {
	written := grantSet{needsRate: true}
	if message.User != 0 && policy.HasRates() {
		access := policy.GetAccess(message.User)
		for _, prefix := range message.Prefixes {
			written.addGrants(access.FindEnclosingGrants(prefix))
		}
	}
	limited := written.listGrants()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var lowest *flow.RateLimit
	var interval, startTime time.Duration
	if !message.IsLarge {
		lowest, interval = l.share.FindLimit(message.User, now)
	}
	for _, grant := range limited {
		limit := l.openLimit(grant, now)
		if startTime = max(startTime, limit.GetStartTime()); computeInterval(grant) > interval {
			lowest, interval = limit, computeInterval(grant)
		}
	}
	if lowest == nil {
		return &wire.ReserveReply{Count: message.Count}
	}
	count, delay := lowest.Reserve(int(message.Count), interval, message.RoundTrip, message.MaxDelay, startTime, now)
	if message.IsForwarded {
		for _, grant := range limited {
			l.openLimit(grant, now).Admit(count, computeInterval(grant), now)
		}
	}
	return &wire.ReserveReply{Count: uint32(count), Delay: delay, Interval: interval}
}

// forwardWithinRate is committer.forward for a member.
func (c *committer) forwardWithinRate(r *Request, message *wire.Commit) {
	loop, limiter := r.table.loop, c.rates.limiter
	startTime := loop.TurnTime()
	isSampled, err := limiter.admitCommit(c.head.Policy, message.Body, startTime)
	if !r.proceed(err) {
		return
	}
	if isSampled {
		r.recycle = func() {
			if r.timing.errorCode == kv.CodeOK {
				limiter.observeLatency(loop.TurnTime() - startTime)
			}
		}
	}
	if len(message.Body) <= wire.MaxSmallCommitBytes && wire.IsMergedBody(message.Body) {
		c.forwardMergedCommit(r, message)
	} else {
		c.forward(r, message)
	}
}
