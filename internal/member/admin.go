package member

import (
	"errors"
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/rejoin"
	"holloway.example/rootcast/internal/wire"
)

const (
	// AdminProtocolVersion is the version of the frames on event.ServiceAdmin.
	AdminProtocolVersion = 1
	// minLeaderlessTicks is how long a member must have had no leader before it accepts a
	// forced recovery, so that an election or an automatic recovery can finish first.
	minLeaderlessTicks = 60
)

// ForceRequest is the only frame that an administrator sends. It asks a member
// for ForceRecover. The reply is a wire.Error, with CodeOK on success.
type ForceRequest struct {
	Protocol uint8
	NewStore kv.StoreID
}

// Code implements wire.Layout.
func (m *ForceRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.Protocol)
	wire.Uint(c, &m.NewStore)
}

// ForceRecover continues this member's log as the store newStore, although too
// few members answer for an automatic recovery. Commits that only the absent
// members hold are lost. done is called on the loop. Unless its error matches
// kv.ErrOutcomeUnknown, an error means that nothing changed.
func (r *Replica) ForceRecover(newStore kv.StoreID, done func(error)) {
	r.CollectStatus(func(status kv.Status) {
		var output rejoin.Output
		err := r.checkForce(status)
		if err == nil {
			output, err = r.recovery.ForceRecover(r.durable, newStore)
		}
		if better, ok := errors.AsType[*rejoin.BetterLogError](err); ok {
			err = fmt.Errorf("member %q has a more recent log", r.members.findID(better.Voter).name)
		}
		if err != nil {
			done(err)
			return
		}
		r.logger.Warn("forcing a recovery", "new_store", newStore, "awaited_members", status.AwaitedMembers)
		r.performOutput(output, func(err error) {
			if err != nil {
				err = kv.Errorf(kv.CodeOutcomeUnknown, "writing the new store ID failed: %v", err)
			}
			done(err)
		})
	})
}

func (r *Replica) checkForce(status kv.Status) error {
	leaderIndex := slices.IndexFunc(status.Members, func(member kv.MemberStatus) bool { return member.Role == kv.RoleLeader })
	switch {
	case leaderIndex >= 0:
		return fmt.Errorf("the store needs no recovery: member %q is its leader", status.Members[leaderIndex].Name)
	case !r.canCallRecovery():
		return errors.New("the member's disk is busy or has failed")
	case r.tickCount-r.leaderTick < minLeaderlessTicks || len(status.AwaitedMembers) == 0:
		return errors.New("an election or an automatic recovery may still succeed; try again in a few seconds")
	}
	return nil
}

// AcceptAdmin is the event.Acceptor for event.ServiceAdmin.
func (r *Replica) AcceptAdmin(conn event.Conn, peer event.Peer) event.Handler {
	return &adminConn{replica: r, conn: conn, peer: peer}
}

// adminConn answers one request and closes.
type adminConn struct {
	replica    *Replica
	conn       event.Conn
	peer       event.Peer
	hasRequest bool
}

// HandleFrame implements event.Handler.
func (a *adminConn) HandleFrame(frame []byte) {
	var request ForceRequest
	switch {
	case a.hasRequest:
		a.conn.Close()
	case a.peer.Role != event.RoleAdmin:
		a.reply(kv.Errorf(kv.CodePermissionDenied, "certificate %q has role %q, expected %q", a.peer.Name, a.peer.Role, event.RoleAdmin))
	case a.replica.codec.Parse(frame, &request) != nil || request.Protocol != AdminProtocolVersion:
		a.reply(kv.Errorf(kv.CodeInvalidArgument, "request %.32q is not in protocol version %d", frame, AdminProtocolVersion))
	default:
		a.hasRequest = true
		a.replica.ForceRecover(request.NewStore, a.reply)
	}
}

func (a *adminConn) reply(err error) {
	result := new(wire.Error)
	if err != nil {
		result = wire.NewError(err)
	}
	a.conn.Send(a.replica.codec.Append(nil, result))
	a.conn.Close()
}

// HandleClose implements event.Handler.
func (a *adminConn) HandleClose(error) { a.conn.Close() }
