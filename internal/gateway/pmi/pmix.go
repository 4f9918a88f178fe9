package pmi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// openMPIRefusal makes MPI_Init of Open MPI fail and print this component name. Without PMIx, each rank would run as a job
// of size 1. A variable also reaches programs behind scripts and interpreters. Sites do not set "bml", which has one component.
const openMPIRefusal = "OMPI_MCA_bml=install_rootcast-pmix_to_run_Open_MPI_under_rootcast_exec"

// pmixServer answers the helper's requests. Only the goroutine of serveHelper uses fenceCounts, sockets, activeCount, hasLostClient and reconnectionErr.
type pmixServer struct {
	*launcher
	helper *helperProcess
	// localRanks is indexed by rank minus firstRank.
	localRanks []pmixRank
	// started gets the result of the helper's start-up.
	started chan error
	// connectedCount is the number of ranks that have ever connected.
	connectedCount atomic.Int64
	// fenceCounts has the number of fences that were started, by fence.groupName.
	fenceCounts map[string]uint64
	modex       modexHistory
	// sockets has the ID of each messageAccept, in order.
	sockets []uint64
	// activeCount is the number of programs that have connected and not finalized. Each holds one of sockets until it dies.
	activeCount int
	// hasLostClient is set once a program has disconnected without finalizing.
	hasLostClient bool
	// reconnectionErr is set once a program has connected before an earlier one finalized. Alone, that may be two concurrent programs.
	reconnectionErr error
	// epoch is the number of completed fences of the whole job.
	epoch atomic.Uint64

	// mutex guards the fields below, and each rank's connectionCount.
	mutex sync.Mutex
	// maxConnectionCount is the highest connectionCount of the node's ranks.
	maxConnectionCount int
	// latestProgramRankCount is the number of ranks that have that count.
	latestProgramRankCount int
	// exitedRanks has the ranks that have exited without failing the job.
	exitedRanks []int
}

type pmixRank struct {
	// variables is constant once the helper has started.
	variables []string
	isActive  atomic.Bool
	// isLate is set if the rank's latest program connected after the node's SIGTERM.
	isLate atomic.Bool
	// connectionCount is the number of the rank's programs that have initialized PMIx.
	connectionCount int
}

func (l *launcher) newPMIxServer(helper *helperProcess) *pmixServer {
	return &pmixServer{
		launcher: l, helper: helper, localRanks: make([]pmixRank, l.rankCount),
		started: make(chan error, 1), fenceCounts: map[string]uint64{},
	}
}

// disablePMIx lets a job that does not use PMIx run although the helper cannot start.
func (l *launcher) disablePMIx(cause error) {
	slog.Warn("PMIx is not served, so an Open MPI program will fail", "helper", l.PMIxHelper, "error", cause)
	l.pmix = nil
}

// startServing returns once ranks may be started.
func (s *pmixServer) startServing() error {
	ctx, cancel := context.WithTimeout(s.running, s.Timeout)
	defer cancel()
	go s.serveHelper()
	select {
	case err := <-s.started:
		if err != nil {
			s.disablePMIx(err)
		}
		return nil
	case <-ctx.Done():
		return fmt.Errorf("start-up: %s was not ready within %s", s.PMIxHelper, s.Timeout)
	}
}

// serveHelper never waits for the store or for the helper to read, so the helper's writes cannot deadlock.
func (s *pmixServer) serveHelper() {
	nodeMap, processMap := s.Layout.formatPMIxMaps(s.NodeIndex, s.helper.hostName)
	s.helper.sendMessage(messageHeader{Kind: messageLayout}, []byte(nodeMap))
	s.helper.sendMessage(messageHeader{Kind: messageLayout}, []byte(processMap))
	err := s.receiveVariables()
	s.started <- err
	if err != nil {
		return
	}
	for err == nil {
		err = s.handleNextMessage()
	}
	s.fail(err)
}

