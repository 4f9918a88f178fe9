package server

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/usage"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/transport"
)

func TestCutPrefix(t *testing.T) {
	for _, test := range []struct {
		key          string
		start, depth int
		expected     string
	}{
		{"job/42/0/key", 0, 2, "job/42/"},
		{"job/42/0/key", 5, 2, "job/42/0/"},
		{"job/42/0/key", 4, 0, "job/"},
		{"address/10.0.0.1:80", 0, 2, "address/"},
		{"user:7:name:first", 0, 2, "user:7:"},
		{"counter", 0, 2, ""},
	} {
		if actual := cutPrefix(test.key, test.start, test.depth); actual != test.expected {
			t.Errorf("%+v: the prefix is %q", test, actual)
		}
	}
}

// startMeter replaces the running meters. The new one never ends.
func (h *testHost) startMeter(seed uint64) *meter {
	meters := &h.server.sender.meters
	*meters = nil
	meters.startMeter(h, seed, &wire.UsageQuery{Window: time.Second, Depth: 2, User: usage.SeveralUsers}, nil)
	return (*meters)[0]
}

func encodeRead(key string) []byte {
	return encodeFrame(&wire.Read{Timeout: time.Second, Keys: [][]byte{[]byte(key)}})
}

// A fixed sampling interval would see only one key of this periodic load.
func TestMeterEstimatesPeriodicLoadFromFewSamples(t *testing.T) {
	const requestCount, maxRelativeError = 200_000, 0.15
	h := newTestHost(func() time.Duration { return 0 }, Options{})
	h.isCached = true
	client, child, m := h.connectPeer(event.Peer{Role: event.RoleLocal}), h.connectPeer(childPeer), h.startMeter(1)
	frames := [][]byte{encodeRead("a/1/key"), encodeRead("a/1/key"), encodeRead("a/1/key"), encodeRead("b/2/key")}
	for index := range requestCount {
		h.deliverFrame(client, frames[index%len(frames)])
		h.deliverFrame(child, readFrame)
	}
	summary, actual := m.summarizeSamples().Keys, h.server.usage.copyTotals()["0"]
	if len(summary.Rows) != 2 || summary.Total[usage.Requests] != requestCount || len(m.samples) > requestCount/40 || len(m.unanswered) > 0 {
		t.Fatalf("%d samples gave %+v, and %d are unanswered", len(m.samples), summary, len(m.unanswered))
	}
	for name, pair := range map[string][2]uint64{
		"a/1/":           {summary.Rows[0].Counts[usage.Requests], requestCount * 3 / 4},
		"b/2/":           {summary.Rows[1].Counts[usage.Requests], requestCount / 4},
		"received bytes": {summary.Total[usage.ReceivedBytes], actual.ReceivedBytes},
		"sent bytes":     {summary.Total[usage.SentBytes], actual.SentBytes},
	} {
		if math.Abs(float64(pair[0])/float64(pair[1])-1) > maxRelativeError {
			t.Errorf("the estimate of %s is %d, expected about %d", name, pair[0], pair[1])
		}
	}
}

// BenchmarkMeter times a cached read while a meter runs for each requestsPerWindow requests, which have distinct prefixes.
func BenchmarkMeter(b *testing.B) {
	frames := make([][]byte, 1<<13)
	for index := range frames {
		frames[index] = encodeRead(fmt.Sprintf("job/%d/key", rand.Uint32()))
	}
	for _, requestsPerWindow := range []int{0, 300, 10_000, 100_000, 1_000_000} {
		b.Run(fmt.Sprint(requestsPerWindow), func(b *testing.B) {
			h := newTestHost(new(transport.Loop).Now, Options{})
			h.isCached = true
			client, m := h.connectPeer(event.Peer{Role: event.RoleLocal}), &meter{query: new(wire.UsageQuery)}
			for index, remainingCount := 0, 0; b.Loop(); index, remainingCount = index+1, remainingCount-1 {
				if remainingCount == 0 && requestsPerWindow > 0 {
					m.summarizeSamples()
					m, remainingCount = h.startMeter(uint64(index)), requestsPerWindow
				}
				h.deliverFrame(client, frames[index%len(frames)])
			}
		})
	}
}
