package statemachine

import (
	"bytes"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/fingerprint"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/history"
)

func isPrefixDeletion(kind kv.OperationKind) bool {
	return kind == kv.OperationDeletePrefix || kind == kv.OperationDeleteRawPrefix
}

type modelItem struct {
	value   string
	version uint64
}

type modelKeys map[string]modelItem

func (keys modelKeys) measureBytes() (total uint64) {
	for key, item := range keys {
		total += uint64(len(key) + len(item.value))
	}
	return total
}

type modelRound struct {
	size     uint32
	ranks    map[uint32]bool
	deadline time.Duration
}

type modelOutcome struct {
	name  string
	reply wire.ArriveReply
}

// model is a naive state machine that copies all keys for each version and evicts nothing.
type model struct {
	quotaBytes uint64
	now        time.Duration
	snapshots  []modelKeys // by version
	replies    map[uint64]wire.CommitReply
	rounds     map[string]*modelRound
	outcomes   []modelOutcome
}

func (m *model) getVersion() uint64 { return uint64(len(m.snapshots) - 1) }

func (m *model) applyCommit(sequence uint64, txn kv.Txn) wire.CommitReply {
	if _, ok := m.replies[sequence]; !ok {
		m.replies[sequence] = m.executeTxn(txn)
	}
	return m.replies[sequence]
}

func (m *model) executeTxn(txn kv.Txn) wire.CommitReply {
	before, version := m.snapshots[m.getVersion()], m.getVersion()
	for index, condition := range txn.Conditions {
		item, exists := before[condition.Key]
		if !map[kv.ConditionKind]bool{
			kv.ConditionVersionEquals: item.version == condition.Version,
			kv.ConditionValueEquals:   exists && item.value == string(condition.Value),
			kv.ConditionAbsent:        !exists,
		}[condition.Kind] {
			return wire.CommitReply{Result: kv.CodeConditionFailed, Version: version, FailedCondition: uint32(index)}
		}
	}
	after, reply := maps.Clone(before), wire.CommitReply{Version: version + 1}
	var prefixBytes uint64
	for _, operation := range txn.Operations {
		sizeBefore := after.measureBytes()
		if !after.applyOperation(operation, &reply) {
			return wire.CommitReply{Result: kv.CodeInvalidArgument, Version: version}
		}
		if isPrefixDeletion(operation.Kind) {
			prefixBytes += sizeBefore - after.measureBytes()
		}
	}
	if size := after.measureBytes() + prefixBytes; size > m.quotaBytes && size > before.measureBytes() {
		return wire.CommitReply{Result: kv.CodeQuotaExceeded, Version: version}
	}
	m.snapshots = append(m.snapshots, after)
	for _, operation := range txn.Operations {
		for _, name := range slices.Sorted(maps.Keys(m.rounds)) {
			if isPrefixDeletion(operation.Kind) && strings.HasPrefix(name+"/", operation.Key) {
				m.endRound(name, wire.BarrierDeleted)
			}
		}
	}
	return reply
}

func (keys modelKeys) applyOperation(operation kv.Operation, reply *wire.CommitReply) bool {
	item, exists := keys[operation.Key]
	switch operation.Kind {
	case kv.OperationPut:
		keys[operation.Key] = modelItem{string(operation.Value), reply.Version}
	case kv.OperationAppend:
		keys[operation.Key] = modelItem{item.value + string(operation.Value), reply.Version}
	case kv.OperationDelete:
		delete(keys, operation.Key)
	case kv.OperationAdd:
		sum := new(big.Int)
		if _, ok := sum.SetString(item.value, 10); !exists {
			sum.SetInt64(0)
		} else if !ok || !sum.IsInt64() || len(item.value) > len("-9223372036854775808") {
			return false
		}
		sum.Add(sum, big.NewInt(operation.Delta))
		keys[operation.Key] = modelItem{sum.String(), reply.Version}
		reply.Results = append(reply.Results, sum.Int64())
		return sum.IsInt64()
	default:
		maps.DeleteFunc(keys, func(key string, _ modelItem) bool { return strings.HasPrefix(key, operation.Key) })
	}
	return true
}

func (m *model) endRound(name string, kind wire.BarrierOutcome) wire.ArriveReply {
	reply := wire.ArriveReply{Outcome: kind, Version: m.getVersion(), Size: m.rounds[name].size}
	m.outcomes = append(m.outcomes, modelOutcome{name, reply})
	delete(m.rounds, name)
	return reply
}

