package checker

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// The key space is small, so that sessions contend for every key.
const (
	directoryCount   = 4
	keysPerDirectory = 8
	counterCount     = 3
	logCount         = 2
	// markersPerDirectory is enough for a listing of one directory to need several pages.
	markersPerDirectory = 5000
)

const (
	// barrierSize is the number of consecutive sessions that form a group. Every
	// other group meets at a barrier, so that a fault never blocks all sessions.
	barrierSize = 3
	// barrierInterval is the number of a session's requests for each barrier call.
	barrierInterval = 25
)

// WorkloadConfig selects a workload.
type WorkloadConfig struct {
	Seed uint64
	// Prefix starts every key and barrier name. It must pass kv.ValidatePrefix.
	Prefix string
	// Clock keeps the markers and barriers of processes apart. They share all other keys.
	Clock ClockID
	// SessionCount is the number of sessions, whose IDs start at 0. Only they call
	// barriers. Next also accepts higher IDs, for short-lived sessions.
	SessionCount int
	// OmitsLevel7Kinds is for a store or a broker that knows only kv.KindsAtLevel6. It also omits ranges.
	OmitsLevel7Kinds bool
	// HasFences turns half of the barrier calls, and some commits, into fences.
	HasFences bool
	// AllgatherGroups lists the groups of sessions, by index, that call allgather instead of a barrier.
	AllgatherGroups []int
}

// Workload generates requests that follow the package's convention, in every
// freshness mode. It is safe for concurrent use. Its requests are a function of
// its configuration and of the order of calls.
type Workload struct {
	config WorkloadConfig

	mutex       sync.Mutex
	random      *rand.Rand
	commitCount int
	sessions    map[SessionID]*workloadSession
	// lastCommit is the successful commit with the highest version, for handoffs.
	lastCommit *Operation
	// lastSeen holds the last entry that was read of each data key, for conditions that often hold.
	lastSeen map[string]kv.Entry
}

type workloadSession struct {
	requestCount int
	// handoffKeys is the read that follows an Observe.
	handoffKeys []string
}

// NewWorkload returns a workload that has generated no request.
func NewWorkload(config WorkloadConfig) *Workload {
	return &Workload{
		config: config, random: rand.New(rand.NewPCG(config.Seed, uint64(config.Clock))),
		sessions: map[SessionID]*workloadSession{}, lastSeen: map[string]kv.Entry{},
	}
}

// BuildFinalListing returns the request that ends a history.
func (w *Workload) BuildFinalListing() Request {
	return Request{Kind: KindList, Prefix: w.config.Prefix, Freshness: Freshness{Mode: ModeLatest}, IsFinal: true}
}

// Learn takes a finished operation, whose token and entries later requests may use.
func (w *Workload) Learn(operation *Operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case !operation.hasSucceeded():
	case operation.Kind == KindCommit && (w.lastCommit == nil || operation.Token.Version > w.lastCommit.Token.Version):
		w.lastCommit = operation
	case operation.Kind == KindRead:
		for _, entry := range operation.Entries {
			if strings.HasPrefix(entry.Key, w.config.Prefix+"data/") {
				w.lastSeen[entry.Key] = entry
			}
		}
	}
}

// FindGroup returns the index of the session's group.
func FindGroup(id SessionID) int { return int(id) / barrierSize }

// Next returns the next request of a session, which must run its requests one at a time.
func (w *Workload) Next(id SessionID) Request {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	session := w.sessions[id]
	if session == nil {
		session = new(workloadSession)
		w.sessions[id] = session
	}
	if keys := session.handoffKeys; keys != nil {
		session.handoffKeys = nil
		return Request{Kind: KindRead, Keys: keys}
	}
	session.requestCount++
	if group := FindGroup(id); session.requestCount%barrierInterval == 0 && (group+1)*barrierSize <= w.config.SessionCount {
		barrier := Barrier{Name: w.formatBarrier(group), Rank: int(id) % barrierSize, Size: barrierSize}
		if slices.Contains(w.config.AllgatherGroups, group) {
			return w.drawAllgather(barrier, session.requestCount)
		}
		if group%2 == 0 && w.config.HasFences && w.drawChance(2) {
			return w.drawFence(barrier)
		} else if group%2 == 0 {
			return Request{Kind: KindBarrier, Barrier: barrier}
		}
	}
	switch percent := w.random.IntN(100); {
	case percent < 35 && w.config.HasFences && w.drawChance(fenceRatio):
		// All sessions share the name, so that their brokers merge the writes.
		return w.drawFence(Barrier{Name: w.formatBarrier(-1), Size: 1})
	case percent < 35 || w.lastCommit == nil:
		return Request{Kind: KindCommit, Txn: w.drawTxn()}
	case percent < 45:
		return Request{Kind: KindRead, Keys: w.listHandoffKeys(), Freshness: Freshness{Mode: ModeAtLeast, Token: w.lastCommit.Token}}
	case percent < 50:
		session.handoffKeys = w.listHandoffKeys()
		return Request{Kind: KindObserve, Freshness: Freshness{Token: w.lastCommit.Token}}
	case percent < 53:
		return Request{Kind: KindWaitKey, Keys: []string{w.lastCommit.getMarker()}, Freshness: Freshness{Mode: ModeEventual}}
	case percent < 63:
		return w.drawListing()
	default:
		return Request{Kind: KindRead, Keys: w.drawReadKeys(), Freshness: w.drawFreshness()}
	}
}

