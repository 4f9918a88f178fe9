package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"sync"
	"time"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

// lastEventID marks the event that follows all others.
const lastEventID = math.MaxUint64

// eventLog is a log, and the record of the appends to it.
type eventLog struct {
	run          *schedulerRun
	prefix       string
	startVersion uint64

	mutex sync.Mutex
	// appends is indexed by the event's ID.
	appends []eventAppend
}

type eventAppend struct {
	scheduled time.Time
	// version is 0 unless the append was acknowledged.
	version   uint64
	isRefused bool
}

// measureEvents appends events at the commit rate. One follower reads them at once. Another stalls after the first until the last is written.
func (s *schedulerRun) measureEvents(ctx context.Context, description report.Phase) error {
	g := s.generator
	startVersion, err := g.waitForGenerators(ctx, "events")
	if err != nil {
		return err
	}
	log := &eventLog{run: s, prefix: s.prefix + "events/", startVersion: startVersion}
	following, cancel := context.WithCancel(ctx)
	var followers sync.WaitGroup
	defer followers.Wait()
	defer cancel()
	lastWritten := make(chan struct{})
	var liveIDs, stalledIDs []uint64
	var liveErr, stalledErr error
	followers.Go(func() { liveIDs, liveErr = log.followEvents(following, s.clients[0], log.recordDelivery) })
	followers.Go(func() {
		stalledIDs, stalledErr = log.followEvents(following, s.clients[1], func(uint64) {
			select {
			case <-lastWritten:
			case <-following.Done():
			}
		})
	})
	if err := s.measureOpenLoop(ctx, description, g.config.OfferedCommitRate, log.appendEvent); err != nil {
		return err
	}
	defer time.AfterFunc(competitionTimeoutFactor*g.config.timeout, cancel).Stop()
	if _, err := s.clients[0].AppendEvent(following, log.prefix, log.buildEvent(lastEventID)); err != nil {
		return fmt.Errorf("append the last event: %w", err)
	}
	close(lastWritten)
	followers.Wait()
	log.checkFollower("live follower", liveIDs, liveErr)
	log.checkFollower("stalled follower", stalledIDs, stalledErr)
	if liveErr != nil {
		log.recordUndelivered(liveIDs)
	}
	return nil
}

// buildEvent returns the ID, and then incompressible bytes that depend on it.
func (l *eventLog) buildEvent(id uint64) []byte {
	event := binary.LittleEndian.AppendUint64(make([]byte, 0, target.EventBytes), id)
	for word := keyspace.Mix(l.run.generator.config.Seed) + id; len(event) < target.EventBytes; {
		word = keyspace.Mix(word + 1)
		event = binary.LittleEndian.AppendUint64(event, word)
	}
	return event
}

func (l *eventLog) appendEvent(r *request) {
	l.mutex.Lock()
	id := len(l.appends)
	l.appends = append(l.appends, eventAppend{scheduled: r.scheduled})
	l.mutex.Unlock()
	version, err := l.run.drawClient(r).AppendEvent(r.ctx, l.prefix, l.buildEvent(uint64(id)))
	hasSucceeded := r.finishCall(report.MetricOperation, 1, err)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if hasSucceeded {
		l.appends[id].version = version
	} else {
		l.appends[id].isRefused = kv.IsRetryable(err)
	}
}

// followEvents calls onEvent with the ID of each event before the last, and returns those IDs.
func (l *eventLog) followEvents(ctx context.Context, follower schedulerClient, onEvent func(id uint64)) (ids []uint64, err error) {
	for event, err := range follower.FollowEvents(ctx, l.prefix, l.startVersion) {
		if err != nil {
			return ids, err
		}
		id, isValid := l.identifyEvent(event)
		switch {
		case !isValid:
			l.run.generator.recordViolation(fmt.Errorf("log %q has an event that was never appended: %.64x", l.prefix, event))
		case id == lastEventID:
			return ids, nil
		default:
			ids = append(ids, id)
			onEvent(id)
		}
	}
	return ids, fmt.Errorf("log %q ended after %d events, before its last one", l.prefix, len(ids))
}

func (l *eventLog) identifyEvent(event []byte) (id uint64, isValid bool) {
	if len(event) != target.EventBytes {
		return 0, false
	}
	id = binary.LittleEndian.Uint64(event)
	l.mutex.Lock()
	isValid = id == lastEventID || id < uint64(len(l.appends))
	l.mutex.Unlock()
	return id, isValid && bytes.Equal(event, l.buildEvent(id))
}

func (l *eventLog) recordDelivery(id uint64) {
	l.mutex.Lock()
	scheduled := l.appends[id].scheduled
	l.mutex.Unlock()
	r := l.run.generator.newRequest(context.Background(), scheduled, 0)
	defer r.release()
	r.recordLatency(report.MetricWatch, time.Since(scheduled))
}

// recordUndelivered gives an infinite latency to each event that is not among deliveredIDs.
func (l *eventLog) recordUndelivered(deliveredIDs []uint64) {
	isDelivered := make([]bool, len(l.appends))
	for _, id := range deliveredIDs {
		isDelivered[id] = true
	}
	for id, appended := range l.appends {
		if !isDelivered[id] {
			r := l.run.generator.newRequest(context.Background(), appended.scheduled, 0)
			r.finishRequest(report.MetricWatch, false)
			r.release()
		}
	}
}

// checkFollower checks the events that a follower read, after all appends have returned. followErr is why it did not reach the last one.
func (l *eventLog) checkFollower(name string, ids []uint64, followErr error) {
	g := l.run.generator
	if followErr != nil {
		g.recordFailure(g.phase.Load().previous, time.Now(), report.MetricWatch, fmt.Errorf("%s: %w", name, followErr))
	}
	l.run.reportViolation(name, l.checkOrder(ids, followErr == nil))
}

// checkOrder returns an error unless ids is the log, or a prefix of it if isComplete is false.
func (l *eventLog) checkOrder(ids []uint64, isComplete bool) error {
	isRead := make([]bool, len(l.appends))
	var lastVersion uint64
	for _, id := range ids {
		switch appended := l.appends[id]; {
		case isRead[id]:
			return fmt.Errorf("it read event %d twice", id)
		case appended.isRefused:
			return fmt.Errorf("it read event %d, whose append was refused", id)
		case appended.version != 0 && appended.version < lastVersion:
			return fmt.Errorf("it read event %d of version %d after one of version %d", id, appended.version, lastVersion)
		default:
			isRead[id], lastVersion = true, max(lastVersion, appended.version)
		}
	}
	for id, appended := range l.appends {
		if appended.version != 0 && !isRead[id] && (isComplete || appended.version < lastVersion) {
			return fmt.Errorf("it missed event %d of version %d", id, appended.version)
		}
	}
	return nil
}
