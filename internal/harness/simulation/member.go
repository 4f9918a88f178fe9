package simulation

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/member/frontend"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	storeID          kv.StoreID = 0x5eed
	dataDirectory               = "/data"
	witnessDirectory            = "/witness"
	// restartDelay is how long a supervisor waits after a member has failed to start.
	restartDelay = 100 * time.Millisecond
)

// laterElectionEvent is the coverage event of an election. Its count starts at -1.
const laterElectionEvent = "election after the first"

// damage says how a disk counts in the fault model of package rejoin.
type damage uint8

const (
	damageNone    damage = iota
	damageEmptied        // the member knows of it
	damageHidden         // the member may not know of it
	damageLatent         // as damageHidden, and the running process has not read the files since
)

// memberNode is a member's machine, and the member.Observer of its process.
type memberNode struct {
	node
	schedule  *schedule
	isLearner bool
	// installationCount is 0 for a bootstrapped member, and rises whenever the machine becomes a new member.
	installationCount int
	disk, witness     *simulated.Disk
	// backups holds earlier copies of disk.
	backups         []*simulated.Disk
	damage          damage
	hasAcceptedDisk bool
	// hasLostWitness is true from a power loss until the member serves.
	hasLostWitness bool
	// diskFaults holds the faults that see each disk operation.
	diskFaults []*diskFault
	memory     machineMemory

	// These belong to the current process.
	loop     *simulated.Loop
	replica  *member.Replica
	health   member.Health
	snapshot statemachine.Snapshot
	// probedReplica equals replica while a ReadIndex of probeDeposedLeaders is open.
	probedReplica *member.Replica
}

type diskFault struct {
	inject   func(errorfs.Op) error
	isHealed bool
}

func newMemberNode(s *schedule, name string, isLearner bool) *memberNode {
	m := &memberNode{schedule: s, isLearner: isLearner, disk: s.world.NewDisk(), witness: s.world.NewDisk()}
	m.node = node{name: name, start: m.startProcess, kill: m.killProcess}
	m.disk.Inject, m.witness.Inject = m.injectDiskFaults, m.injectDiskFaults
	return m
}

func (m *memberNode) String() string {
	return fmt.Sprintf("%s{index %d, version %d, %+v}", m.name, m.snapshot.Index, m.snapshot.Version, m.health)
}

func (m *memberNode) isHealthy() bool {
	return m.health.IsServing && m.health.HasLeader && m.health.QuorumAge < 4*member.DefaultTickInterval
}

func (m *memberNode) addDiskFault(inject func(errorfs.Op) error) (heal func()) {
	added := &diskFault{inject: inject}
	m.diskFaults = append(m.diskFaults, added)
	return func() { added.isHealed = true }
}

func (m *memberNode) injectDiskFaults(operation errorfs.Op) error {
	for _, fault := range m.diskFaults {
		if fault.isHealed {
			continue
		}
		if err := fault.inject(operation); err != nil {
			return err
		}
	}
	return nil
}

func (m *memberNode) buildConfig(process *simulated.Process) member.ReplicaConfig {
	s := m.schedule
	config := member.ReplicaConfig{
		Name: m.name, Random: s.newRandom(), Logger: s.newLogger(m.name), CheckpointLogBytes: s.settings.CheckpointLogBytes,
		FS: m.disk.Mount(process), DataDirectory: dataDirectory, WitnessFS: m.witness.Mount(process), WitnessDirectory: witnessDirectory,
		OnFatal:       func(err error) { s.addFailure("%s stopped: %v", m.name, err) },
		ReadWallClock: s.world.ReadWallClock, Memory: &m.memory, SpareDelay: s.settings.SpareDelay,
	}
	// A bootstrapped member's cluster file never lists the extra machines.
	for index, peer := range s.members {
		if m.installationCount > 0 || index < s.settings.VoterCount+s.settings.LearnerCount {
			config.Members = append(config.Members, member.Peer{Name: peer.name, Address: peer.name, IsLearner: peer.isLearner})
		}
	}
	return config
}

func (m *memberNode) newProcess() *simulated.Process {
	return m.schedule.world.NewProcess(event.Peer{Role: event.RoleMember, Name: m.name})
}

// bootstrap leaves a provisional disk, which counts as an empty one until the member serves.
func (m *memberNode) bootstrap() {
	m.damage = damageEmptied
	if err := m.schedule.settings.bootstrapStore(m.buildConfig(m.newProcess())); err != nil {
		m.schedule.addFailure("%s cannot bootstrap: %v", m.name, err)
	}
}

