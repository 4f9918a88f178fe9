package pmi

import "sync"

// A rank's script can run several programs in one namespace. OpenPMIx keeps each rank's data until a fence collects newer
// data, so with direct modex a program would get the addresses of its predecessor. The helper therefore defers the next
// program's connections, and the launcher has it register the namespace again once all of the node's ranks have finalized.
//
// Nodes do that at different times, so a request for a rank's data names the registration in which it was made.

// registrationShift is the position of registration.index in the ID of a request. The lower bits are the epoch.
const registrationShift = 40

// registration is the lifetime of the namespace in the helper, from one reset to the next.
type registration struct {
	index uint64
	// Only the goroutine of serveHelper uses these two.
	hasDeferredClient, isResetStarted bool

	// exportMutex is held from the start of the reset until replaced is closed, and while an export is sent.
	exportMutex sync.Mutex
	// finalizeReplies counts the replies that must precede the reset.
	finalizeReplies sync.WaitGroup
	// replaced is closed after the reset. The fields below are constant from then on.
	replaced chan struct{}
	next     *registration
	// rankData has the last data of the node's ranks.
	rankData map[uint32][]byte
}

func newRegistration(index uint64) *registration {
	return &registration{index: index, replaced: make(chan struct{}), rankData: map[uint32][]byte{}}
}

// startResetIfDue starts the reset if a client waits for it, and no rank is connected.
func (s *pmixServer) startResetIfDue() {
	current := s.registration
	if !current.hasDeferredClient || current.isResetStarted {
		return
	}
	for index := range s.localRanks {
		if s.localRanks[index].isActive.Load() {
			return
		}
	}
	current.isResetStarted = true
	go func() {
		current.finalizeReplies.Wait()
		current.exportMutex.Lock()
		defer current.exportMutex.Unlock()
		// Open MPI can skip the fence of MPI_Finalize, so another node may still need this data. Argument directs it to rankData.
		for index := range s.rankCount {
			s.helper.sendMessage(messageHeader{Kind: messageExport, Rank: uint32(s.firstRank + index), Argument: 1}, nil)
		}
		s.helper.sendMessage(messageHeader{Kind: messageReset}, nil)
		s.waitForReset(current)
	}()
}

// waitForReset returns false if the job has ended.
func (s *pmixServer) waitForReset(current *registration) bool {
	select {
	case <-current.replaced:
		return true
	case <-s.job.Done():
		return false
	}
}

func (s *pmixServer) completeReset() {
	previous := s.registration
	s.registration = newRegistration(previous.index + 1)
	previous.next = s.registration
	close(previous.replaced)
}

// exportRankData answers another node's request from the registration that it names. current is the first registration.
func (s *pmixServer) exportRankData(current *registration, request messageHeader) {
	for current.index < request.ID>>registrationShift && s.waitForReset(current) {
		current = current.next
	}
	current.exportMutex.Lock()
	defer current.exportMutex.Unlock()
	select {
	case <-current.replaced:
		go s.publishRankData(request, current.rankData[request.Rank])
	default:
		s.helper.sendMessage(request, nil)
	}
}
