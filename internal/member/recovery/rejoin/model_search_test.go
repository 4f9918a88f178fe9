package rejoin

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// hashTable is a concurrent map. Its keys are 64-bit hashes, so among 10^8 worlds the
// probability that any two are confused is about 3 in 10,000.
type hashTable[V any] [1024]struct {
	mutex  sync.Mutex
	values map[uint64]V
}

// insertValue reports whether hash was absent.
func (t *hashTable[V]) insertValue(hash uint64, value V) bool {
	shard := &t[hash%uint64(len(t))]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if _, isPresent := shard.values[hash]; isPresent {
		return false
	}
	if shard.values == nil {
		shard.values = make(map[uint64]V)
	}
	shard.values[hash] = value
	return true
}

func (t *hashTable[V]) findValue(hash uint64) (value V, isPresent bool) {
	shard := &t[hash%uint64(len(t))]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	value, isPresent = shard.values[hash]
	return value, isPresent
}

// edge is how the search first reached a world.
type edge struct {
	parent uint64
	step   step
}

// search checks the worlds of one scenario.
type search struct {
	scenario          *scenario
	visited           hashTable[edge]
	live              hashTable[struct{}] // worlds and connected sets from which the fair schedule succeeds
	stateCount        atomic.Int64
	loweredFloorCount atomic.Int64 // the steps in which ObserveOwnRemoval lowered a floor
	counterexample    atomic.Pointer[string]
}

func (s *search) countLoweredFloor(m *model) {
	if m.hasLoweredFloor {
		s.loweredFloorCount.Add(1)
	}
}

// checkLiveness checks m's world with each set of connected members that is promised to serve.
func (s *search) checkLiveness(m *model) {
	start := m.world
	for connected := uint8(1); connected < 1<<m.memberCount && m.violation == ""; connected++ {
		if !m.mustServe(connected) {
			continue
		}
		// The other defects must show as a loss of safety, whichever violation is nearer.
		if mayWait := m.isBlockedByEvidence(); !s.isLive(m, connected) && !mayWait && (m.defect == noDefect || m.defect == keepsFirstFloor) {
			m.reportViolation("no progress")
		}
		m.world = start
		if m.violation != "" {
			m.violation += fmt.Sprintf(" once faults stop, with %d members connected", bits.OnesCount8(connected))
		}
	}
}

func (s *search) isLive(m *model, connected uint8) bool {
	// Answers expire and messages get lost. A world in which they had an effect first is checked by itself.
	m.budget, m.delayed = budget{diskLosses: m.budget.diskLosses * uint8(countTrue(m.tracksCommits()))}, [maxDelayed]delayedMessage{}
	for index := range m.memberCount {
		m.expireAnswers(index)
		m.members[index] = modelMember{disk: m.members[index].disk, machine: m.members[index].machine, known: m.members[index].known,
			fileGeneration: m.members[index].fileGeneration, remnant: m.members[index].remnant}
		if connected&(1<<index) == 0 {
			m.members[index] = modelMember{}
		}
	}
	order := m.sortMembers(m.memberCount)
	sortedConnected := renumberSet(connected, order[:m.memberCount])
	var hashes []uint64
	isLive := m.runWithoutFaults(sortedConnected, func() bool {
		hashes = append(hashes, hashValue(&m.world)+uint64(sortedConnected))
		_, isKnownLive := s.live.findValue(hashes[len(hashes)-1])
		return isKnownLive
	})
	if isLive && m.violation == "" && len(hashes) > 0 {
		s.live.insertValue(hashes[0], struct{}{})
		s.live.insertValue(hashes[min(len(hashes)-1, int(m.memberCount))], struct{}{})
	}
	return isLive
}

// exploreAll visits every reachable world, breadth first, and stops at a violation.
func (s *search) exploreAll() {
	initial := newModel(s.scenario).world
	s.visited.insertValue(hashValue(&initial), edge{})
	for frontier := [][]world{{initial}}; len(frontier) > 0 && s.counterexample.Load() == nil; {
		var nextBatch atomic.Int64
		successors := make([][][]world, runtime.GOMAXPROCS(0))
		var workers sync.WaitGroup
		for worker := range successors {
			workers.Go(func() {
				m := &model{scenario: s.scenario}
				for index := nextBatch.Add(1) - 1; int(index) < len(frontier); index = nextBatch.Add(1) - 1 {
					successors[worker] = s.expandBatch(m, frontier[index], successors[worker])
					frontier[index] = nil
				}
			})
		}
		workers.Wait()
		frontier = slices.Concat(successors...)
	}
}

