package server

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// This file enforces grants at the first server. A user is restricted unless it is root or Options.OwnerUID.
//
// Invariants:
//   - No reply to a restricted user has data of a version after the revocation of its grant: the policy is never older
//     than the head, and each change of it checks the unanswered requests again.
//   - No reply has data of a version before the grant's StartVersion.
//   - A refusal rests on the latest policy, so a grant is usable as soon as it is committed.
//   - A welcomed connection has at least one grant.

const (
	// policyRefreshInterval bounds the requests to the parent that refused users can cause.
	policyRefreshInterval = 10 * time.Millisecond
	// helloTimeout bounds how long a restricted user holds a connection that was not welcomed.
	helloTimeout = 3 * time.Second
)

// share is the part of the server's bounded tables that one party holds: a
// connection with full access, or all connections of a restricted user.
type share struct {
	pendingBytes int // the total cost of the unanswered requests
	watchBytes   int // that of the watches, which pendingBytes omits
	keyWaitBytes int // that of the backend calls that its key waits opened
	// arrivalCounts holds, by barrier name, the arrivals that the backend has not answered.
	arrivalCounts map[string]int
	// pinExpiries holds, by version, when each of a client's pins expires.
	pinExpiries map[uint64]time.Duration
}

// account is a restricted user. It exists from the user's first welcomed connection until its last grant is revoked.
type account struct {
	share
	user   uint32
	access kv.Access
}

// accessCheck returns nil or the reason for a refusal.
type accessCheck func(kv.Access) error

func (s *Server) isRestricted(user uint32) bool { return user != 0 && user != s.options.OwnerUID }

// refreshPolicy calls done when the policy covers every change that was acknowledged before the
// call. That needs no wait of its own, because an announcement precedes the reply to a Confirm.
func (s *Server) refreshPolicy(deadline time.Duration, done func(error)) {
	s.policyRefreshes.join(confirmKey{}, deadline, func(_ *wire.ConfirmReply, err error) {
		if err != nil {
			err = kv.Errorf(kv.CodeUnavailable, "the broker knows no such grant at version %d, and cannot learn the latest: %v", s.Version(), err)
		}
		done(err)
	})
}

// startHelloTimer is called for each new connection.
func (c *connection) startHelloTimer() {
	if c.peer.Role == event.RoleLocal && c.server.isRestricted(c.peer.UID) {
		c.helloTimer = c.server.loop.NewTimer(func() {
			c.close(kv.Errorf(kv.CodeUnavailable, "user %d was not admitted within %s", c.peer.UID, helloTimeout))
		})
		c.helloTimer.Reset(helloTimeout)
	}
}

func (c *connection) stopHelloTimer() {
	if c.helloTimer != nil {
		c.helloTimer.Stop()
	}
}

// admitUser welcomes the connection, now or later, or closes it if its user has no grant.
func (c *connection) admitUser(hello *wire.Hello) error {
	s, user := c.server, hello.User
	if c.peer.Role == event.RoleLocal && s.isRestricted(c.peer.UID) {
		if user = c.peer.UID; hello.User != 0 && hello.User != user {
			return kv.Errorf(kv.CodePermissionDenied, "user %d may not act as user %d", user, hello.User)
		}
	}
	admit := func(err error) {
		access := s.policy.GetAccess(user)
		if err == nil {
			err = access.CheckAnyRead()
		}
		switch {
		case c.isClosed:
		case err != nil:
			c.close(err)
		default:
			if s.accounts[user] == nil {
				s.accounts[user] = &account{user: user, access: access}
			}
			c.account, c.share = s.accounts[user], &s.accounts[user].share
			c.stopHelloTimer()
			c.sendWelcome(hello)
		}
	}
	switch {
	case !s.isRestricted(user):
		c.sendWelcome(hello)
	case user == kv.UnmappedUser:
		return kv.Errorf(kv.CodePermissionDenied, "the client's user has no ID in the broker's user namespace")
	case s.policy.GetAccess(user).HasGrants():
		admit(nil)
	default:
		s.refreshPolicy(s.loop.Now()+helloTimeout, admit)
	}
	return nil
}

// enforcePolicy applies a new policy to the connections and unanswered requests of the users whose grants were removed or replaced.
func (s *Server) enforcePolicy(removed []kv.Grant) {
	isChanged := map[*account]bool{}
	for _, grant := range removed {
		if changed := s.accounts[grant.User]; changed != nil {
			isChanged[changed] = true
		}
	}
	for user, changed := range s.accounts {
		changed.access = s.policy.GetAccess(user)
		if !changed.access.HasGrants() {
			delete(s.accounts, user)
		}
	}
	for _, c := range slices.Clone(s.connections) {
		if !isChanged[c.account] {
			continue
		}
		for _, r := range slices.Clone(c.requests) {
			if r.check != nil {
				r.proceed(r.check(c.account.access))
			}
		}
		if err := c.account.access.CheckAnyRead(); err != nil {
			c.close(err)
		}
	}
}

