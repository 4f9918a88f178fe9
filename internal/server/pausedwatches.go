package server

import (
	"hash/maphash"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// A reservation lasts for one to two reservationPeriods. Each watch that ends after a reply occupies its holder's share for that long.
	reservationPeriod = 500 * time.Millisecond
	// maxDormantPeriodCount is how long a watch stays dormant before its next request counts as new.
	maxDormantPeriodCount = uint32(time.Minute / reservationPeriod)
	// pausedRecordBytes estimates the memory of a pausedWatchRecord with its key.
	pausedRecordBytes = 80
	// pausedBudgetDivisor sets the bound of the records, as a part of the watches' limit. Past it, dormant watches are dropped.
	pausedBudgetDivisor = 8
)

// watchState is what a server knows of the watch that sends a request.
type watchState int

const (
	// watchNew must fit its holder's share.
	watchNew watchState = iota
	// watchReserved has just had a request. Its memory is still charged, so it needs no admission.
	watchReserved
	// watchDormant holds no memory. It needs free memory, but may exceed its holder's share.
	watchDormant
)

// pausedWatchTable counts the watches that are between two requests, so that an established watch is not admitted as a new one.
// A watch that ends after a reply sends nothing, and looks like one with a slow consumer. So a reservation is short.
//
// Invariant: memoryLedger.watchBytes includes the reservedBytes of all shares, and share.replacedBytes <= share.dormantBytes.
type pausedWatchTable struct {
	memory  *memoryLedger
	seed    maphash.Seed
	records map[pausedWatchKey]pausedWatchRecord
	// timer calls endPeriod, and runs while records is not nil.
	timer event.Timer
	// period counts the calls of endPeriod.
	period uint32
}

// pausedWatchKey identifies the watches of one holder and target, which are interchangeable. It does not retain the target's key.
type pausedWatchKey struct {
	holder     *share
	targetHash uint64
	cost       int
}

type pausedWatchRecord struct {
	// currentCount watches were reserved in this reservationPeriod, and previousCount in the one before.
	currentCount, previousCount, dormantCount int32
	// dormantPeriod is the pausedWatchTable.period in which dormantCount last grew.
	dormantPeriod uint32
}

func (r *pausedWatchRecord) countReserved() int32 { return r.currentCount + r.previousCount }

// measureDormantBytes returns the cost of the dormant watches that may resume.
func (s *share) measureDormantBytes() int { return s.dormantBytes - s.replacedBytes }

func newPausedWatchTable(loop event.Loop, memory *memoryLedger) *pausedWatchTable {
	t := &pausedWatchTable{memory: memory, seed: maphash.MakeSeed()}
	t.timer = loop.NewTimer(t.endPeriod)
	return t
}

func (t *pausedWatchTable) buildKey(holder *share, target kv.WatchTarget) pausedWatchKey {
	return pausedWatchKey{holder, maphash.Comparable(t.seed, target), measureWatch(target)}
}

func (t *pausedWatchTable) storeRecord(key pausedWatchKey, record pausedWatchRecord) {
	if record.countReserved()+record.dormantCount == 0 {
		delete(t.records, key)
	} else {
		t.records[key] = record
	}
	t.memory.pausedRecordBytes = len(t.records) * pausedRecordBytes
}

// addReserved changes count, a field of key's record, by addedCount, which may be negative.
func (t *pausedWatchTable) addReserved(key pausedWatchKey, count *int32, addedCount int32) {
	*count += addedCount
	t.memory.watchBytes += int(addedCount) * key.cost
	key.holder.reservedBytes += int(addedCount) * key.cost
}

// addDormant changes the dormantCount of key's record by addedCount, which may be negative.
func (t *pausedWatchTable) addDormant(key pausedWatchKey, record *pausedWatchRecord, addedCount int32) {
	record.dormantCount += addedCount
	key.holder.dormantBytes += int(addedCount) * key.cost
	key.holder.replacedBytes = min(key.holder.replacedBytes, key.holder.dormantBytes)
	if addedCount > 0 {
		record.dormantPeriod = t.period
	}
}

func (t *pausedWatchTable) getState(key pausedWatchKey) watchState {
	switch record := t.records[key]; {
	case record.countReserved() > 0:
		return watchReserved
	case record.dormantCount > 0 && key.holder.measureDormantBytes() >= key.cost:
		return watchDormant
	default:
		return watchNew
	}
}

// addWatch follows the end of a request. state is watchReserved or watchDormant.
func (t *pausedWatchTable) addWatch(key pausedWatchKey, state watchState) {
	if t.records == nil {
		t.records = map[pausedWatchKey]pausedWatchRecord{}
		t.timer.Reset(reservationPeriod)
	}
	record := t.records[key]
	if state == watchReserved {
		t.addReserved(key, &record.currentCount, 1)
	} else {
		t.addDormant(key, &record, 1)
	}
	t.storeRecord(key, record)
}

// removeWatch follows the admission of a request. It takes the most recent watch, so that those which have ended expire.
func (t *pausedWatchTable) removeWatch(key pausedWatchKey) {
	record := t.records[key]
	switch {
	case record.currentCount > 0:
		t.addReserved(key, &record.currentCount, -1)
	case record.previousCount > 0:
		t.addReserved(key, &record.previousCount, -1)
	case record.dormantCount > 0:
		t.addDormant(key, &record, -1)
	}
	t.storeRecord(key, record)
}

// dropDormant deletes the dormant watches of key's record. They are presumed to be the replaced ones.
func (t *pausedWatchTable) dropDormant(key pausedWatchKey, record *pausedWatchRecord) {
	key.holder.replacedBytes = max(key.holder.replacedBytes-int(record.dormantCount)*key.cost, 0)
	t.addDormant(key, record, -record.dormantCount)
}

// endPeriod makes the previous period's watches dormant, and drops the expired ones.
func (t *pausedWatchTable) endPeriod() {
	t.period++
	excessHolder := t.selectExcessHolder()
	for key, record := range t.records {
		if t.period-record.dormantPeriod > maxDormantPeriodCount || key.holder == excessHolder {
			t.dropDormant(key, &record)
		} else if record.countReserved() == 0 {
			continue
		}
		t.addDormant(key, &record, record.previousCount)
		t.addReserved(key, &record.previousCount, -record.previousCount)
		record.previousCount, record.currentCount = record.currentCount, 0
		t.storeRecord(key, record)
	}
	if len(t.records) == 0 {
		t.records = nil // A map does not shrink.
	} else {
		t.timer.Reset(reservationPeriod)
	}
}

// selectExcessHolder returns nil while the records are within their bound, and otherwise the holder with the most
// dormant watches. Replaced ones count twice, since they have probably ended.
func (t *pausedWatchTable) selectExcessHolder() (largest *share) {
	if t.memory.pausedRecordBytes <= t.memory.getWatchLimit()/pausedBudgetDivisor {
		return nil
	}
	maxBytes := 0
	for key := range t.records {
		if byteCount := key.holder.dormantBytes + key.holder.replacedBytes; byteCount > maxBytes {
			largest, maxBytes = key.holder, byteCount
		}
	}
	return largest
}
