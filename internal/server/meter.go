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
	// A meter doubles its sampling interval after each samplesPerInterval samples, so its cost is logarithmic in the requests.
	samplesPerInterval = 512
	// A request of minLargeRequestBytes is always counted, since a few of those can be most of the bytes.
	minLargeRequestBytes = 16 << 10
	// Past maxUnansweredSamples, the replies to further samples are not counted.
	maxUnansweredSamples = 16 * samplesPerInterval
)

// meter estimates the usage of a broker's clients during the window of one wire.UsageQuery. A sample counts for its interval.
type meter struct {
	query       *wire.UsageQuery
	users, keys usage.Table
	random      *rand.Rand
	// countdown is the number of requests until the next sample.
	countdown, sampleCount uint64
	unanswered             map[requestKey]sample
}

type requestKey struct {
	connection *connection
	id         uint64
}

type sample struct {
	weight uint64
	user   uint32
	// prefix is valid if hasKey is set.
	prefix string
	hasKey bool
}

// meterList holds a server's running meters. It is empty unless an administrator is measuring.
type meterList []*meter

func (l *meterList) startMeter(loop event.Loop, seed uint64, query *wire.UsageQuery, done func(usage.Report)) {
	m := &meter{
		query: query, users: usage.Table{Order: query.Order}, keys: usage.Table{Order: query.Order},
		random: rand.New(rand.NewPCG(seed, uint64(loop.Now()))), countdown: 1, unanswered: map[requestKey]sample{},
	}
	*l = append(*l, m)
	loop.NewTimer(func() {
		*l = slices.DeleteFunc(*l, func(other *meter) bool { return other == m })
		for request := range m.unanswered {
			request.connection.sampleCount--
		}
		done(usage.Report{Users: m.users.TakeSummary(), Keys: m.keys.TakeSummary(), AnsweredBrokers: []string{""}})
	}).Reset(query.Window)
}

func (l *meterList) countRequest(c *connection, messageType wire.Type, id uint64, body []byte, frameBytes int) {
	for _, m := range *l {
		if frameBytes >= minLargeRequestBytes {
			m.sampleRequest(c, messageType, id, body, frameBytes, 1)
		} else if m.countdown--; m.countdown == 0 {
			m.sampleRequest(c, messageType, id, body, frameBytes, m.advanceSample())
		}
	}
}

func (m *meter) sampleRequest(c *connection, messageType wire.Type, id uint64, body []byte, frameBytes int, weight uint64) {
	key, hasKey := wire.PeekFirstKey(messageType, body)
	taken, isSelected := m.selectSample(weight, c.user, key, hasKey)
	if !isSelected {
		return
	}
	counts := usage.Counts{usage.Requests: 1, usage.ReceivedBytes: uint64(frameBytes)}
	if messageType == wire.TypeCommit || messageType == wire.TypeFence {
		counts[usage.Commits] = 1
	}
	m.addCounts(taken, counts)
	request := requestKey{c, id}
	if _, isKnown := m.unanswered[request]; !isKnown && len(m.unanswered) < maxUnansweredSamples {
		taken.prefix = strings.Clone(taken.prefix)
		m.unanswered[request] = taken
		c.sampleCount++
	}
}

func (l *meterList) countReply(c *connection, id uint64, frameBytes int) {
	for _, m := range *l {
		if taken, isSampled := m.unanswered[requestKey{c, id}]; isSampled {
			delete(m.unanswered, requestKey{c, id})
			c.sampleCount--
			m.addCounts(taken, usage.Counts{usage.SentBytes: uint64(frameBytes)})
		}
	}
}

// countCachedRead takes a read of Server.ReadCached, which has no frames.
func (l *meterList) countCachedRead(user uint32, keys [][]byte, items []kv.Item) {
	if len(keys) == 0 {
		return
	}
	for _, m := range *l {
		if m.countdown--; m.countdown > 0 {
			continue
		}
		if taken, isSelected := m.selectSample(m.advanceSample(), user, string(keys[0]), true); isSelected {
			counts := usage.Counts{usage.Requests: 1}
			for index, item := range items {
				counts[usage.ReceivedBytes] += uint64(len(keys[index]))
				counts[usage.SentBytes] += uint64(len(item.Data))
			}
			m.addCounts(taken, counts)
		}
	}
}

// advanceSample returns the weight of the sample that is due. The gaps are random, so that they match no client's period.
func (m *meter) advanceSample() (weight uint64) {
	weight = 1 << (m.sampleCount / samplesPerInterval)
	m.sampleCount++
	m.countdown = 1 + m.random.Uint64N(2<<(m.sampleCount/samplesPerInterval)-1)
	return weight
}

// selectSample applies the query's filters. The sample's prefix aliases key.
func (m *meter) selectSample(weight uint64, user uint32, key string, hasKey bool) (taken sample, isSelected bool) {
	query := m.query
	if query.User != usage.SeveralUsers && query.User != user || !strings.HasPrefix(key, query.Prefix) {
		return sample{}, false
	}
	return sample{weight: weight, user: user, prefix: cutPrefix(key, len(query.Prefix), int(query.Depth)), hasKey: hasKey}, true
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

func (m *meter) addCounts(taken sample, counts usage.Counts) {
	for metric := range counts {
		counts[metric] *= taken.weight
	}
	m.users.Add(formatUser(taken.user), taken.user, counts)
	if taken.hasKey {
		m.keys.Add(taken.prefix, taken.user, counts)
	}
}
