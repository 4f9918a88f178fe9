package member

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/pinshare"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	testStore   kv.StoreID = 0x5eed
	testTimeout            = time.Minute // of simulated time
)

var seedCount = flag.Uint64("seeds", 4, "number of schedules in each randomized test")

var errNoResult = errors.New("the proposal has no result")

// testCluster runs replicas in a simulated world, with disks that forget unsynced writes.
type testCluster struct {
	t       *testing.T
	world   *simulated.World
	members []*testMember
	// checkpointLogBytes applies to members started later.
	checkpointLogBytes int64
	adminName          string // in the administrator's certificate
	lastTag            uint64
	firstStore         kv.StoreID // the first that any member published
	// generation is the last of drawGeneration, and selection applies to forceRecover.
	generation uint64
	selection  rejoin.Selection
	// publishedIndex is the highest index at which any member published a new version.
	publishedIndex uint64
	// acknowledged holds the version of each key's last acknowledged write.
	acknowledged map[string]uint64
	// digests holds the first digest that any member published at each index.
	digests map[kv.Token]statemachine.Digest
}

// testMember is a machine, and the Observer of its current process.
type testMember struct {
	memory        base.Memory
	cluster       *testCluster
	name          string
	isLearner     bool
	disk, witness *vfs.MemFS
	// commitWorkTime is what the build of each commit takes.
	commitWorkTime time.Duration
	// fileGeneration is the generation that the machine's cluster file names.
	fileGeneration uint64
	isDiskFull     bool
	failsRenames   bool
	// editConfig, unless nil, changes the configuration of each process.
	editConfig func(*ReplicaConfig)
	mayDiverge bool
	// checkpointSyncCount counts the syncs of checkpoint files.
	checkpointSyncCount int
	// interceptor, unless nil, receives the tasks of every worker.
	interceptor *pausedWorker
	throttle    *inputThrottle // may be nil
	// mtuSources holds the members whose connections to this one stall at their first frame above testMTU.
	mtuSources map[string]bool

	process  *simulated.Process // nil while killed
	loop     *simulated.Loop
	replica  *Replica
	health   Health
	snapshot statemachine.Snapshot
	replies  map[uint64]wire.CommitReply
	barriers []statemachine.BarrierEvent
	fatalErr error
}

// newTestCluster bootstraps the members without starting them.
func newTestCluster(t *testing.T, seed uint64, voterCount, learnerCount int) *testCluster {
	c := &testCluster{
		t: t, world: simulated.NewWorld(seed), checkpointLogBytes: 8 << 10, adminName: "operator",
		acknowledged: map[string]uint64{}, digests: map[kv.Token]statemachine.Digest{},
	}
	for index := range voterCount + learnerCount {
		c.members = append(c.members, &testMember{
			cluster: c, name: fmt.Sprintf("m%d", index+1), isLearner: index >= voterCount,
			disk: vfs.NewCrashableMem(), witness: vfs.NewMem(),
		})
	}
	for _, m := range c.members {
		c.requireNoError(Bootstrap(m.buildConfig(), testStore, statemachine.DefaultLimits()))
	}
	return c
}

func startTestCluster(t *testing.T, seed uint64, voterCount int) *testCluster {
	c := newTestCluster(t, seed, voterCount, 0)
	c.startAll()
	return c
}

func (c *testCluster) startAll() {
	for _, m := range c.members {
		m.start()
	}
	leader := c.waitForLeader()
	c.waitUntil("the leader serves", func() bool { return leader.health.IsServing })
}

func (c *testCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	if !c.world.RunUntil(testTimeout, condition) {
		c.t.Fatalf("timed out at %v waiting until %s", c.world.Now(), description)
	}
}

func (c *testCluster) waitForLeader() *testMember {
	c.t.Helper()
	var index int
	c.waitUntil("there is a leader", func() bool {
		index = slices.IndexFunc(c.members, func(m *testMember) bool {
			return m.health.IsLeader && m.health.QuorumAge < 2*DefaultTickInterval
		})
		return index >= 0
	})
	return c.members[index]
}

// listOthers returns the members other than excluded.
func (c *testCluster) listOthers(excluded *testMember) []*testMember {
	return slices.DeleteFunc(slices.Clone(c.members), func(m *testMember) bool { return m == excluded })
}

func (c *testCluster) setIsolated(isolated *testMember, isIsolated bool) {
	for _, m := range c.listOthers(isolated) {
		c.world.SetBlocked(isolated.name, m.name, isIsolated)
		c.world.SetBlocked(m.name, isolated.name, isIsolated)
	}
}

