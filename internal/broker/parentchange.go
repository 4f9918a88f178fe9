package broker

import "errors"

// ParentChangeReason is why a broker adopted a parent.
type ParentChangeReason uint8

const (
	reasonStart ParentChangeReason = iota
	reasonDisconnected
	reasonSilent
	reasonNoQuorum
	reasonSlow
	reasonParentIsLeader
	reasonPreferred
	reasonStoreChanged
	reasonReconfigured
	parentChangeReasonCount
)

func (r ParentChangeReason) String() string {
	return [parentChangeReasonCount]string{
		"start", "disconnected", "silent", "no_quorum", "slow", "parent_is_leader", "preferred", "store_changed", "reconfigured",
	}[r]
}

// classifyParentLoss takes the error with which the link to the parent closed.
func classifyParentLoss(err error) ParentChangeReason {
	switch {
	case errors.Is(err, errSilent):
		return reasonSilent
	case errors.Is(err, errReconfigured):
		return reasonReconfigured
	default:
		return reasonDisconnected
	}
}

// countParentChange is called before candidate replaces the parent, if there is one.
func (u *upstream) countParentChange(candidate *link) ParentChangeReason {
	reason := reasonPreferred
	switch health, store := u.getHealth(u.parent), u.broker.server.Store(); {
	case store != 0 && candidate.store != store:
		reason = reasonStoreChanged
	case health == absent:
		reason = u.lossReason
	case health == silent:
		reason = reasonSilent
	case health == withoutQuorum, health == lagging:
		reason = reasonNoQuorum
	case candidate == u.faster:
		reason = reasonSlow
	case u.isReadingFromLeader():
		reason = reasonParentIsLeader
	}
	u.broker.counters.ParentChanges[reason]++
	return reason
}
