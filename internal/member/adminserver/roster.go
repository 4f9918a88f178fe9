package adminserver

import (
	"encoding/json"
	"maps"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

// maxDenialBytes bounds the encoded denials, which each membership change and each broker's connection carries.
const maxDenialBytes = 512 << 10

func checkRosterLevel(level statemachine.FeatureLevel) error {
	if level < statemachine.LevelCapacity {
		return newChangeRefusal("the store is at feature level %d, and spares, replacements and denials in the store need feature level 7: "+
			"start or remove each member that is unreachable", level)
	}
	return nil
}

func (s *changeStep) checkRosterLevel() error { return checkRosterLevel(s.applied.Level) }

func (s *Server) serveRoster(call *adminCall, _ admin.RosterRequest) {
	if err := checkRosterLevel(s.Pipeline.Applied.Snapshot.Level); err != nil {
		call.finish(err)
	} else {
		finishWithResult(call, s.GetRoster())
	}
}

// encodeRosterStamp returns the admin.FrameRosterStamp of a serving leader, or nil.
func (s *Server) encodeRosterStamp() []byte {
	if !s.Supervisor.IsServing || !s.Supervisor.Node.IsLeader() || checkRosterLevel(s.Pipeline.Applied.Snapshot.Level) != nil {
		return nil
	}
	roster, acceptsCondition := s.GetRoster(), s.Pipeline.Applied.Snapshot.Level >= statemachine.LevelIntegrity
	minGeneration := roster.GetMinGeneration()
	if s.Disk.Durable.OriginTerm > 0 {
		minGeneration = roster.Generation
	}
	data, err := json.Marshal(admin.RosterStamp{
		Store: roster.Store, Generation: roster.Generation, Version: roster.Version, MinGeneration: minGeneration,
		AcceptsCondition: acceptsCondition, IsBootstrapped: acceptsCondition && roster.IsBootstrapped,
		IsSoleBootstrap: acceptsCondition && s.Supervisor.IsSoleBootstrap(),
	})
	if err != nil {
		return nil
	}
	return append([]byte{admin.FrameRosterStamp}, data...)
}

// serveDeny needs the authority's key, because a denial is permanent. A stolen admin.pem could otherwise lock out every later certificate.
func (s *Server) serveDeny(call *adminCall, request admin.DenyRequest) {
	if call.peer.Name != admin.AuthorityName {
		call.finish(kv.Errorf(kv.CodePermissionDenied, "certificate %q may not deny certificates, which needs the authority's key", call.peer.Name))
		return
	}
	s.serveChange(call, func(step *changeStep) (string, error) { return step.addDenials(request.Denials) })
}

// addDenials treats the denial of a running voter like its removal: a leader first hands over, and a majority must remain able to write.
func (s *changeStep) addDenials(added []wire.Denial) (string, error) {
	next, hasChanged := s.Members.AddDenials(added)
	denials := next.Denials
	switch size := len(new(wire.Codec).Append(nil, &denials)); {
	case s.checkRosterLevel() != nil:
		return "", s.checkRosterLevel()
	case !hasChanged:
		return s.pollDurableCommit(""), nil
	case denials.GetMinGeneration(admin.AuthorityName) > 0:
		return "", newChangeRefusal("name %q is reserved for the certificate authority", admin.AuthorityName)
	case size > maxDenialBytes:
		return "", newChangeRefusal("the denials of %d names take %d bytes, and the limit is %d: copy the cluster file to the members instead", len(denials), size, maxDenialBytes)
	case s.Changer.HasPendingChange():
		return waitingForCommit, nil
	}
	acceptedCount := s.countCaughtUpVoters()
	maps.DeleteFunc(s.matchIndexes, func(raftID, _ uint64) bool {
		member := s.findStatus(s.Members.FindID(raftID).Name)
		return member.Credentials != nil && member.Credentials.Generation < denials.GetMinGeneration(member.Name)
	})
	isLeaderDenied := !s.isCaughtUp(s.Members.FindID(s.RaftID))
	if s.checkMajority(next, "") != nil || s.countCaughtUpVoters() < acceptedCount && s.checkProbe(next) != nil {
		return "", newLagRefusal("the denial would lose the majority: only %d of %d voters would remain reachable, caught up and accepted",
			s.countCaughtUpVoters(), next.CountVoters())
	} else if isLeaderDenied {
		return s.transferLeader(admin.TransferRequest{From: s.Config.Name})
	}
	return waitingForCommit, s.Changer.ProposeChange(raftpb.ConfChangeUpdateNode, membership.Member{}, next)
}

func (s *changeStep) countCaughtUpVoters() (count int) {
	for _, member := range s.Members.List {
		if member.IsVoter && s.isCaughtUp(member) {
			count++
		}
	}
	return count
}
