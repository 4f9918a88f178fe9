package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
)

// depthProtocolPrefix starts an ALPN entry that states the dialer's depth. No server selects it, and
// one that does not know it ignores it.
const depthProtocolPrefix = "rootcast-depth-"

// errBadCertificate is the alert bad_certificate of RFC 8446. A received alert has an unexported type with the same text.
const errBadCertificate tls.AlertError = 42

// Authenticator decides which TCP connections a node may have. It is safe for concurrent use.
//
// Its rules hold for as long as a connection is open: each is checked when its loop attaches it,
// and again after every Update.
//
// One rule keeps the brokers' links acyclic, whichever revision of the cluster file each has loaded.
// A broker states its depth in each handshake. The parent keeps the connection only while its own depth
// is lower than the stated one, and the child only while its depth is at least the stated one. Current
// depths therefore decrease strictly along every path of open links. See journal/reload.md.
type Authenticator struct {
	mutex    sync.Mutex
	settings securitySettings
	loops    []*Loop // all that have attached a connection
}

type securitySettings struct {
	credentials *credentials.Credentials
	depth       int
}

// session is the outcome of a TLS handshake.
type session struct {
	authenticator *Authenticator
	// requiredRole is the role that the peer must have, if any.
	requiredRole event.Role
	// statedDepth is the depth that the dialer stated, or 0.
	statedDepth int
	// dialedName is the node that the dialer of an accepted connection expected.
	dialedName string
	service    event.Service
	peer       event.Peer
}

// NewAuthenticator returns the authenticator of a node at depth in the broker tree. A member's depth is 0.
func NewAuthenticator(loaded *credentials.Credentials, depth int) *Authenticator {
	return &Authenticator{settings: securitySettings{loaded, depth}}
}

// Credentials returns the current credentials.
func (a *Authenticator) Credentials() *credentials.Credentials { return a.getSettings().credentials }

// GetExpiry describes the current credentials.
func (a *Authenticator) GetExpiry() kv.Expiry { return a.Credentials().GetExpiry() }

func (a *Authenticator) getSettings() securitySettings {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.settings
}

// Update applies to later handshakes, and returns when it has closed the open connections
// that the new settings refuse. Do not call it on a loop.
func (a *Authenticator) Update(loaded *credentials.Credentials, depth int) {
	a.mutex.Lock()
	a.settings = securitySettings{loaded, depth}
	loops := a.loops
	a.mutex.Unlock()
	for _, loop := range loops {
		loop.PostAndWait(loop.closeRefusedConns)
	}
}

// authorizeConn checks a socket that c is about to attach. An Update that it does not see visits c's loop later.
func (a *Authenticator) authorizeConn(c *conn, s *socket) error {
	a.mutex.Lock()
	if !slices.Contains(a.loops, c.loop) {
		a.loops = append(a.loops, c.loop)
	}
	a.mutex.Unlock()
	return s.checkSession(c.isAccepted)
}

func (l *Loop) closeRefusedConns() {
	closedCount := 0
	var lastErr error
	for c := range l.conns {
		if c.socket == nil || c.socket.session == nil {
			continue
		}
		if err := c.socket.checkSession(c.isAccepted); err != nil {
			c.abort(err)
			closedCount, lastErr = closedCount+1, err
		}
	}
	if closedCount > 0 {
		slog.Info("closed connections that the new settings refuse", "count", closedCount, "example", lastErr)
	}
}

// checkSession applies the current settings to a TLS socket.
func (s *socket) checkSession(isAccepted bool) error {
	settings, statedDepth := s.session.authenticator.getSettings(), s.session.statedDepth
	peer, err := settings.credentials.VerifyPeer(s.tls.ConnectionState(), s.session.requiredRole)
	switch {
	case err != nil || statedDepth == 0:
		return err
	case isAccepted && statedDepth <= settings.depth:
		return fmt.Errorf("broker %q has depth %d, and cannot be a child of depth %d: the cluster files differ",
			peer.Name, statedDepth, settings.depth)
	case !isAccepted && statedDepth > settings.depth:
		return fmt.Errorf("this broker's depth changed from %d to %d", statedDepth, settings.depth)
	}
	return nil
}

// newClientSession returns the TLS configuration for endpoint, and the session that its handshake completes.
func (a *Authenticator) newClientSession(endpoint event.Endpoint) (*tls.Config, *session) {
	settings := a.getSettings()
	config := newTLSConfig(settings.credentials, endpoint.Service)
	config.ServerName = endpoint.Name
	if !endpoint.IsRelay {
		return config, &session{authenticator: a, requiredRole: event.RoleMember}
	}
	config.NextProtos = append(config.NextProtos, depthProtocolPrefix+strconv.Itoa(settings.depth))
	return config, &session{authenticator: a, requiredRole: event.RoleBroker, statedDepth: settings.depth}
}

// newServerSession is newClientSession for an accepted connection.
func (a *Authenticator) newServerSession(services []event.Service) (*tls.Config, *session) {
	config, accepted := newTLSConfig(a.Credentials(), services...), &session{authenticator: a}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		accepted.dialedName = hello.ServerName
		for _, protocol := range hello.SupportedProtos {
			if text, isDepth := strings.CutPrefix(protocol, depthProtocolPrefix); isDepth {
				accepted.statedDepth, err = strconv.Atoi(text)
			}
		}
		return nil, err
	}
	return config, accepted
}

// explainFailure adds the cause to the error of an accepted connection's handshake, if the dialer refused
// this node's certificate. The TLS alert is "bad certificate" for every cause, and does not say whose.
func (s *session) explainFailure(err error) error {
	own := s.authenticator.Credentials().Identity.Name
	if alert, ok := errors.AsType[*net.OpError](err); !ok || alert.Err.Error() != errBadCertificate.Error() {
		return err
	} else if s.dialedName != "" && !strings.EqualFold(s.dialedName, own) {
		return fmt.Errorf("the dialer expected node %q at this address, and this node is %q: %w", s.dialedName, own, err)
	}
	return fmt.Errorf("the dialer refused the certificate of this node, %q, as denied, expired or of another CA: %w", own, err)
}

// complete records the outcome of the handshake.
func (s *session) complete(state tls.ConnectionState) (err error) {
	s.service = event.Service(state.NegotiatedProtocol)
	switch {
	case s.service == "":
		return errors.New("the peer negotiated no service (ALPN)")
	case s.service == event.ServicePeer && s.requiredRole == "":
		s.requiredRole = event.RoleMember
	}
	s.peer, err = s.authenticator.Credentials().VerifyPeer(state, s.requiredRole)
	if err == nil && s.peer.Role == event.RoleScheduler && s.service != event.ServiceAdmin {
		return fmt.Errorf("scheduler %q may not use service %q", s.peer.Name, s.service)
	}
	return err
}

func newTLSConfig(loaded *credentials.Credentials, services ...event.Service) *tls.Config {
	config := loaded.TLSConfig()
	config.DynamicRecordSizingDisabled = true
	for _, service := range services {
		config.NextProtos = append(config.NextProtos, string(service))
	}
	return config
}
