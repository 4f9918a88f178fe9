package recovery

import "holloway.example/rootcast/internal/member/recovery/rejoin"

// SetStoreGeneration follows a reload of the cluster file.
func (s *Supervisor) SetStoreGeneration(generation uint64) {
	s.Config.StoreGeneration = generation
	if s.machine != nil {
		s.machine.SetMinGeneration(generation)
	}
}

// GetCurrentGeneration returns the highest generation that the member knows to have been in use.
func (s *Supervisor) GetCurrentGeneration() uint64 {
	if s.announcer.holdsCurrentStore() {
		return max(s.getMinGeneration(), s.disk.Durable.Generation)
	}
	return s.getMinGeneration()
}

// GetMemberNames returns the value of wire.Succession.Members.
func (s *Supervisor) GetMemberNames() string { return s.announcer.memberNames }

func (s *Supervisor) getMinGeneration() uint64 {
	if s.machine == nil {
		return s.Config.StoreGeneration
	}
	return s.machine.GetMinGeneration()
}

func (s *Supervisor) logReplacedStore(attributes ...any) {
	s.Logger.Error("the member's store was replaced, so it serves nothing; it joins the current store by itself if that has a majority and lists it; "+
		`otherwise stop this member, or to return to its store run "rootcast member force-recover --store STORE"`,
		append([]any{"store", s.disk.Durable.Store, "generation", s.disk.Durable.Generation, "current_generation", s.getMinGeneration()}, attributes...)...)
}

func (s *Supervisor) observeCurrentStore(voter string, other storeHint) {
	s.observeOtherStore(func() rejoin.Output {
		output := s.machine.ObserveGeneration(other.generation)
		if output.StopRaft {
			s.logReplacedStore("peer", voter, "peer_store", other.store)
		}
		return output
	})
}

func (s *Supervisor) observeListingStore(other storeHint) {
	hasNewerMembership := s.known.IsConfirmed && other.members.Version > s.known.Version
	s.observeOtherStore(func() rejoin.Output {
		return s.machine.ObserveListingStore(s.disk.Durable, other.generation, hasNewerMembership)
	})
}

// observeOtherStore performs the output of observe. It drops the news while the disk is busy, because every announcement repeats it.
// It also does so after a change of the member's identity, on which the announcer's decision to trust the sender depends.
func (s *Supervisor) observeOtherStore(observe func() rejoin.Output) {
	machine, identity := s.machine, s.known.Self
	// Stopping Raft closes connections, so it must not run within the handler of a frame.
	s.Loop.Post(func() {
		if s.machine == machine && s.known.Self == identity && s.IsReady() {
			s.performOutput(observe(), nil)
		}
	})
}
