package promises

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	markerPrefix = "marker/"
	dataPrefix   = "data/"
	// anchorKey is present from version 1 on, so that every later listing of dataPrefix names its snapshot.
	anchorKey = dataPrefix + "anchor"
	// eventsKey is only ever appended to.
	eventsKey = "events"
)

// worker is one sequential session. It tracks the session's promised lower bound itself.
type worker struct {
	*audit
	random        *rand.Rand
	session       *client.Session
	minVersion    uint64
	isEstablished bool
	// lastEntry is the most recently read entry, which conditions refer to.
	lastEntry client.Entry
	// allowedError is that of each of the worker's calls.
	allowedError error
}

func (a *audit) newWorker(seed uint64) *worker {
	w := &worker{audit: a, random: rand.New(rand.NewPCG(a.seed, seed))}
	w.session = pickElement(w.random, a.clients).NewSession()
	return w
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (w *worker) pickDirectory() string {
	return fmt.Sprintf("%s%d/", dataPrefix, w.random.IntN(1+w.random.IntN(12)))
}

func (w *worker) pickKey() string {
	return fmt.Sprint(w.pickDirectory(), w.random.IntN(1+w.random.IntN(40)))
}

func (w *worker) startCall(label string) (call, context.Context, context.CancelFunc) {
	timeout := pickElement(w.random, []time.Duration{3 * time.Millisecond, 100 * time.Millisecond, time.Second, 4 * time.Second, 4 * time.Second})
	started := call{label: label, start: time.Now(), stop: time.Now().Add(timeout), minVersion: w.minVersion, allowedError: w.allowedError}
	ctx, cancel := context.WithDeadline(w.Ctx, started.stop)
	return started, ctx, cancel
}

func (w *worker) runSession(load context.Context) {
	for poll.Sleep(load, time.Duration(w.random.IntN(20))*time.Millisecond) {
		switch choice := w.random.IntN(100); {
		case choice < 2:
			*w = *w.newWorker(w.random.Uint64())
		case choice < 15:
			moved := pickElement(w.random, w.clients).NewSession()
			w.reportError("Restore", moved.Restore(w.session.State()))
			w.session = moved
		case choice < 45:
			w.sendCommit(w.generateCommit())
		default:
			w.sendRead()
		}
	}
}

func (w *worker) generateCommit() *commitRecord {
	record := &commitRecord{id: w.lastCommitID.Add(1)}
	for range 1 + w.random.IntN(5) {
		operation := write{putKind, w.pickKey(), pickElement(w.random, []int{0, 9, 9, 100, 2000, 2000, 2048, 2049, 40_000})}
		switch choice := w.random.IntN(200); {
		case choice < 1:
			operation = write{kind: deletePrefixKind, key: w.pickDirectory()}
		case choice < 20:
			operation = write{kind: deleteKind, key: operation.key}
		case choice < 40:
			operation = write{kind: addKind, key: dataPrefix + "0/counter"}
		case choice < 55:
			operation.kind = appendKind
		case choice < 70:
			operation = write{appendKind, eventsKey, 24}
		}
		record.writes = append(record.writes, operation)
	}
	if w.random.IntN(5) == 0 {
		record.conditionKey, record.conditionVersion = w.lastEntry.Key, w.lastEntry.ModifiedVersion
	}
	return record
}

func buildTxn(record *commitRecord) (txn client.Txn) {
	if record.conditionVersion != 0 {
		txn.Conditions = append(txn.Conditions, client.IfVersion(record.conditionKey, record.conditionVersion))
	} else if record.conditionKey != "" {
		txn.Conditions = append(txn.Conditions, client.IfAbsent(record.conditionKey))
	}
	for _, operation := range record.writes {
		value := generateValue(record.id, operation.size)
		txn.Operations = append(txn.Operations, map[writeKind]client.Operation{
			putKind: client.PutOperation(operation.key, value), appendKind: client.AppendOperation(operation.key, value),
			addKind: client.AddOperation(operation.key, 1), deleteKind: client.DeleteOperation(operation.key),
			deletePrefixKind: client.DeletePrefixOperation(operation.key),
		}[operation.kind])
	}
	txn.Operations = append(txn.Operations, client.AppendOperation(fmt.Sprint(markerPrefix, record.id), []byte{'.'}))
	return txn
}

func (w *worker) sendCommit(record *commitRecord) {
	w.sendCommitWith("Commit", w.session.Commit, record)
}

func (w *worker) sendCommitWith(label string, commit func(context.Context, client.Txn) (client.CommitResult, error), record *commitRecord) {
	started, ctx, cancel := w.startCall(label)
	defer cancel()
	result, err := commit(ctx, buildTxn(record))
	record.call, record.sums = started, result.Sums
	record.version, record.err = result.Token.Version, err
	if failure, isFailure := errors.AsType[*client.ConditionError](err); isFailure {
		record.version = failure.Token.Version
	}
	w.addCommit(record)
	if w.minVersion = max(w.minVersion, record.version); err == nil {
		w.isEstablished = true
		w.handedToken.Store(&result.Token)
	}
}

// chooseFreshness completes the requirements of record, and returns the options that ask for them.
func (w *worker) chooseFreshness(record *readRecord) (options []client.ReadOption, establishes bool) {
	switch w.random.IntN(7) {
	case 0:
		record.label, record.minVersion = record.label+" Eventual", 0
		return []client.ReadOption{client.Eventual()}, false
	case 1:
		staleness := time.Duration(w.random.IntN(300)) * time.Millisecond
		record.label, record.coveredTime = record.label+" MaxStaleness", record.start.Add(-staleness)
		return []client.ReadOption{client.MaxStaleness(staleness)}, false
	case 2:
		record.label, record.coveredTime = record.label+" Latest", record.start
		return []client.ReadOption{client.Latest()}, true
	case 3:
		token := *w.handedToken.Load()
		record.label, record.minVersion = record.label+" AtLeast", max(record.minVersion, token.Version)
		return []client.ReadOption{client.AtLeast(token)}, true
	}
	if !w.isEstablished {
		record.coveredTime = record.start
	}
	return nil, true
}

func (w *worker) sendRead() {
	method := pickElement(w.random, []string{"Get", "Get", "Get", "GetMany", "GetMany", "GetMany", "GetMany", "List", "WaitForKey", "SnapshotAt"})
	started, ctx, cancel := w.startCall(method)
	defer cancel()
	record := &readRecord{call: started, keys: map[string]keyState{}}
	keys := []string{w.pickKey(), w.pickKey(), w.pickKey(), dataPrefix + "0/counter"}
	var entries []client.Entry
	options, establishes := w.chooseFreshness(record)
	switch method {
	case "Get":
		entries = make([]client.Entry, 1)
		if entries[0], record.err = w.session.Get(ctx, keys[0], options...); errors.Is(record.err, client.ErrNotFound) {
			record.err = nil
		}
	case "GetMany":
		entries, record.err = w.session.GetMany(ctx, keys, options...)
	case "WaitForKey":
		entries = make([]client.Entry, 1)
		entries[0], record.err = w.session.WaitForKey(ctx, fmt.Sprint(dataPrefix, "0/", w.random.IntN(3)), options...)
	case "List":
		record.prefix = dataPrefix
		entries, record.err = collectEntries(w.session.List(ctx, dataPrefix, options...))
	default:
		token := *w.handedToken.Load()
		token.Version -= w.random.Uint64N(min(token.Version, 30))
		record.label, record.minVersion, record.isExact, record.coveredTime, establishes = method, token.Version, true, time.Time{}, false
		entries, record.err = readExactVersion(ctx, w.session, token, keys)
	}
	if record.err == nil || record.prefix != "" {
		record.addEntries(entries...)
	}
	w.addRead(record)
	// An eventual listing is empty if it precedes anchorKey.
	if record.err == nil && len(entries) > 0 {
		w.minVersion, w.isEstablished, w.lastEntry = max(w.minVersion, record.version), w.isEstablished || establishes, entries[0]
	}
}

// readKeys records one GetMany in a random freshness mode.
func (w *worker) readKeys(label string, keys ...string) *readRecord {
	started, ctx, cancel := w.startCall(label)
	defer cancel()
	record := &readRecord{call: started, keys: map[string]keyState{}}
	options, establishes := w.chooseFreshness(record)
	var entries []client.Entry
	entries, record.err = w.session.GetMany(ctx, keys, options...)
	if record.err == nil {
		record.addEntries(entries...)
		w.minVersion, w.isEstablished = max(w.minVersion, record.version), w.isEstablished || establishes
	}
	w.addRead(record)
	return record
}

// readPrefix records one listing in a random freshness mode.
func (w *worker) readPrefix(label, prefix string) {
	started, ctx, cancel := w.startCall(label)
	defer cancel()
	record := &readRecord{call: started, prefix: prefix, keys: map[string]keyState{}}
	options, establishes := w.chooseFreshness(record)
	var entries []client.Entry
	entries, record.err = collectEntries(w.session.List(ctx, prefix, options...))
	record.addEntries(entries...)
	if record.err == nil {
		w.minVersion, w.isEstablished = max(w.minVersion, record.version), w.isEstablished || establishes
	}
	record.isVersionUnknown = len(entries) == 0
	w.addRead(record)
}

func readExactVersion(ctx context.Context, session *client.Session, token client.Token, keys []string) ([]client.Entry, error) {
	snapshot, err := session.SnapshotAt(ctx, token)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	return snapshot.GetMany(ctx, keys)
}

func collectEntries(listing iter.Seq2[client.Entry, error]) (entries []client.Entry, _ error) {
	for entry, err := range listing {
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