func (w *Workload) drawChance(oneIn int) bool { return w.random.IntN(oneIn) == 0 }

func (w *Workload) formatBarrier(group int) string {
	return fmt.Sprintf("%sbarrier/%d/%d", w.config.Prefix, w.config.Clock, group)
}

func (w *Workload) formatMarkerDirectory(number int) string {
	return fmt.Sprintf("%smarker/%d/%d/", w.config.Prefix, w.config.Clock, number/markersPerDirectory)
}

func (w *Workload) formatMarker(number int) string {
	return fmt.Sprint(w.formatMarkerDirectory(number), number)
}

func (w *Workload) drawDirectory() string {
	return fmt.Sprintf("%sdata/%d/", w.config.Prefix, w.random.IntN(directoryCount))
}

func (w *Workload) drawDataKey() string {
	index := w.random.IntN(keysPerDirectory)
	if index%4 == 0 {
		return fmt.Sprintf("%snested/%d", w.drawDirectory(), index)
	}
	return fmt.Sprint(w.drawDirectory(), index)
}

func (w *Workload) drawCounterKey() string {
	return fmt.Sprintf("%scounter/%d", w.config.Prefix, w.random.IntN(counterCount))
}

func (w *Workload) formatLogKey(index int) string {
	return fmt.Sprintf("%slog/%d", w.config.Prefix, index)
}

func (w *Workload) drawLogKey() string { return w.formatLogKey(w.random.IntN(logCount)) }

// drawValue returns a value that names its commit, apart from a few empty ones. Some are chunked.
func (w *Workload) drawValue() []byte {
	unit := fmt.Appendf(nil, "%d.%d;", w.config.Clock, w.commitCount)
	switch percent := w.random.IntN(100); {
	case percent < 2:
		return nil
	case percent < 4:
		return bytes.Repeat(unit, (kv.MaxInlineBytes+w.random.IntN(4*kv.MaxInlineBytes))/len(unit))
	default:
		return bytes.Repeat(unit, 1+w.random.IntN(20))
	}
}

// drawTxn returns a transaction of blind writes half of the time, since those take their own path in a member.
func (w *Workload) drawTxn() kv.Txn {
	w.commitCount++
	marker := w.formatMarker(w.commitCount)
	txn := kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: marker, Value: []byte(markerValue)}}}
	if w.drawChance(2) {
		txn.Operations = []kv.Operation{
			{Kind: kv.OperationAdd, Key: marker, Delta: 1},
			{Kind: kv.OperationAdd, Key: w.drawCounterKey(), Delta: w.random.Int64N(12) - 3},
		}
		if w.drawChance(3) {
			txn.Operations = append(txn.Operations, kv.Operation{Kind: kv.OperationAppend, Key: w.drawLogKey(), Value: w.drawValue()})
		}
	}
	for range 1 + w.random.IntN(3) {
		txn.Operations = append(txn.Operations, w.drawBlindWrite())
	}
	for count := 0; count < 2 && !w.config.OmitsLevel7Kinds && txn.Operations[0].Kind == kv.OperationAdd && w.drawChance(2); count++ {
		kind := kv.OperationPutIfAbsent + kv.OperationKind(w.random.IntN(2))
		txn.Operations = append(txn.Operations, kv.Operation{Kind: kind, Key: w.drawDataKey(), Value: w.drawValue()})
	}
	for count := 0; count < 3 && !w.config.OmitsLevel7Kinds && w.drawChance(4); count++ {
		txn.Operations = slices.Insert(txn.Operations, 1+w.random.IntN(len(txn.Operations)), w.drawRangeOperation())
	}
	for len(txn.Conditions) < 2 && w.drawChance(4) {
		txn.Conditions = append(txn.Conditions, w.drawCondition())
	}
	return txn
}