// expandBatch appends the unvisited successors of batch to successors.
func (s *search) expandBatch(m *model, batch []world, successors [][]world) [][]world {
	const batchSize = 256
	var steps []step
	s.stateCount.Add(int64(len(batch)))
	for index := range batch {
		m.world = batch[index]
		parent := hashValue(&m.world)
		steps = m.listSteps(steps[:0])
		for _, next := range steps {
			m.world, m.violation = batch[index], ""
			if !m.applyStep(next) || m.world == batch[index] {
				continue
			}
			s.countLoweredFloor(m)
			m.sortMembers(m.memberCount)
			if s.visited.insertValue(hashValue(&m.world), edge{parent, next}) {
				s.checkLiveness(m)
				if len(successors) == 0 || len(successors[len(successors)-1]) == batchSize {
					successors = append(successors, make([]world, 0, batchSize))
				}
				successors[len(successors)-1] = append(successors[len(successors)-1], m.world)
			}
			if m.violation != "" {
				s.recordCounterexample(m.violation, append(s.findPath(parent), next))
				return nil
			}
		}
	}
	return successors
}

func (s *search) findPath(hash uint64) (path []step) {
	for {
		incoming, _ := s.visited.findValue(hash)
		if incoming.parent == 0 {
			slices.Reverse(path)
			return path
		}
		path, hash = append(path, incoming.step), incoming.parent
	}
}

func (s *search) recordCounterexample(violation string, path []step) {
	lines := []string{violation}
	m, labels := newModel(s.scenario), [maxMembers]byte([]byte("ABCDE"))
	for _, next := range path {
		lines = append(lines, next.describe(labels))
		m.applyStep(next)
		order, previous := m.sortMembers(m.memberCount), labels
		for index := range m.memberCount {
			labels[index] = previous[order[index]]
		}
	}
	s.counterexample.CompareAndSwap(nil, new(strings.Join(lines, "\n  ")))
}

// exploreRandomly checks one schedule for each seed below seedCount, for budgets that exploreAll cannot cover.
func (s *search) exploreRandomly(seedCount int) {
	var nextSeed atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := nextSeed.Add(1) - 1; int(seed) < seedCount && s.counterexample.Load() == nil; seed = nextSeed.Add(1) - 1 {
				s.runSchedule(uint64(seed))
			}
		})
	}
	workers.Wait()
}

func (s *search) runSchedule(seed uint64) {
	const stepCount, stepsPerPhase = 400, 25
	random := rand.New(rand.NewPCG(seed, 0))
	m := newModel(s.scenario)
	var path, steps []step
	var weights [len(actionNames)]float64
	var speeds [maxMembers]float64
	weights[actionRestore], weights[actionBootstrap], weights[actionPush] = 0.1, 0.02, 0.1
	weights[actionLearnCommit] = 1
	for action := range weights[:actionRestore] {
		weights[action] = random.Float64() * 0.1
	}
	weights[actionExchange], weights[actionVote], weights[actionAppend] = 1, random.Float64(), random.Float64()
	weights[actionChange], weights[actionApply] = random.Float64(), random.Float64()
	for stepIndex := 0; stepIndex < stepCount && m.violation == ""; stepIndex++ {
		if stepIndex%stepsPerPhase == 0 { // some members are nearly cut off for a while
			for index := range speeds {
				speeds[index] = []float64{1, 1, 1, 0.02}[random.IntN(4)]
			}
		}
		if steps = m.listSteps(steps[:0]); len(steps) == 0 {
			break
		}
		var chosen step
		totalWeight := 0.0
		for _, candidate := range steps {
			weight := weights[candidate.action] * speeds[candidate.member]
			totalWeight += weight
			if random.Float64()*totalWeight <= weight {
				chosen = candidate
			}
		}
		if previous := m.world; !m.applyStep(chosen) || m.world == previous {
			m.world = previous
			continue
		}
		order, previous := m.sortMembers(m.memberCount), speeds
		for index := range m.memberCount {
			speeds[index] = previous[order[index]]
		}
		path = append(path, chosen)
		s.stateCount.Add(1)
		s.countLoweredFloor(m)
		if len(path)%stepsPerPhase == 0 {
			s.checkLiveness(m)
		}
	}
	if m.violation != "" {
		s.recordCounterexample(fmt.Sprintf("%s (seed %d)", m.violation, seed), path)
	}
}
