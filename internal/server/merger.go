package server

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// mergedGroup is the requests that share one call to the backend.
type mergedGroup[Reply any] struct {
	callbacks []func(*Reply, error)
	// deadline is the latest of the requests' deadlines.
	deadline time.Duration
	// sinceVersion is for confirmer.sinceResumptions.
	sinceVersion uint64
	// These are for arrivals.
	arrivalSets []wire.ArrivalSet
	callerCount int
	user        uint32
}

func (g *mergedGroup[Reply]) complete(reply *Reply, err error) {
	for _, callback := range g.callbacks {
		callback(reply, err)
	}
}

// merger groups requests by key until they are forwarded. A request never joins
// a group that was already forwarded, which is what makes a merged ReadIndex linearizable.
type merger[Key comparable, Reply any] struct {
	groups   map[Key]*mergedGroup[Reply]
	keys     []Key // of groups, in order of creation
	throttle throttle
}

func (m *merger[Key, Reply]) init(loop event.Loop, interval time.Duration, forward func(Key, *mergedGroup[Reply])) {
	m.groups = map[Key]*mergedGroup[Reply]{}
	m.throttle.init(loop, interval, func() {
		keys := m.keys
		m.keys = nil
		for _, key := range keys {
			group := m.groups[key]
			delete(m.groups, key)
			forward(key, group)
		}
	})
}

func (m *merger[Key, Reply]) join(key Key, deadline time.Duration, callback func(*Reply, error)) *mergedGroup[Reply] {
	group := m.groups[key]
	if group == nil {
		group = &mergedGroup[Reply]{}
		m.groups[key] = group
		m.keys = append(m.keys, key)
		m.throttle.trigger()
	}
	group.callbacks = append(group.callbacks, callback)
	group.deadline = max(group.deadline, deadline)
	return group
}

// discard fails the groups that were not forwarded yet.
func (m *merger[Key, Reply]) discard() {
	for _, key := range m.keys {
		m.groups[key].complete(nil, kv.Errorf(kv.CodeUnavailable, "the server changed stores"))
	}
	clear(m.groups)
	m.keys = nil
}