// applyArrival returns the zero reply for a pending arrival.
func (m *model) applyArrival(arrive *wire.Arrive) wire.ArriveReply {
	for _, ended := range m.outcomes[arrive.Round:] {
		if ended.name == arrive.Name && ended.reply.Size != arrive.Size {
			return wire.ArriveReply{Outcome: wire.BarrierSizeMismatch, Version: m.getVersion(), Size: ended.reply.Size}
		} else if ended.name == arrive.Name {
			return ended.reply
		}
	}
	if m.rounds[arrive.Name] == nil {
		m.rounds[arrive.Name] = &modelRound{size: arrive.Size, ranks: map[uint32]bool{}}
	}
	open := m.rounds[arrive.Name]
	if open.size != arrive.Size {
		return wire.ArriveReply{Outcome: wire.BarrierSizeMismatch, Version: m.getVersion(), Size: open.size}
	}
	for _, rank := range arrive.Ranks {
		open.ranks[rank] = true
	}
	open.deadline = max(open.deadline, m.now+arrive.Timeout)
	if len(open.ranks) < int(open.size) {
		return wire.ArriveReply{}
	}
	m.snapshots = append(m.snapshots, m.snapshots[m.getVersion()])
	return m.endRound(arrive.Name, wire.BarrierReleased)
}

func (m *model) advanceTime(elapsed time.Duration) {
	m.now += elapsed
	maps.DeleteFunc(m.rounds, func(_ string, open *modelRound) bool { return open.deadline <= m.now })
}

var (
	keyGenerator   = rapid.SampledFrom([]string{"a", "a/1", "a/2", "a/2/x", "ab", "b/1", "b/2", "c"})
	valueGenerator = rapid.SampledFrom([][]byte{nil, []byte("1"), []byte("-7"), []byte("text"), bytes.Repeat([]byte("9"), 1500)})

	conditionGenerator = rapid.Custom(func(t *rapid.T) kv.Condition {
		return kv.Condition{
			Kind: kv.ConditionKind(rapid.IntRange(1, 3).Draw(t, "kind")), Key: keyGenerator.Draw(t, "key"),
			Version: rapid.Uint64Max(4).Draw(t, "version"), Value: valueGenerator.Draw(t, "value"),
		}
	})
	operationGenerator = rapid.Custom(func(t *rapid.T) kv.Operation {
		operation := kv.Operation{
			Kind: kv.OperationKind(rapid.IntRange(1, 6).Draw(t, "kind")), Key: keyGenerator.Draw(t, "key"),
			Value: valueGenerator.Draw(t, "value"),
			Delta: rapid.SampledFrom([]int64{0, 1, -3, math.MaxInt64, math.MinInt64}).Draw(t, "delta"),
		}
		if operation.Kind == kv.OperationDeletePrefix {
			operation.Key += "/"
		}
		return operation
	})
)

// scenario is a random log, and the model's answers to its commands by tag.
type scenario struct {
	model          model
	entries        [][]byte
	txns           []kv.Txn
	bodies         [][]byte
	commitReplies  map[uint64]wire.CommitReply
	arrivalReplies map[uint64]wire.ArriveReply
}

func drawScenario(t *rapid.T, quotaBytes uint64) *scenario {
	s := &scenario{
		model:         model{quotaBytes: quotaBytes, snapshots: []modelKeys{{}}, replies: map[uint64]wire.CommitReply{}, rounds: map[string]*modelRound{}},
		commitReplies: map[uint64]wire.CommitReply{}, arrivalReplies: map[uint64]wire.ArriveReply{},
	}
	var tag uint64
	for range rapid.IntRange(1, 40).Draw(t, "entry count") {
		elapsed := time.Duration(rapid.IntRange(0, 2).Draw(t, "elapsed")) * time.Second
		s.model.advanceTime(elapsed)
		var batch []byte
		for range rapid.IntRange(0, 6).Draw(t, "command count") {
			tag++
			if rapid.Bool().Draw(t, "is commit") {
				batch = AppendCommit(batch, tag, s.drawCommit(t, tag))
			} else {
				batch = AppendArrival(batch, tag, s.drawArrival(t, tag))
			}
		}
		s.entries = append(s.entries, EncodeEntry(elapsed, batch))
	}
	return s
}

func (s *scenario) drawCommit(t *rapid.T, tag uint64) []byte {
	sequence := len(s.txns)
	if sequence > 0 && rapid.IntRange(0, 3).Draw(t, "retry") == 3 {
		sequence = rapid.IntRange(0, sequence-1).Draw(t, "sequence")
	} else {
		txn := kv.Txn{Operations: rapid.SliceOfN(operationGenerator, 1, 5).Draw(t, "operations")}
		if rapid.Bool().Draw(t, "has conditions") {
			txn.Conditions = rapid.SliceOfN(conditionGenerator, 1, 2).Draw(t, "conditions")
		}
		s.txns = append(s.txns, txn)
		s.bodies = append(s.bodies, encodeBody(uint64(sequence), uint64(len(s.entries)), txn))
	}
	s.commitReplies[tag] = s.model.applyCommit(uint64(sequence), s.txns[sequence])
	return s.bodies[sequence]
}

func (s *scenario) drawArrival(t *rapid.T, tag uint64) *wire.Arrive {
	size := rapid.SampledFrom([]uint32{2, 2, 2, 1, 3}).Draw(t, "size")
	sequence := uint64(len(s.model.outcomes))
	arrive := &wire.Arrive{
		Timeout: time.Duration(rapid.IntRange(0, 10).Draw(t, "timeout")) * time.Second,
		Name:    keyGenerator.Draw(t, "name"), Round: sequence - rapid.Uint64Max(sequence).Draw(t, "age"),
		Size: size, Ranks: rapid.SliceOfN(rapid.Uint32Max(size-1), 1, 2).Draw(t, "ranks"),
	}
	s.arrivalReplies[tag] = s.model.applyArrival(arrive)
	return arrive
}

