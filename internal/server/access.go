package server

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// policyRefreshInterval bounds the requests to the parent that refused users can cause.
	policyRefreshInterval = 10 * time.Millisecond
	// helloTimeout bounds how long a restricted user holds a connection that was not welcomed.
	helloTimeout = 3 * time.Second
)

// account is a restricted user. It exists from the user's first welcomed connection until its last grant is revoked.
type account struct {
	user   uint32
	access kv.Access
	output userOutput
	// connectionCount is the number of its welcomed connections.
	connectionCount int
}

// accessCheck returns nil or the reason for a refusal.
type accessCheck func(kv.Access) error

// authorizer enforces grants at the first server. A user is restricted unless it is root or ownerUID.
//
// Invariants:
//   - No reply to a restricted user has data of a version after the revocation of its grant: the policy is never older
//     than the head, and each change of it checks the unanswered requests again.
//   - No reply has data of a version before the grant's StartVersion.
//   - A refusal rests on the latest policy, so a grant is usable as soon as it is committed.
//   - A welcomed connection has at least one grant.
type authorizer struct {
	loop            event.Loop
	head            *Head
	connections     *connectionSet
	ownerUID        uint32
	accounts        map[uint32]*account
	policyRefreshes merger[readIndexKey, wire.ReadIndexReply]
	admissions      []*admission
	// subscriber is nil on a member. It was given the keys of helloTimes.
	subscriber   UserSubscriber
	helloTimes   map[uint32]time.Duration
	onNewAccount func()
	// isPolicyPartial is set while the policy may lack the grants of other users than those.
	isPolicyPartial *bool
}

func newAuthorizer(loop event.Loop, head *Head, connections *connectionSet, confirmer *confirmer, ownerUID uint32) *authorizer {
	a := &authorizer{loop: loop, head: head, connections: connections, ownerUID: ownerUID, accounts: map[uint32]*account{}, helloTimes: map[uint32]time.Duration{}}
	a.policyRefreshes.init(loop, policyRefreshInterval, confirmer.forwardReadIndex)
	return a
}

func (a *authorizer) isRestricted(user uint32) bool { return user != 0 && user != a.ownerUID }

func (a *authorizer) isRestrictedPeer(peer event.Peer) bool {
	return peer.Role == event.RoleLocal && a.isRestricted(peer.UID)
}

// refreshPolicy calls done when the policy covers every change that was acknowledged before the
// call. That needs no wait of its own, because an announcement precedes the reply to a ReadIndex.
func (a *authorizer) refreshPolicy(deadline time.Duration, done func(error)) {
	a.policyRefreshes.join(readIndexKey{}, deadline, func(_ *wire.ReadIndexReply, err error) {
		if err != nil {
			err = kv.Errorf(kv.CodeUnavailable, "the broker knows no such grant at version %d, and cannot learn the latest: %v", a.head.Version(), err)
		}
		done(err)
	})
}

// startHelloTimer is called for each new connection.
func (a *authorizer) startHelloTimer(c *connection) {
	if a.isRestrictedPeer(c.peer) {
		c.helloTimer = a.loop.NewTimer(func() {
			a.connections.close(c, kv.Errorf(kv.CodeUnavailable, "user %d was not admitted within %s", c.peer.UID, helloTimeout))
		})
		c.helloTimer.Reset(helloTimeout)
	}
}

func (c *connection) stopHelloTimer() {
	if c.helloTimer != nil {
		c.helloTimer.Stop()
	}
}

// admitUser calls welcome, now or later, or closes c if its user has no grant. actingUser is wire.Hello.User.
func (a *authorizer) admitUser(c *connection, actingUser uint32, welcome func()) error {
	user := actingUser
	if a.isRestrictedPeer(c.peer) {
		user = c.peer.UID
		if actingUser != 0 && actingUser != user {
			return kv.Errorf(kv.CodePermissionDenied, "user %d may not act as user %d", user, actingUser)
		}
	}
	admit := func(err error) {
		access := a.head.Policy.GetAccess(user)
		if err == nil {
			err = access.CheckAnyRead()
		}
		switch {
		case c.isClosed:
		case err != nil:
			a.connections.close(c, err)
		default:
			if a.accounts[user] == nil {
				a.accounts[user] = &account{user: user, access: access}
				a.onNewAccount()
			}
			c.account = a.accounts[user]
			c.account.connectionCount++
			if memory := a.connections.memory; c.share.user != user {
				memory.removeConnection(c)
				memory.addConnection(c, memory.openUserShare(user))
			}
			c.stopHelloTimer()
			welcome()
		}
	}
	switch {
	case !a.isRestricted(user):
		welcome()
	case user == kv.UnmappedUser:
		return kv.Errorf(kv.CodePermissionDenied, "the client's user has no ID in the broker's user namespace")
	case a.subscribeUser(user) && a.head.Policy.GetAccess(user).HasGrants():
		admit(nil)
	default:
		a.awaitGrants(user, admit)
	}
	return nil
}