// stallWorkers makes every write and apply of one member take a minute.
func (c *testCluster) stallWorkers(stalled *testMember) {
	c.world.WorkLatency = func(name string) time.Duration {
		if name == stalled.name {
			return time.Minute
		}
		return time.Millisecond
	}
}

// requireConvergence waits until every running member has every acknowledged write.
func (c *testCluster) requireConvergence() {
	c.t.Helper()
	for _, m := range c.members {
		if m.process == nil {
			continue
		}
		version := m.put("sentinel", nil)
		for key, expected := range c.acknowledged {
			if _, item := m.snapshot.Tree.Value([]byte(key)); item.Version < expected {
				c.t.Fatalf("%s at version %d has version %d of key %q, expected %d", m.name, version, item.Version, key, expected)
			}
		}
	}
}

func (m *testMember) buildConfig() ReplicaConfig {
	c := m.cluster
	failWrites := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasPrefix(operation.Path, "/data/checkpoint-") {
			m.checkpointSyncCount++
		}
		if m.isDiskFull && operation.Kind == errorfs.OpFileWriteAt || m.failsRenames && operation.Kind == errorfs.OpRename {
			return syscall.ENOSPC
		}
		return nil
	})
	config := ReplicaConfig{
		Name: m.name, StoreGeneration: m.fileGeneration, FS: errorfs.Wrap(m.disk, failWrites), DataDirectory: "/data",
		WitnessFS: m.witness, WitnessDirectory: "/witness",
		Random: rand.New(rand.NewPCG(c.world.Random.Uint64(), 0)), CheckpointLogBytes: c.checkpointLogBytes,
		ReadWallClock: c.world.ReadWallClock, Memory: m.memory,
		OnFatal: func(err error) { m.fatalErr = err },
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{
			ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
				if attribute.Key == slog.TimeKey {
					return slog.Duration(m.name, c.world.Now().Round(time.Millisecond))
				}
				return attribute
			},
		})),
	}
	for _, peer := range c.members {
		config.Members = append(config.Members, Peer{Name: peer.name, Address: peer.name, IsLearner: peer.isLearner})
	}
	if m.editConfig != nil {
		m.editConfig(&config)
	}
	return config
}

func (m *testMember) start() {
	m.cluster.t.Helper()
	m.process = m.cluster.world.NewProcess(event.Peer{Role: event.RoleMember, Name: m.name})
	m.loop, m.replies = m.process.NewLoop(), map[uint64]wire.CommitReply{}
	var err error
	m.replica, err = OpenReplica(interceptedLoop{m.loop, m}, m.buildConfig())
	m.cluster.requireNoError(err)
	m.replica.Subscribe(m)
	m.replica.SetFetchAnswerer(func(message *wire.Fetch, content tree.Tree) (pinshare.Reply, error) {
		reply, err := server.AnswerForwardedFetch(message, content)
		return pinshare.Reply(reply), err
	})
	m.loop.Post(m.replica.Start)
	m.loop.Listen(event.ServicePeer, m.acceptPeer)
	m.loop.Listen(event.ServiceAdmin, m.replica.AcceptAdmin)
}

// kill stops the process and drops its unsynced writes. The witness survives.
func (m *testMember) kill(isSilent bool) {
	m.process.Kill(isSilent)
	m.process, m.health, m.snapshot = nil, Health{}, statemachine.Snapshot{}
	m.disk = m.copyDisk()
}

// cutPower is kill, and also loses the witness.
func (m *testMember) cutPower() {
	m.kill(true)
	m.witness = vfs.NewMem()
}

