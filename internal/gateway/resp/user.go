package resp

import (
	"context"
	"errors"
	"strconv"

	"golang.org/x/sync/singleflight"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/transport"
)

// userClient is a client that the broker restricts to the access of one Unix user.
type userClient struct {
	*client.Client
	// granted ends when the user has no grant left.
	granted     context.Context
	markRevoked context.CancelFunc
	// user is guarded by Gateway.mutex. It is nil until a connection needs it.
	user *user
}

// checkGrants returns client.ErrPermissionDenied if the user has no grant.
func (u *userClient) checkGrants(ctx context.Context) error {
	_, err := u.NewSession().GetMany(ctx, nil, client.Eventual())
	return err
}

// user is the state that the connections of one Unix user to one store share.
type user struct {
	uid     uint32
	session *client.Session
	client  *userClient
	// storeChecks lets a burst of new connections share one call of isStoreReplaced.
	storeChecks singleflight.Group
}

// isStoreReplaced reports whether the broker serves another store than the session's.
func (u *user) isStoreReplaced(ctx context.Context) bool {
	_, err := u.session.GetMany(ctx, nil, client.Eventual())
	return errors.Is(err, client.ErrWrongStore)
}

// reserveConnection takes a connection slot. A restricted user holds no more slots than remain free.
func (g *Gateway) reserveConnection(uid uint32) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.connectionCount == maxConnectionCount {
		return kv.Errorf(kv.CodeOverloaded, "the gateway has its limit of %d connections", maxConnectionCount)
	}
	if count := g.connectionCounts[uid]; !transport.HasFullAccess(uid) && !budget.IsWithinShare(count+1, g.connectionCount, maxConnectionCount) {
		return kv.Errorf(kv.CodeOverloaded, "user %d has %d of the gateway's %d connections", uid, count, maxConnectionCount)
	}
	g.connectionCount++
	g.connectionCounts[uid]++
	return nil
}

func (g *Gateway) releaseConnection(uid uint32) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.connectionCount--
	g.connectionCounts[uid]--
	if g.connectionCounts[uid] == 0 {
		delete(g.connectionCounts, uid)
	}
}

// getUser returns the state of a user that has full access or a grant. It replaces a session of an earlier store.
func (g *Gateway) getUser(uid uint32) (*user, error) {
	ctx, cancel := context.WithTimeout(g.lifetime, g.options.Timeout)
	defer cancel()
	connected, err := g.getGrantedClient(ctx, uid)
	if errors.Is(err, client.ErrPermissionDenied) || connected != nil && connected.granted.Err() != nil {
		// A shared dial, or the check of watchGrants, may have begun before the user's newest grant.
		connected, err = g.getGrantedClient(ctx, uid)
	}
	if err != nil {
		return nil, err
	}
	cached := g.findOrAddUser(uid, connected)
	_, _, _ = cached.storeChecks.Do("", func() (any, error) {
		if !cached.session.Token().IsZero() && cached.isStoreReplaced(ctx) {
			g.removeUser(cached)
		}
		return struct{}{}, nil
	})
	return g.findOrAddUser(uid, connected), nil
}

// getGrantedClient also checks the grants, which may have been revoked since the client was dialed.
func (g *Gateway) getGrantedClient(ctx context.Context, uid uint32) (*userClient, error) {
	connected, err := g.getClient(ctx, uid)
	if err == nil && !transport.HasFullAccess(uid) {
		err = connected.checkGrants(ctx)
	}
	return connected, err
}

func (g *Gateway) findOrAddUser(uid uint32, connected *userClient) *user {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if connected.user == nil {
		connected.user = &user{uid: uid, client: connected, session: connected.NewSession()}
	}
	return connected.user
}

// getClient returns a client that the broker restricts to uid's access. No lock is
// held during a dial, because that of a user without a grant waits for the leader.
func (g *Gateway) getClient(ctx context.Context, uid uint32) (*userClient, error) {
	result, err, _ := g.dials.Do(strconv.Itoa(int(uid)), func() (any, error) {
		if connected, isKnown := g.clients.Load(uid); isKnown {
			return connected, nil
		}
		dialed, err := client.DialAsUser(ctx, uid, g.broker.Endpoint)
		if err != nil {
			return nil, err
		}
		connected := &userClient{Client: dialed}
		connected.granted, connected.markRevoked = context.WithCancel(context.Background())
		g.clients.Store(uid, connected)
		if !transport.HasFullAccess(uid) {
			g.goroutines.Go(func() { g.watchGrants(uid, connected) })
		}
		return connected, nil
	})
	connected, _ := result.(*userClient)
	return connected, err
}

// removeUser gives later connections a new session in place of obsolete's.
func (g *Gateway) removeUser(obsolete *user) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if obsolete.client.user == obsolete {
		obsolete.client.user = nil
		g.cursors.removeUserCursors(obsolete.uid)
	}
}
