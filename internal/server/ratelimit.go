package server

import (
	"maps"
	"slices"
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

// listLimitedGrants returns the user's grants with a Rate that enclose a key that visitKeys passes.
func listLimitedGrants(policy *kv.Policy, user uint32, visitKeys func(visit func(key string))) (limited []kv.Grant) {
	if user == 0 || !policy.HasRates() {
		return nil
	}
	access := policy.GetAccess(user)
	visitKeys(func(key string) {
		for grant := range access.FindEnclosingGrants(key) {
			if grant.Rate != 0 && !slices.Contains(limited, grant) {
				limited = append(limited, grant)
			}
		}
	})
	return limited
}

// admitCommit counts a commit, or returns its refusal. If isSampled, the caller passes its latency to observeLatency.
func (l *rateLimiter) admitCommit(policy *kv.Policy, body []byte, now time.Duration) (isSampled bool, err error) {
	if !policy.HasGrants() {
		return false, nil // All commits are of one user.
	}
	load := wire.MeasureCommit(body)
	limited := listLimitedGrants(policy, load.User, func(visit func(string)) { wire.VisitWrittenKeys(body, visit) })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, grant := range limited {
		if err := checkGrantRate(grant, l.openLimit(grant, now), load, now); err != nil {
			return false, err
		}
	}
	// The leader paces large commits by their time. A fence's writes end a job's start, and cost far less than as many commits.
	if len(body) <= wire.MaxSmallCommitBytes && !load.IsFence {
		if limit, interval := l.share.FindLimit(load.User, now); limit != nil && (!load.IsOccasional || !l.share.ExemptCommit(load.User)) {
			if !limit.CanAdmit(1, interval, now) {
				return false, kv.Errorf(kv.CodeOverloaded, "user %d is limited to %d commits a second while more would delay other users", load.User, time.Second/interval)
			}
			limit.Admit(1, interval, now)
		}
		isSampled = l.share.CountCommit(load.User, now)
	}
	for _, grant := range limited {
		l.openLimit(grant, now).Admit(load.CallCount, computeInterval(grant), now)
	}
	return isSampled, nil
}

func checkGrantRate(grant kv.Grant, limit *flow.RateLimit, load wire.CommitLoad, now time.Duration) error {
	interval, neededCount := computeInterval(grant), 1
	if load.IsFence {
		neededCount = load.CallCount // Its parts can wait separately.
	} else if maxCount := 1 + int(flow.RateBurst/interval); load.CallCount > maxCount {
		// The Redis gateway splits its commands on this code, so none waits for the debt of many.
		return kv.Errorf(kv.CodeTooLarge, "the commit merges %d commands, and the rate of user %d for prefix %q allows %d", load.CallCount, grant.User, grant.Prefix, maxCount)
	}
	if !limit.CanAdmit(neededCount, interval, now) {
		return kv.Errorf(kv.CodeOverloaded, "the grant of user %d for prefix %q has a rate limit of %d commits a second", grant.User, grant.Prefix, grant.Rate)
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
	limited := listLimitedGrants(policy, message.User, func(visit func(string)) {
		for _, prefix := range message.Prefixes {
			visit(prefix)
		}
	})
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