func (s *pmixServer) receiveVariables() error {
	for {
		header, payload, err := s.helper.receiveMessage()
		if err != nil || header.Kind == messageReady {
			return err
		}
		if header.Kind == messageLog {
			s.printLog(header, payload)
			continue
		}
		rank := s.findLocalRank(int(header.Rank))
		if header.Kind != messageVariable || rank == nil {
			return describeUnexpectedMessage(header)
		}
		rank.variables = append(rank.variables, string(payload))
	}
}

func (s *pmixServer) printLog(request messageHeader, text []byte) {
	_, _ = s.Stderr.Write(text)
	go s.sendReply(request, nil, nil)
}

func describeUnexpectedMessage(header messageHeader) error {
	return fmt.Errorf("%s sent the unexpected message %+v", helperName, header)
}

// findLocalRank returns nil for a rank of another node.
func (s *pmixServer) findLocalRank(rank int) *pmixRank {
	if index := rank - s.firstRank; 0 <= index && index < s.rankCount {
		return &s.localRanks[index]
	}
	return nil
}

func (s *pmixServer) handleNextMessage() error {
	header, payload, err := s.helper.receiveMessage()
	if err != nil {
		return err
	}
	switch rank := s.findLocalRank(int(header.Rank)); {
	case header.Kind == messageFence:
		return s.startFence(header, payload)
	case header.Kind == messageFetch:
		go func() {
			data, err := s.fetchRankData(string(payload), int(header.Rank))
			s.sendReply(header, data, err)
		}()
	case header.Kind == messageLog:
		s.printLog(header, payload)
	case header.Kind == messageLostClient:
		s.hasLostClient = true
		s.checkReconnection()
	case header.Kind == messageAccept:
		s.sockets = append(s.sockets, header.ID)
		if s.processes.HasSentSIGTERM() {
			s.refusal.addLateSocket(header.ID)
		}
	case rank == nil:
		return describeUnexpectedMessage(header)
	case header.Kind == messageExport:
		go s.publishRankData(header, payload)
	case header.Kind == messageConnect:
		s.checkNewClient(rank, header.Rank)
		s.recordConnection(rank)
		s.killLatePrograms()
		go s.sendReply(header, nil, nil)
	case header.Kind == messageFinalize:
		s.activeCount--
		rank.isActive.Store(false)
		go s.sendReply(header, nil, nil)
	case header.Kind == messageAbort:
		s.fail(s.describeAbort(int(header.Rank), strconv.Itoa(int(header.Argument))))
		go s.sendReply(header, nil, nil)
	default:
		return describeUnexpectedMessage(header)
	}
	return nil
}

// sendReply fails the job if err is from the store: the rank would take a refusal for absent data.
func (s *pmixServer) sendReply(request messageHeader, data []byte, err error) {
	reply := messageHeader{Kind: messageReply, ID: request.ID}
	if err != nil {
		reply.Argument = 1
	}
	if err != nil && !errors.Is(err, errRankNotFound) && !errors.Is(err, errBarrierBroken) {
		// The rank gets SIGTERM. Only during a grace period would it go on waiting for the reply.
		s.fail(err)
		if !s.isPreempted.Load() {
			return
		}
	}
	s.helper.sendMessage(reply, data)
}

// checkNewClient refuses a program of state's rank if it would meet a dead one: the rank's own, or one that the preemption has ended.
func (s *pmixServer) checkNewClient(state *pmixRank, rank uint32) {
	// A socket whose messageConnect is still due hides a lost one, so the check repeats at each later connection.
	isLate, mayFollowLostClient := s.processes.HasSentSIGTERM(), state.isActive.Load() || s.reconnectionErr != nil
	for index := range s.localRanks {
		other := &s.localRanks[index]
		mayFollowLostClient = mayFollowLostClient || isLate && other.isActive.Load() && !other.isLate.Load()
	}
	s.activeCount++
	state.isActive.Store(true)
	state.isLate.Store(isLate)
	if mayFollowLostClient {
		// messageLostClient takes 1 s, within which the program could get past MPI_Init.
		s.hasLostClient = s.hasLostClient || len(s.processes.FindSocketHolders(s.sockets...)) < s.activeCount
		s.reconnectionErr = fmt.Errorf("a program exited without finalizing PMIx, so the next program of rank %d cannot run: "+
			"retry with a new \"rootcast exec\"", rank)
		s.checkReconnection()
	}
}

