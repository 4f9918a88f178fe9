package wire

import "holloway.example/rootcast/internal/model/kv"

// A revision counts the additions to the store protocol and the peer protocol. A message
// or field of a revision is sent only to a node that has it.
const (
	// OldestClientRevision is that of release 0.8.0. Clients and their brokers work together from it on.
	OldestClientRevision = 5
	// RevisionCapacity is that of release 0.9.0.
	RevisionCapacity = 6
	// RevisionIntegrity is that of release 0.10.0.
	RevisionIntegrity = 7
	// OldestRevision is the lowest with which a member or broker may join.
	OldestRevision = RevisionCapacity
	// Revision is this build's.
	Revision = RevisionIntegrity
)

// UpgradeStep ends the refusal of a node below OldestRevision.
const UpgradeStep = "stop every member and broker, install release 0.9.0 or later on all of them, and start them again"

// NewOldReleaseError returns the refusal of node, which is a description such as "the broker".
func NewOldReleaseError(node string) error {
	return kv.Errorf(kv.CodeInvalidArgument, "%s runs a release before 0.9.0: %s", node, UpgradeStep)
}

// Up to release 0.8.0, a Hello had no revision, but a flag for each of the revisions 1 to 4. Every dialer still sets them.
const revisionFlagCount = 4

// NegotiateRevision returns the highest revision of both this build and the dialer, whose Hello had the frame ID id.
// A dialer of release 0.8.0 sent ID 0. Its clients set at least one flag.
//
// The result is 0 for a dialer without flags. That is a client of release 0.3.0, or a survey or probe of any release up to 0.8.0.
func (m *Hello) NegotiateRevision(id uint64, isBroker bool) (uint32, error) {
	switch {
	case m.OmittedFlagCount == revisionFlagCount && !m.Subscribe && !m.WithPolicy:
		return 0, nil
	case isBroker && id < OldestRevision:
		return 0, NewOldReleaseError("the child broker")
	}
	return uint32(min(max(id, OldestClientRevision), Revision)), nil
}

// CheckRevision refuses a server below minRevision. server describes it for the message.
func (m *Welcome) CheckRevision(server string, minRevision uint32) error {
	if m.Revision < minRevision {
		return NewOldReleaseError(server)
	}
	return nil
}