func (w *Workload) drawBlindWrite() kv.Operation {
	switch permille := w.random.IntN(1000); {
	case permille < 2:
		name := w.formatBarrier(w.random.IntN(w.config.SessionCount/barrierSize + 1))
		return kv.Operation{Kind: kv.OperationDeletePrefix, Key: name + "/"}
	case permille < 12:
		return kv.Operation{Kind: kv.OperationDeleteRawPrefix, Key: w.drawLogKey()}
	case permille < 35:
		return kv.Operation{Kind: kv.OperationDeletePrefix, Key: w.drawDirectory()}
	case permille < 150:
		return kv.Operation{Kind: kv.OperationDelete, Key: w.drawDataKey()}
	default:
		return kv.Operation{Kind: kv.OperationPut, Key: w.drawDataKey(), Value: w.drawValue()}
	}
}

func (w *Workload) drawCondition() kv.Condition {
	key := w.drawDataKey()
	switch seen := w.lastSeen[key]; {
	case w.lastCommit != nil && !w.config.OmitsLevel7Kinds && w.drawChance(4):
		return w.drawPrefixCondition()
	case w.drawChance(2):
		return kv.Condition{Kind: kv.ConditionVersionEquals, Key: key, Version: seen.ModifiedVersion}
	case seen.Found:
		return kv.Condition{Kind: kv.ConditionValueEquals, Key: key, Value: seen.Value}
	default:
		return kv.Condition{Kind: kv.ConditionAbsent, Key: key}
	}
}

func (w *Workload) listHandoffKeys() []string {
	var keys []string
	for _, operation := range w.lastCommit.Txn.Operations {
		keys = append(keys, operation.Key)
	}
	return keys
}

// drawReadKeys includes recent markers, whose commits may be in flight, and the next marker, which is absent.
func (w *Workload) drawReadKeys() []string {
	keys := make([]string, 1)
	if w.drawChance(2) {
		keys = make([]string, 2+w.random.IntN(7))
	}
	for index := range keys {
		switch percent := w.random.IntN(100); {
		case percent < 15:
			keys[index] = w.drawCounterKey()
		case percent < 20:
			keys[index] = w.drawLogKey()
		case percent < 35:
			keys[index] = w.formatMarker(max(w.commitCount+1-w.random.IntN(16), 1))
		default:
			keys[index] = w.drawDataKey()
		}
	}
	return keys
}

func (w *Workload) drawListing() Request {
	request := Request{
		Kind: KindList, Prefix: w.drawDirectory(), Freshness: w.drawFreshness(),
		OneLevel: w.drawChance(3), KeysOnly: w.drawChance(4),
	}
	switch percent := w.random.IntN(100); {
	case percent < 1:
		request.Prefix = w.formatMarkerDirectory(w.random.IntN(w.commitCount + 1))
	case percent < 25:
		request.Prefix = w.config.Prefix + "data/"
	}
	if !w.config.OmitsLevel7Kinds && w.drawChance(2) {
		request.Range = w.drawRange()
		// A public Count reports its snapshot only by raising the session's token, which an eventual read may not do.
		request.Range.IsCount = !request.OneLevel && request.Freshness.Mode != ModeEventual && w.drawChance(2)
	}
	return request
}

func (w *Workload) drawRange() Range {
	drawn := Range{IsReverse: w.drawChance(2), Limit: max(w.random.IntN(12)-5, 0)}
	if w.drawChance(3) {
		drawn.Start = w.drawDataKey()
	}
	if w.drawChance(3) {
		drawn.End = w.drawDataKey()
	}
	return drawn
}

func (w *Workload) drawFreshness() Freshness {
	token := w.lastCommit.Token
	switch percent := w.random.IntN(100); {
	case percent < 35:
		return Freshness{Mode: ModeSession}
	case percent < 45:
		return Freshness{Mode: ModeAtLeast, Token: token}
	case percent < 65:
		return Freshness{Mode: ModeLatest}
	case percent < 77:
		return Freshness{Mode: ModeMaxStaleness, Staleness: time.Millisecond << w.random.IntN(11)}
	case percent < 90:
		return Freshness{Mode: ModeEventual}
	default:
		token.Version -= min(w.random.Uint64N(16), token.Version-1)
		return Freshness{Mode: ModeExact, Token: token}
	}
}