// checkReconnection refuses a program that follows one that did not finalize. OpenPMIx removes a lost client from its
// count of the node's ranks, so a later fence would hang or complete early. A script that only cleans up keeps its own status.
func (s *pmixServer) checkReconnection() {
	if s.hasLostClient {
		s.refusePrograms(s.reconnectionErr)
	}
}

func (s *pmixServer) recordConnection(rank *pmixRank) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rank.connectionCount++
	if rank.connectionCount > s.maxConnectionCount {
		s.maxConnectionCount, s.latestProgramRankCount = rank.connectionCount, 0
		s.refusePrograms(s.modex.recordProgramStart(rank.connectionCount))
		s.refusePrograms(s.checkAsyncModex(rank.connectionCount))
	}
	if program := rank.connectionCount; program == s.maxConnectionCount {
		// Open MPI can skip all fences of MPI_Init, and then only a timeout shows that it collects no data.
		if s.latestProgramRankCount++; s.latestProgramRankCount == s.rankCount {
			time.AfterFunc(s.Timeout, func() { s.refusePrograms(s.modex.checkCollection(program)) })
		}
	}
	for _, exitedRank := range s.exitedRanks {
		s.refusePrograms(s.checkConnectionCount(exitedRank))
	}
	if rank.connectionCount > 1 || s.connectedCount.Add(1) > 1 {
		return
	}
	go func() { s.fail(s.watchDataRequests()) }()
	// The helper reports a fence only once all of the node's ranks are in it, so the first barrier's timeout does not cover them.
	time.AfterFunc(s.Timeout, func() {
		if count := s.connectedCount.Load(); count < int64(s.rankCount) {
			s.fail(fmt.Errorf("start-up: only %d of the node's %d ranks initialized PMIx within %s", count, s.rankCount, s.Timeout))
		}
	})
}

// checkExit returns an error if a rank's exit with status 0 fails the job.
func (s *pmixServer) checkExit(rank int) error {
	if s.findLocalRank(rank).isActive.Load() {
		return fmt.Errorf("rank %d exited without finalizing PMIx", rank)
	}
	return s.recordExitedRank(rank)
}

// checkPreemptedExit returns an error if a late program would wait for rank. The peers of a late program that has died may go on.
func (s *pmixServer) checkPreemptedExit(rank int) error {
	if s.findLocalRank(rank).isLate.Load() {
		return s.recordExitedRank(rank)
	}
	return s.checkExit(rank)
}

func (s *pmixServer) recordExitedRank(rank int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.exitedRanks = append(s.exitedRanks, rank)
	return s.checkConnectionCount(rank)
}

// checkConnectionCount returns an error if another rank has started a program that would wait for exitedRank. The caller holds mutex.
func (s *pmixServer) checkConnectionCount(exitedRank int) error {
	if count := s.findLocalRank(exitedRank).connectionCount; count < s.maxConnectionCount {
		return fmt.Errorf("rank %d exited without initializing PMIx for program %d, which other ranks of the node run", exitedRank, count+1)
	}
	return nil
}

// buildEnvironment returns inherited with the variables that a rank needs for PMIx. The last value of a name applies.
func (s *pmixServer) buildEnvironment(rank int, inherited []string) []string {
	// Open MPI 4 uses PMIx only under the launchers that it detects, so these turn the detection off.
	defaults := []string{"OMPI_MCA_schizo=ompi", "OMPI_MCA_ess=pmi", "OMPI_MCA_pmix=^s1,s2,cray,flux,isolated"}
	// This overrides parameter files, so that checkAsyncModex can find the mode in a program's environment.
	defaults = append(defaults, asyncModexVariable+"=0")
	// In /dev/shm itself, these files would outlast a killed rank, and collide between two launchers on one host.
	for _, component := range []string{"btl_sm", "btl_vader", "osc_sm", "osc_rdma", "osc_ucx"} {
		defaults = append(defaults, "OMPI_MCA_"+component+"_backing_directory="+s.helper.directory)
	}
	return slices.Concat(defaults, inherited, s.findLocalRank(rank).variables)
}