func readKeys(snapshot tree.Tree) modelKeys {
	keys := modelKeys{}
	for key, item := range snapshot.All(nil) {
		value, _ := snapshot.Value(key)
		keys[string(key)] = modelItem{string(value), item.Version}
	}
	return keys
}

func (s *scenario) checkUpdate(t *rapid.T, update *Update) {
	for _, event := range update.Commits {
		event.Reply.Message, event.Reply.LogIndex = "", 0
		requireEqual(t, "commit reply", event.Reply, s.commitReplies[event.Tag])
		delete(s.commitReplies, event.Tag)
	}
	for _, event := range update.Barriers {
		if event.Tag != 0 {
			expected := s.arrivalReplies[event.Tag]
			requireEqual(t, "arrival event", event, BarrierEvent{Tag: event.Tag, Name: event.Name, IsPending: expected.Outcome == 0, Reply: expected})
			delete(s.arrivalReplies, event.Tag)
		}
	}
	var keyFingerprints []byte
	for _, key := range update.Keys {
		keyFingerprints = fingerprint.Hasher(update.Store).AppendKey(keyFingerprints, key)
	}
	requireEqual(t, "fingerprints of the keys", string(update.KeyFingerprints), string(keyFingerprints))
	before, after := s.model.snapshots[update.PreviousVersion], s.model.snapshots[update.Version]
	requireEqual(t, "keys", readKeys(update.Tree), after)
	for _, key := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
		isAnnounced := slices.Contains(update.Keys, key) ||
			slices.ContainsFunc(update.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
		if before[key] != after[key] && !isAnnounced {
			t.Fatalf("key %q changed, and the update omits it", key)
		}
	}
}

func TestMachineAndHistoryMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		quotaBytes := rapid.SampledFrom([]uint64{20, 3100, 1 << 30}).Draw(t, "quota")
		s := drawScenario(t, quotaBytes)
		machine, snapshots := New(testStore, 1, Limits{QuotaBytes: quotaBytes}), history.New(history.Limits{})
		snapshots.Add(machine.Publish().GetHistoryUpdate(), 0)
		for index, entry := range s.entries {
			machine.Apply(uint64(index+1), entry)
			if index == len(s.entries)-1 || rapid.Bool().Draw(t, "publish") {
				update := machine.Publish()
				s.checkUpdate(t, update)
				snapshots.Add(update.GetHistoryUpdate(), 0)
			}
		}
		requireEqual(t, "count of commands without an event", len(s.commitReplies)+len(s.arrivalReplies), 0)
		for version, expected := range s.model.snapshots {
			pinned, err := snapshots.Pin(uint64(version), 0)
			requireEqual(t, "error of Pin", err, nil)
			requireEqual(t, "pinned keys", readKeys(pinned), expected)
		}
	})
}

// The limits are small, so that eviction and refusals must be deterministic too.
func TestBatchingAndCheckpointsChangeNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limits := Limits{
			QuotaBytes:        rapid.SampledFrom([]uint64{20, 3100, 0}).Draw(t, "quota"),
			CommitRecordCount: rapid.Uint64Max(30).Draw(t, "record count"), CommitRecordBytes: rapid.Uint64Max(2000).Draw(t, "record bytes"),
			OpenRoundCount: rapid.Uint64Max(5).Draw(t, "round count"), OutcomeCount: rapid.Uint64Max(5).Draw(t, "outcome count"),
		}
		s := drawScenario(t, math.MaxUint64)
		eager, lazy := New(testStore, 1, limits), New(testStore, 1, limits)
		var expected Update
		var states []*State
		for index, entry := range s.entries {
			eager.Apply(uint64(index+1), entry)
			lazy.Apply(uint64(index+1), entry)
			update := eager.Publish()
			states = append(states, eager.State())
			expected.Commits = append(expected.Commits, update.Commits...)
			expected.Barriers = append(expected.Barriers, update.Barriers...)
			if choice := rapid.IntRange(0, 4).Draw(t, "publish"); choice == 3 {
				lazy.SkipPublish()
				expected = Update{}
				continue
			} else if choice < 3 {
				continue
			}
			actual := lazy.Publish()
			requireEqual(t, "digest", actual.Digest, update.Digest)
			requireEqual(t, "next deadline", actual.NextDeadline, update.NextDeadline)
			requireEqual(t, "commit events", append([]CommitEvent(nil), actual.Commits...), expected.Commits)
			requireEqual(t, "barrier events", actual.Barriers, expected.Barriers)
			if expected = (Update{}); rapid.Bool().Draw(t, "restore") {
				lazy = restoreState(t, lazy.State())
			}
		}
		for _, state := range states {
			restoreState(t, state)
		}
	})
}
