package upstream

import (
	"fmt"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// ObserveCommitReply must precede the reply's delivery, which makes its version evidence.
func (u *Upstream) ObserveCommitReply(reply *wire.CommitReply) {
	u.observeVersion(reply.Version)
	if reply.TimelineID != 0 && reply.Version > u.acknowledged.Version {
		u.acknowledged = wire.AssignedVersion{Version: reply.Version, TimelineID: reply.TimelineID}
	}
}

// collectEvidence returns what the broker has seen committed.
func (u *Upstream) collectEvidence() wire.Evidence {
	head := u.head
	evidence := wire.Evidence{
		Head: kv.Token{Store: head.Store, Version: head.Version()}, TimelineID: head.Timelines.FindID(head.Version()),
		NewestVersion: u.GetNewestVersion(), Acknowledged: u.acknowledged, MinGeneration: u.getMinGeneration(),
	}
	if u.roster != nil {
		evidence.RosterStore, evidence.RosterVersion = u.roster.Store, u.roster.Version
	}
	return evidence
}

// SendEvidence does nothing on a nil link, if the peer is below wire.RevisionIntegrity, or if the broker has seen nothing.
func (l *Link) SendEvidence(evidence *wire.Evidence) {
	if l.GetRevision() >= wire.RevisionIntegrity && *evidence != (wire.Evidence{}) {
		l.send(0, evidence)
	}
}

// checkHistory returns an error if the peer of l has given a version that the broker has seen to another state. A head of that peer would
// make the broker forget its evidence. Whether a peer that is behind has lost commits, only that peer can find out.
func (u *Upstream) checkHistory(l *Link) error {
	if l.store != u.head.Store || l.timelines == u.head.Timelines && u.acknowledged.Version <= u.head.Version() {
		return nil
	}
	evidence := u.collectEvidence()
	if version := l.timelines.FindReassignedVersion(l.version, &evidence); version != 0 {
		return fmt.Errorf("its store has lost version %d, which this broker has seen, and has assigned it again; "+
			"the members stop, and their logs name the remedy", version)
	}
	return nil
}