// enforcePolicy applies a new policy to the connections and unanswered requests of the users whose grants were removed or replaced.
// Its own errors are retryable: a lagging broker may apply a policy that was replaced before the request was sent. The retry is checked against the latest.
func (a *authorizer) enforcePolicy(previous *kv.Policy) {
	if len(a.accounts) == 0 {
		return
	}
	isChanged := map[*account]bool{}
	for _, grant := range previous.DiffGrants(a.head.Policy).Removed {
		if changed := a.accounts[grant.User]; changed != nil {
			isChanged[changed] = true
		}
	}
	for user, changed := range a.accounts {
		changed.access = a.head.Policy.GetAccess(user)
		if !changed.access.HasGrants() {
			delete(a.accounts, user)
		}
	}
	for _, c := range slices.Clone(a.connections.open) {
		if !isChanged[c.account] {
			continue
		}
		if !c.account.access.HasGrants() {
			a.closeRevokedConnection(c)
			continue
		}
		for _, r := range slices.Clone(c.requests) {
			if r.check != nil && r.check(c.account.access) != nil {
				r.Fail(a.describeGrantChange(c.account))
			}
		}
		for _, waiting := range c.listArrivals() {
			if c.account.access.CheckWrite(waiting.arrivalSet.key.name) != nil {
				waiting.withdraw(a.describeGrantChange(c.account))
			}
		}
	}
}

// closeRevokedConnection stops serving c at once, and closes it once the latest policy has decided the error of its requests.
// A retry would be refused in its handshake, which a client takes as final only if all its endpoints answer.
func (a *authorizer) closeRevokedConnection(c *connection) {
	var requestIDs []uint64
	for _, r := range c.requests {
		if r.check != nil { // not a forwarded commit or fence, whose outcome is unknown
			requestIDs = append(requestIDs, r.id)
		}
	}
	reason := a.describeGrantChange(c.account)
	for _, waiting := range c.listArrivals() {
		if waiting.fenceVersion == 0 {
			requestIDs = append(requestIDs, waiting.id)
		} else {
			waiting.fail(reason)
		}
	}
	a.connections.remove(c)
	a.awaitGrants(c.account.user, func(err error) {
		if denial := a.head.Policy.GetAccess(c.account.user).CheckAnyRead(); err == nil && denial != nil {
			reason = denial
		}
		for _, id := range requestIDs {
			c.send(id, wire.NewError(reason))
		}
		a.connections.close(c, reason)
	})
}

func (a *authorizer) describeGrantChange(changed *account) error {
	return kv.Errorf(kv.CodeUnavailable, "a grant of user %d was revoked or replaced at version %d", changed.user, a.head.Policy.Version)
}

// authorize calls resume if check passes for the request's restricted user, and otherwise fails the request.
func (a *authorizer) authorize(r *Request, check accessCheck, resume func()) {
	user := r.connection.account
	if check(user.access) == nil {
		r.check = check
		resume()
		return
	}
	r.enterStage(stageConfirmation)
	r.retain()
	a.refreshPolicy(r.deadline, func(err error) {
		r.Release()
		r.enterStage(stageBackend)
		if r.proceed(err) && r.proceed(check(user.access)) {
			r.check = check
			resume()
		}
	})
}

// authorizeSnapshot is authorize for a read of keys, or of prefixes, that may return data of version or later.
func (a *authorizer) authorizeSnapshot(r *Request, version uint64, resume func(), keys ...[]byte) {
	a.authorizeRead(r, &wire.Freshness{Mode: wire.ModeExact, Version: version}, resume, keys...)
}

// authorizeRead is authorize for a read of keys, or of prefixes. Unless freshness is exact, it raises it
// to the start of the grants, because the read may share the reply to an older request.
func (a *authorizer) authorizeRead(r *Request, freshness *wire.Freshness, resume func(), keys ...[]byte) {
	a.authorize(r, func(access kv.Access) error { return access.CheckReads(keys...) }, func() {
		current, isExact := r.connection.account.access, freshness.Mode == wire.ModeExact
		if !isExact {
			freshness.Version = max(freshness.Version, current.FindStartVersion(keys...))
		}
		r.check = func(access kv.Access) error { return access.CheckReadsAt(freshness.Version, keys...) }
		if !isExact || r.proceed(r.check(current)) {
			resume()
		}
	})
}
