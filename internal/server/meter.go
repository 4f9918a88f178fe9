package server

import (
	"math/rand/v2"
	"slices"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/usage"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// maxMeterCount bounds the concurrent measurements of a broker. It does not answer a further one.
	maxMeterCount = 4
	// A sampler doubles its interval after each samplesPerInterval samples, so time and memory are logarithmic in the requests.
	samplesPerInterval = 512
	// Requests from minLargeRequestBytes on have their own sampler, since a few of those can be most of the bytes.
	minLargeRequestBytes = 16 << 10
)

// meter estimates the usage of a broker's clients during the window of one wire.UsageQuery.
// A leaf's CPU caches are cold at each request, so the meter only appends samples, and summarizes them at the end. See journal/top.md.
type meter struct {
	query        *wire.UsageQuery
	small, large sampler
	samples      []sample
	// keyBytes holds the samples' keys, in order.
	keyBytes []byte
	// unanswered holds indexes in samples.
	unanswered map[requestKey]int
}

type requestKey struct {
	connection *connection
	id         uint64
}

// sample stands for weight requests.
type sample struct {
	weight, user                      uint32
	receivedBytes, sentBytes, keySize uint32
	hasKey, isCommit                  bool
}

// sampler selects requests at random gaps, which match no client's period.
type sampler struct {
	random                 rand.PCG
	skipCount, sampleCount uint32
}

// drawWeight returns the number of requests that this one stands for, or zero.
func (s *sampler) drawWeight() uint32 {
	if s.skipCount > 0 {
		s.skipCount--
		return 0
	}
	return s.startGap()
}

func (s *sampler) startGap() (weight uint32) {
	weight = 1 << (s.sampleCount / samplesPerInterval)
	if s.sampleCount++; s.sampleCount >= samplesPerInterval {
		s.skipCount = uint32(s.random.Uint64() % (2<<(s.sampleCount/samplesPerInterval) - 1))
	}
	return weight
}

// meterList holds a server's running meters. It is empty unless an administrator is measuring.
type meterList []*meter

func (l *meterList) startMeter(loop event.Loop, seed uint64, query *wire.UsageQuery, done func(usage.Report)) {
	m := &meter{query: query, unanswered: map[requestKey]int{}}
	m.small.random.Seed(seed, uint64(loop.Now()))
	m.large.random = m.small.random
	*l = append(*l, m)
	loop.NewTimer(func() {
		*l = slices.DeleteFunc(*l, func(other *meter) bool { return other == m })
		for request := range m.unanswered {
			request.connection.sampleCount--
		}
		done(m.summarizeSamples())
	}).Reset(query.Window)
}

// drawWeight is sampler.drawWeight for the users that the query selects.
func (m *meter) drawWeight(user uint32, requestBytes int) uint32 {
	if m.query.User != usage.SeveralUsers && m.query.User != user {
		return 0
	} else if requestBytes >= minLargeRequestBytes {
		return m.large.drawWeight()
	}
	return m.small.drawWeight()
}

func (m *meter) appendSample(added sample, key string) {
	key = key[:min(len(key), usage.MaxNameBytes)]
	added.keySize = uint32(len(key))
	m.samples, m.keyBytes = append(m.samples, added), append(m.keyBytes, key...)
}

func (l *meterList) countRequest(c *connection, messageType wire.Type, id uint64, body []byte, frameBytes int) {
	for _, m := range *l {
		weight := m.drawWeight(c.user, frameBytes)
		if weight == 0 {
			continue
		}
		// These have no reply, and a Withdraw has the ID of another request.
		if messageType != wire.TypeWithdraw && messageType != wire.TypeUnpin {
			unansweredCount := len(m.unanswered)
			m.unanswered[requestKey{c, id}] = len(m.samples)
			c.sampleCount += len(m.unanswered) - unansweredCount
		}
		key, hasKey := wire.PeekFirstKey(messageType, body)
		isCommit := messageType == wire.TypeCommit || messageType == wire.TypeFence
		m.appendSample(sample{weight: weight, user: c.user, receivedBytes: uint32(frameBytes), hasKey: hasKey, isCommit: isCommit}, key)
	}
}

func (l *meterList) countReply(c *connection, id uint64, frameBytes int) {
	for _, m := range *l {
		if index, isSampled := m.unanswered[requestKey{c, id}]; isSampled {
			delete(m.unanswered, requestKey{c, id})
			c.sampleCount--
			m.samples[index].sentBytes = uint32(frameBytes)
		}
	}
}

// countCachedRead takes a read of Server.ReadCached, which has no frames.
func (l *meterList) countCachedRead(user uint32, keys [][]byte, items []kv.Item) {
	for _, m := range *l {
		if added := (sample{weight: m.drawWeight(user, 0), user: user, hasKey: true}); added.weight > 0 && len(keys) > 0 {
			for index, item := range items {
				added.receivedBytes += uint32(len(keys[index]))
				added.sentBytes += uint32(len(item.Data))
			}
			m.appendSample(added, string(keys[0]))
		}
	}
}

func (m *meter) summarizeSamples() usage.Report {
	query, remainingKeys := m.query, string(m.keyBytes)
	users, prefixes := usage.Table{Order: query.Order}, usage.Table{Order: query.Order}
	for _, taken := range m.samples {
		key, weight := remainingKeys[:taken.keySize], uint64(taken.weight)
		if remainingKeys = remainingKeys[taken.keySize:]; !strings.HasPrefix(key, query.Prefix) {
			continue
		}
		counts := usage.Counts{usage.Requests: weight, usage.ReceivedBytes: weight * uint64(taken.receivedBytes), usage.SentBytes: weight * uint64(taken.sentBytes)}
		if taken.isCommit {
			counts[usage.Commits] = weight
		}
		users.Add(formatUser(taken.user), taken.user, counts)
		if taken.hasKey {
			prefixes.Add(cutPrefix(key, len(query.Prefix), int(query.Depth)), taken.user, counts)
		}
	}
	return usage.Report{Users: users.TakeSummary(), Keys: prefixes.TakeSummary(), AnsweredBrokers: []string{""}}
}

// cutPrefix returns key up to the depth-th separator from start on, or up to its last one. A key without '/' has ':', as in Redis.
func cutPrefix(key string, start, depth int) string {
	separator := byte('/')
	if strings.IndexByte(key, separator) < 0 {
		separator = ':'
	}
	for range depth {
		start += strings.IndexByte(key[start:], separator) + 1
	}
	return key[:start]
}
