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
	// A sampler takes the first rampSampleCount requests, and soon one in baseInterval, since a sample costs a leaf 4% of a request.
	// The interval doubles after each samplesPerInterval samples, so time and memory are logarithmic in the requests.
	rampSampleCount, baseInterval, samplesPerInterval = 16, 8, 512
	// Requests from minLargeRequestBytes on have their own sampler, since a few of those can be most of the bytes.
	minLargeRequestBytes = 16 << 10
)

// meter estimates the usage of a broker's clients during the window of one wire.UsageQuery.
// A leaf's CPU caches are cold at each request, so the meter only appends samples, and summarizes them at the end. See journal/top.md.
type meter struct {
	// user is query.User, in the cache line of the samplers.
	user         uint32
	small, large sampler
	query        *wire.UsageQuery
	random       rand.PCG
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

// sampler selects requests at random gaps, which match no client's period. A sample stands for itself
// and the gap after it, so the weights add up to the exact number of requests.
type sampler struct {
	skipCount, sampleCount uint32
	lastSampleIndex        int // in meter.samples
}

func (s *sampler) getMeanInterval() uint64 {
	switch {
	case s.sampleCount < rampSampleCount:
		return 1
	case s.sampleCount < 2*rampSampleCount:
		return baseInterval / 2
	default:
		return baseInterval << (s.sampleCount / samplesPerInterval)
	}
}

// meterList holds a server's running meters. It is empty unless an administrator is measuring.
type meterList []*meter

func (l *meterList) startMeter(loop event.Loop, seed uint64, query *wire.UsageQuery, done func(usage.Report)) {
	const typicalSampleCount, typicalKeyBytes = 64, 32
	m := &meter{
		user: query.User, query: query, unanswered: map[requestKey]int{},
		samples: make([]sample, 0, typicalSampleCount), keyBytes: make([]byte, 0, typicalSampleCount*typicalKeyBytes),
	}
	m.random.Seed(seed, uint64(loop.Now()))
	*l = append(*l, m)
	loop.NewTimer(func() {
		*l = slices.DeleteFunc(*l, func(other *meter) bool { return other == m })
		for request := range m.unanswered {
			request.connection.sampleCount--
		}
		done(m.summarizeSamples())
	}).Reset(query.Window)
}

// selectRequest returns nil unless the request is due as a sample, and then its sampler.
func (m *meter) selectRequest(user uint32, requestBytes int) *sampler {
	s := &m.small
	if requestBytes >= minLargeRequestBytes {
		s = &m.large
	}
	if m.user != usage.SeveralUsers && m.user != user {
		return nil
	} else if s.skipCount > 0 {
		s.skipCount--
		return nil
	}
	return s
}

func (m *meter) appendSample(s *sampler, added sample, key string) {
	s.skipCount, s.sampleCount, s.lastSampleIndex = uint32(m.random.Uint64()%(2*s.getMeanInterval()-1)), s.sampleCount+1, len(m.samples)
	key = key[:min(len(key), usage.MaxNameBytes)]
	added.weight, added.keySize = 1+s.skipCount, uint32(len(key))
	m.samples, m.keyBytes = append(m.samples, added), append(m.keyBytes, key...)
}

func (l *meterList) countRequest(c *connection, messageType wire.Type, id uint64, body []byte, frameBytes int) {
	for _, m := range *l {
		if s := m.selectRequest(c.user, frameBytes); s != nil {
			m.sampleRequest(s, c, messageType, id, body, frameBytes)
		}
	}
}

func (m *meter) sampleRequest(s *sampler, c *connection, messageType wire.Type, id uint64, body []byte, frameBytes int) {
	// These have no reply, and a Withdraw has the ID of another request.
	if messageType != wire.TypeWithdraw && messageType != wire.TypeUnpin {
		unansweredCount := len(m.unanswered)
		m.unanswered[requestKey{c, id}] = len(m.samples)
		c.sampleCount += len(m.unanswered) - unansweredCount
	}
	key, hasKey := wire.PeekFirstKey(messageType, body)
	isCommit := messageType == wire.TypeCommit || messageType == wire.TypeFence
	m.appendSample(s, sample{user: c.user, receivedBytes: uint32(frameBytes), hasKey: hasKey, isCommit: isCommit}, key)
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
	if len(keys) == 0 {
		return
	}
	for _, m := range *l {
		if s := m.selectRequest(user, 0); s != nil {
			added := sample{user: user, hasKey: true}
			for index, item := range items {
				added.receivedBytes += uint32(len(keys[index]))
				added.sentBytes += uint32(len(item.Data))
			}
			m.appendSample(s, added, string(keys[0]))
		}
	}
}

func (m *meter) summarizeSamples() usage.Report {
	for _, s := range []sampler{m.small, m.large} {
		if s.skipCount > 0 {
			m.samples[s.lastSampleIndex].weight -= s.skipCount
		}
	}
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