// authorize calls resume if check passes for the request's restricted user, and otherwise fails the request.
func (r *request) authorize(check accessCheck, resume func()) {
	user := r.connection.account
	if check(user.access) == nil {
		r.check = check
		resume()
		return
	}
	r.enterStage(stageConfirmation)
	r.retain()
	r.connection.server.refreshPolicy(r.deadline, func(err error) {
		r.release()
		r.enterStage(stageBackend)
		if r.proceed(err) && r.proceed(check(user.access)) {
			r.check = check
			resume()
		}
	})
}

// authorizeSnapshot is authorize for a read of keys, or of prefixes, that may return data of version or later.
func (r *request) authorizeSnapshot(version uint64, resume func(), keys ...[]byte) {
	r.authorizeRead(&wire.Freshness{Mode: wire.ModeExact, Version: version}, resume, keys...)
}

// authorizeRead is authorize for a read of keys, or of prefixes. Unless freshness is exact, it raises it
// to the start of the grants, because the read may share the reply to an older request.
func (r *request) authorizeRead(freshness *wire.Freshness, resume func(), keys ...[]byte) {
	r.authorize(func(access kv.Access) error { return access.CheckReads(keys...) }, func() {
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

// serveRestricted calls serve if the user may send message. A message type without a rule is refused.
func (s *Server) serveRestricted(r *request, message wire.Request, serve func()) {
	switch message := message.(type) {
	case *wire.Status, *wire.ListGrants:
		serve()
	case *wire.Inspect:
		r.authorize(func(access kv.Access) error { return access.CheckRead(message.Prefix) }, serve)
	case *wire.Pin:
		r.authorizeSnapshot(message.Version, serve)
	case *wire.Read:
		r.authorizeRead(&message.Freshness, serve, message.Keys...)
	case *wire.WaitKey:
		r.authorizeRead(&message.Freshness, serve, message.Key)
	case *wire.List:
		r.authorizeRead(&message.Freshness, serve, message.Prefix)
	case *wire.Watch:
		// A comparison returns the items at Until, even if that is below Since.
		r.authorizeSnapshot(min(message.Since, cmp.Or(message.Until, message.Since)), serve, []byte(message.Target.Key))
	case *wire.ReadValue:
		r.authorizeSnapshot(message.Version, func() { s.verifyManifest(r, message, wire.ModeAtLeast, serve) }, message.Key)
	case *wire.Confirm:
		if message.Barrier == "" {
			serve()
		} else {
			r.authorize(func(access kv.Access) error { return access.CheckRead(message.Barrier) }, serve)
		}
	case *wire.Arrive:
		// An arrival carries no user into the log, so the latest policy must pass it here.
		r.authorize(func(access kv.Access) error { return access.CheckWrite(message.Name) }, func() {
			s.resolveFreshness(r, wire.Freshness{Mode: wire.ModeLatest}, serve)
		})
	case *wire.Renew:
		r.authorize(kv.Access.CheckAnyWrite, serve)
	case *wire.Commit:
		s.serveRestrictedCommit(r, message)
	default:
		r.fail(kv.Errorf(kv.CodePermissionDenied, "a request of type %d needs full access, which user %d lacks", message.Type(), r.connection.account.user))
	}
}

// verifyManifest calls resume if the hash in message is that of its key's value, at the
// head or else at the message's version. A broker's node cache would serve any hash.
func (s *Server) verifyManifest(r *request, message *wire.ReadValue, mode wire.Mode, resume func()) {
	if !r.proceed(kv.ValidateKey(message.Key)) {
		return
	}
	s.readKeys(r, wire.Freshness{Mode: mode, Version: message.Version}, [][]byte{message.Key}, func(reply *wire.ReadReply) {
		switch item := reply.Items[0]; {
		case r.isFinished:
		case item.IsChunked() && slices.Equal(item.Data, message.Manifest[:]):
			resume()
		case reply.Version != message.Version:
			s.verifyManifest(r, message, wire.ModeExact, resume)
		default:
			r.fail(kv.Errorf(kv.CodePermissionDenied, "node %x is not the value of key %.128q at version %d", message.Manifest, message.Key, message.Version))
		}
	})
}

// serveRestrictedCommit appends the user to the body. From then on only the state machine may refuse the commit.
func (s *Server) serveRestrictedCommit(r *request, message *wire.Commit) {
	var body wire.CommitBody
	// The keys alias message.Body, which outlives body.
	if !s.admitCommit(r, message) || !r.proceed(s.codec.ParseImmutable(message.Body, &body)) {
		return
	}
	r.authorize(func(access kv.Access) error { return access.CheckTxn(&body.Txn) }, func() {
		r.check, message.BodySuffix = nil, binary.AppendUvarint(nil, uint64(r.connection.account.user))
		r.minVersion = r.connection.account.access.FindTxnStartVersion(&body.Txn)
		if s.fetcher == nil {
			// A member proposes Body without encoding the message again.
			message.Body = append(message.Body, message.BodySuffix...)
		}
		s.forwardCommit(r, message)
	})
}

// checkCommitReply withholds an outcome that was recorded for the commit's ID before the grants of a restricted user started.
func (r *request) checkCommitReply(reply *wire.CommitReply) error {
	if reply.Version >= r.minVersion || reply.Result == kv.CodeOutcomeUnknown {
		return nil
	}
	return kv.Errorf(kv.CodeOutcomeUnknown, "the commit's ID has an outcome from before the user's grant, which starts at version %d", r.minVersion)
}