func (m *testMember) copyDisk() *vfs.MemFS { return m.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (m *testMember) HealthChanged(health Health) { m.health = health }

func (m *testMember) Applied(update *statemachine.Update) {
	c := m.cluster
	if !update.IsReset && update.PreviousVersion != m.snapshot.Version {
		c.t.Errorf("%s published an update from version %d after version %d", m.name, update.PreviousVersion, m.snapshot.Version)
	}
	if c.firstStore == 0 {
		c.firstStore = update.Store
	}
	position := kv.Token{Store: update.Store, Version: update.Index}
	if expected, isKnown := c.digests[position]; !m.mayDiverge && !isKnown {
		c.digests[position] = update.Digest
	} else if !m.mayDiverge && update.Digest != expected {
		c.t.Errorf("%s has digest %x at index %d, expected %x", m.name, update.Digest, update.Index, expected)
	}
	if update.Version != update.PreviousVersion {
		c.publishedIndex = max(c.publishedIndex, update.Index)
	}
	c.world.AddWorkTime(time.Duration(len(update.Commits)) * m.commitWorkTime)
	m.snapshot = update.Snapshot
	m.barriers = append(m.barriers, update.Barriers...)
	for _, commit := range update.Commits {
		if _, isRepeated := m.replies[commit.Tag]; isRepeated {
			c.t.Errorf("%s applied the proposal with tag %d twice", m.name, commit.Tag)
		}
		m.replies[commit.Tag] = commit.Reply
	}
}

// testProposal is one attempt to write a key.
type testProposal struct {
	member    *testMember
	replies   map[uint64]wire.CommitReply // of the process that proposed
	tag       uint64
	key       string
	lossCount uint64
	refusal   error
}

func (m *testMember) buildPut(key string, value []byte) (tag uint64, batch []byte) {
	m.cluster.lastTag++
	body := wire.CommitBody{
		RecentIndex: m.snapshot.Index,
		Txn:         kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: key, Value: value}}},
	}
	binary.LittleEndian.PutUint64(body.ID.Client[:], m.cluster.lastTag)
	return m.cluster.lastTag, statemachine.AppendCommit(nil, m.cluster.lastTag, new(wire.Codec).Append(nil, &body))
}

func (m *testMember) propose(key string, value []byte) *testProposal {
	tag, batch := m.buildPut(key, value)
	p := &testProposal{member: m, replies: m.replies, tag: tag, key: key, lossCount: m.health.LossCount}
	m.replica.Propose(batch, func(err error) { p.refusal = err })
	return p
}

// getResult returns errNoResult until the proposal is applied or refused.
func (p *testProposal) getResult() (uint64, error) {
	if reply, isApplied := p.replies[p.tag]; isApplied && reply.Result == kv.CodeOK {
		acknowledged := p.member.cluster.acknowledged
		acknowledged[p.key] = max(acknowledged[p.key], reply.Version)
		return reply.Version, nil
	} else if isApplied {
		return 0, kv.Errorf(reply.Result, "%s", reply.Message)
	} else if p.refusal != nil {
		return 0, p.refusal
	}
	return 0, errNoResult
}

// waitForResult relies on the promise that Health.LossCount changes if the proposal is lost.
func (p *testProposal) waitForResult() (version uint64, err error) {
	p.member.cluster.t.Helper()
	p.member.cluster.waitUntil("the proposal is decided", func() bool {
		version, err = p.getResult()
		return !errors.Is(err, errNoResult) || p.member.health.LossCount != p.lossCount
	})
	return version, err
}

// put retries until a write is acknowledged, and returns its version.
func (m *testMember) put(key string, value []byte) uint64 {
	c := m.cluster
	c.t.Helper()
	for deadline := c.world.Now() + testTimeout; ; c.world.Run(5 * time.Millisecond) {
		version, err := m.propose(key, value).waitForResult()
		if err == nil {
			return version
		} else if c.world.Now() > deadline {
			c.t.Fatalf("%s cannot write key %q: %v", m.name, key, err)
		}
	}
}

// putMany writes count keys of 200 bytes, slowly enough for checkpoints to keep up.
func (m *testMember) putMany(prefix string, count int) {
	m.cluster.t.Helper()
	for index := range count {
		m.put(fmt.Sprintf("%s/%d", prefix, index), make([]byte, 200))
		m.cluster.world.Run(2 * time.Millisecond)
	}
}

func (m *testMember) confirm() (index uint64, err error) {
	m.cluster.t.Helper()
	isDone := false
	m.replica.ReadIndex(func(confirmed uint64, confirmErr error) { index, err, isDone = confirmed, confirmErr, true })
	m.cluster.waitUntil("ReadIndex returns", func() bool { return isDone })
	return index, err
}

func (m *testMember) collectStatus() (status kv.Status) {
	m.cluster.t.Helper()
	m.replica.CollectStatus(func(collected kv.Status) { status = collected })
	m.cluster.waitUntil("CollectStatus returns", func() bool { return status.Members != nil })
	return status
}

// interceptedLoop has workers that obey testMember.interceptor.
type interceptedLoop struct {
	event.Loop
	member *testMember
}

func (l interceptedLoop) NewWorker() event.Worker {
	return interceptedWorker{l.Loop.NewWorker(), l.member}
}

type interceptedWorker struct {
	event.Worker
	member *testMember
}

func (w interceptedWorker) Do(work, done func()) {
	if paused := w.member.interceptor; paused != nil {
		paused.Worker = w.Worker
		paused.Do(work, done)
	} else {
		w.Worker.Do(work, done)
	}
}
