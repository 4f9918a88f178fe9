package server

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// A leaf holds only the grants of the users who connect to it, so its memory does not grow with the store's jobs.
// It has all grants of such a user, so every check of one user is exact. See journal/scaled-limits.md.

// idleUserTimeout is how long after its last Hello a user without a connection stays among a broker's users.
const idleUserTimeout = time.Minute

// UserSubscriber is a Backend whose policy may lack the grants of other users than those that it was last given.
type UserSubscriber interface {
	// SubscribeUsers takes ownership of users, which is in increasing order. A later ReadIndex is answered after their grants.
	SubscribeUsers(users []uint32)
}

// subscribeUser is called for each Hello of a restricted user. It reports whether the user's grants in the policy
// will stay there. Those of a user who was dropped may be about to leave, which would look like a revocation.
func (a *authorizer) subscribeUser(user uint32) (isCovered bool) {
	if a.subscriber == nil {
		return true
	}
	now := a.loop.Now()
	_, isSubscribed := a.helloTimes[user]
	a.helloTimes[user] = now
	if isSubscribed {
		return true
	}
	isWaiting := map[uint32]bool{user: true}
	for _, waiting := range a.admissions {
		isWaiting[waiting.user] = true
	}
	maps.DeleteFunc(a.helloTimes, func(other uint32, helloTime time.Duration) bool {
		known := a.accounts[other]
		return !isWaiting[other] && (known == nil || known.connectionCount == 0 && now-helloTime >= idleUserTimeout)
	})
	a.subscriber.SubscribeUsers(slices.Sorted(maps.Keys(a.helloTimes)))
	return !*a.isPolicyPartial
}

// admission is a connection that waits for its user's grants, or else for the latest policy. The user stays subscribed meanwhile.
type admission struct {
	user   uint32
	finish func(error)
}

// awaitGrants calls admit once. The arrival of a grant suffices, so a broker admits users without a majority.
func (a *authorizer) awaitGrants(user uint32, admit func(error)) {
	added := &admission{user: user}
	added.finish = func(err error) {
		if index := slices.Index(a.admissions, added); index >= 0 {
			a.admissions = slices.Delete(a.admissions, index, index+1)
			admit(err)
		}
	}
	a.admissions = append(a.admissions, added)
	a.refreshPolicy(a.loop.Now()+helloTimeout, added.finish)
}

// admitGrantedUsers follows each change of the policy. It waits for the head that the policy belongs to.
func (a *authorizer) admitGrantedUsers() {
	for _, waiting := range a.admissions {
		if a.head.Policy.GetAccess(waiting.user).HasGrants() {
			a.loop.Defer(func() { waiting.finish(nil) })
		}
	}
}

// needsAnnouncement reports whether a subscriber lacks the head or its policy. A child ignores the policy
// of a parent that is behind it, so a head that only reaches the child's version needs an announcement too.
func (c *connection) needsAnnouncement(headVersion uint64) bool {
	wasAhead := c.isAhead
	c.isAhead = c.announcedVersion > headVersion
	return c.announcedVersion < headVersion || wasAhead && !c.isAhead
}

// filterDelta removes the grants that the connection did not ask for.
func (c *connection) filterDelta(delta kv.GrantDelta) kv.GrantDelta {
	if c.namesUsers {
		isOmitted := func(grant kv.Grant) bool { return !c.hasGrantUser(grant.User) }
		delta.Removed, delta.Added = slices.DeleteFunc(delta.Removed, isOmitted), slices.DeleteFunc(delta.Added, isOmitted)
	}
	return delta
}

func (c *connection) hasGrantUser(user uint32) bool {
	_, isFound := slices.BinarySearch(c.grantUsers, user)
	return isFound
}

// startNamedUsers precedes the Welcome of a connection with wire.Hello.NamesUsers.
func (a *announcer) startNamedUsers(c *connection) {
	c.namesUsers, c.awaitsUsers, c.sentPolicy = true, c.isSubscribed, a.head.Policy
	c.send(0, &wire.PolicyDelta{GrantDelta: kv.GrantDelta{Version: a.head.Policy.Version}})
}

func (a *announcer) handleGrantUsers(c *connection, codec *wire.Codec, body []byte) error {
	var message wire.GrantUsers
	if err := codec.Parse(body, &message); err != nil || !c.namesUsers || !slices.IsSorted(message.Users) {
		return wire.ErrMalformed
	}
	a.sendNewPolicy(c)
	policy, previous := a.head.Policy, c.grantUsers
	delta := kv.GrantDelta{Version: policy.Version}
	for _, user := range message.Users {
		if !c.hasGrantUser(user) {
			delta.Added = slices.AppendSeq(delta.Added, policy.GetAccess(user).FindGrants())
		}
	}
	c.grantUsers, c.awaitsUsers = message.Users, false
	for _, user := range previous {
		if !c.hasGrantUser(user) {
			delta.Removed = slices.AppendSeq(delta.Removed, policy.GetAccess(user).FindGrants())
		}
	}
	c.send(0, &wire.PolicyDelta{GrantDelta: delta})
	if c.isSubscribed {
		a.announce(c)
	}
	return nil
}

// updateGrantBoundaries is called for a new account, whose grants the policy may have lacked when a step was added.
func (t *watchTable) updateGrantBoundaries() {
	for _, retained := range t.retained {
		steps := retained.feed.steps
		if index, isFound := slices.BinarySearchFunc(steps, retained.version, func(s step, version uint64) int { return cmp.Compare(s.version, version) }); isFound {
			s := &steps[index]
			s.grantBoundary = min(s.grantBoundary, t.findGrantBoundary(retained.feed.target, s.since, s.entries))
		}
	}
}