func (m *memberNode) startProcess() {
	if m.process != nil || m.schedule.isFinished {
		return
	}
	s, process := m.schedule, m.newProcess()
	m.process, m.loop = process, process.NewLoop()
	config := m.buildConfig(process)
	config.Logger.Info("starting")
	replica, err := member.OpenReplica(m.loop, config)
	if m.process != process {
		return // A fault killed it during a disk operation, and restarts it.
	}
	if err != nil {
		if !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ENOSPC) {
			s.addFailure("%s cannot start: %v", m.name, err)
		}
		m.killProcess(false)
		s.world.Schedule(restartDelay, m.startProcess)
		return
	}
	m.replica = replica
	replicaLoop := m.loop
	s.cleanups = append(s.cleanups, func() {
		process.Unwind()
		replicaLoop.Post(func() { replica.Stop(func() {}) })
	})
	replica.Subscribe(m)
	servers := new(server.Group)
	for range s.settings.FrontendCount {
		loop := process.NewLoop()
		options := server.Options{Logger: config.Logger, AnnounceInterval: s.settings.AnnounceInterval, Group: servers}
		if s.settings.FrontendCount > 1 {
			options.MinAdmittedBytes = 1
		}
		loop.Listen(event.ServiceStore, frontend.New(loop, replica, options, s.newRandom()).Accept)
	}
	m.loop.Post(replica.Start)
	m.loop.Listen(event.ServicePeer, replica.AcceptPeer)
	m.loop.Listen(event.ServiceAdmin, replica.AcceptAdmin)
}

func (m *memberNode) killProcess(isPowerLoss bool) {
	if m.process != nil {
		m.collectCounters()
		m.process.Kill(isPowerLoss)
		m.process, m.replica, m.health, m.snapshot = nil, nil, member.Health{}, statemachine.Snapshot{}
	}
	if isPowerLoss {
		m.hasLostWitness = true
		m.disk.CutPower()
		m.witness.Restore(m.schedule.world.NewDisk())
	}
}

func (m *memberNode) collectCounters() {
	if m.replica == nil || m.schedule.isFinished {
		return
	}
	counters, coverage := m.replica.Counters(), m.schedule.coverage
	coverage[laterElectionEvent] += int(counters.Elections.Load())
	coverage["checkpoint written"] += int(counters.Checkpoints.Load())
	coverage["checkpoint installed"] += int(counters.InstalledCheckpoints.Load())
	coverage["handover by a slow leader"] += int(counters.SlowLeaderHandovers.Load())
	coverage["append held without congestion window"] += int(counters.AppendWaits.Load())
	coverage["large commit dropped by a withdrawal"] += int(counters.WithdrawnCommits.Load())
	coverage["spare promoted"] += int(counters.SparePromotions.Load())
	coverage["rejoin"] += int(counters.Recoveries.Load())
	coverage["suspension after a disk error"] += int(counters.DiskFailures.Load())
}

// HealthChanged implements member.Observer.
func (m *memberNode) HealthChanged(health member.Health) {
	if onElected := m.schedule.faults.onElected; onElected != nil && health.IsLeader && !m.health.IsLeader {
		onElected(m)
	}
	if health.LossCount > m.health.LossCount && m.health.IsServing && m.snapshot.StagedBytes > 0 {
		m.schedule.coverage["election during a staged commit"]++
	}
	m.health, m.hasLostWitness = health, m.hasLostWitness && !health.IsServing
	m.checkServingLevel()
	m.updateDiskState()
}

// updateDiskState counts a disk without the final store ID as an empty one, because its member must discard it.
func (m *memberNode) updateDiskState() {
	if !m.hasAcceptedDisk && m.installationCount == 0 && (m.health.IsServing || m.snapshot.Index == member.BootstrapIndex) {
		// A rollback to the provisional disk would not be hidden from the member. This copy can have an outdated store ID.
		m.hasAcceptedDisk, m.backups[0] = true, m.disk.Clone()
	}
	if m.health.IsServing && m.damage != damageLatent && m.snapshot.Store == m.schedule.digests.finalStore {
		m.damage = damageNone
	}
}

// Applied implements member.Observer.
func (m *memberNode) Applied(update *statemachine.Update) {
	s := m.schedule
	if !update.IsReset && update.PreviousVersion != m.snapshot.Version {
		s.addFailure("%s published an update from version %d after version %d", m.name, update.PreviousVersion, m.snapshot.Version)
	}
	if err := s.digests.recordSnapshot(&update.Snapshot); err != nil {
		s.addFailure("%s %v", m.name, err)
	}
	previousIndex := m.snapshot.Index
	m.snapshot = update.Snapshot
	m.checkServingLevel()
	m.probeDeposedLeaders()
	if previousIndex <= member.BootstrapIndex {
		m.updateDiskState()
	}
	if update.StagedBytes == 0 {
		return
	}
	s.coverage["fragment of a staged commit"]++
	if update.IsReset {
		s.coverage["staged commit loaded from a checkpoint or log"]++
	}
	if s.faults.onStaged != nil {
		s.faults.onStaged(m)
	}
}
