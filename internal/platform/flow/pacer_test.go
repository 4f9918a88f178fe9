package flow_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/flow"
)

// pacedPath is a connection with a FIFO bottleneck, whose sender always has another fragment.
type pacedPath struct {
	flow.Pacer
	bytesPerSecond           float64
	roundTrip, now, freeTime time.Duration
	pongTimes                []time.Duration
}

// sendFragments returns the rate of the fragments that it sent, and the longest time that one needed to pass the bottleneck.
func (p *pacedPath) sendFragments(duration time.Duration) (bytesPerSecond float64, maxQueueTime time.Duration) {
	for endTime := p.now + duration; p.now < endTime; {
		for size := p.GetFragmentBytes(p.now); size > 0; size = p.GetFragmentBytes(p.now) {
			p.RecordFrame(size)
			p.RecordPing(size, p.now)
			p.freeTime = max(p.freeTime, p.now) + time.Duration(float64(size)/p.bytesPerSecond*float64(time.Second))
			p.pongTimes = append(p.pongTimes, p.freeTime+p.roundTrip)
			bytesPerSecond, maxQueueTime = bytesPerSecond+float64(size)/duration.Seconds(), max(maxQueueTime, p.freeTime-p.now)
		}
		p.now, p.pongTimes = max(p.now, p.pongTimes[0]), p.pongTimes[1:]
		p.RecordPong(p.now)
	}
	return bytesPerSecond, maxQueueTime
}

func newPacedPath(bytesPerSecond float64, roundTrip time.Duration) *pacedPath {
	path := &pacedPath{bytesPerSecond: bytesPerSecond, roundTrip: roundTrip, now: roundTrip}
	path.RecordPing(0, 0)
	path.RecordPong(roundTrip)
	return path
}

func TestPacerFillsConnectionAndBoundsItsQueue(t *testing.T) {
	for _, rate := range []float64{100e3, 1e6, 10e6, 1e9} {
		for _, roundTrip := range []time.Duration{100 * time.Microsecond, 20 * time.Millisecond, 200 * time.Millisecond} {
			path := newPacedPath(rate, roundTrip)
			path.sendFragments(3 * time.Second)
			actualRate, queueTime := path.sendFragments(10 * time.Second)
			if expectedRate := min(rate, 0.9*flow.MaxWindowBytes/roundTrip.Seconds()); actualRate < 0.9*expectedRate || queueTime > 2*flow.QueueTime {
				t.Errorf("with a round trip of %s, the rate is %.0f and the queue takes %s, expected %.0f and at most %s",
					roundTrip, actualRate, queueTime, expectedRate, 2*flow.QueueTime)
			}
		}
	}
}

func TestPacerAdaptsToChangeOfPath(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 300 * time.Millisecond} {
		path := newPacedPath(1e9, time.Millisecond)
		path.sendFragments(time.Second)
		path.bytesPerSecond, path.roundTrip = 1e6, roundTrip
		path.sendFragments(time.Minute)
		if rate, queueTime := path.sendFragments(10 * time.Second); rate < 0.9e6 || queueTime > roundTrip+2*flow.QueueTime {
			t.Errorf("with a new round trip of %s, the rate is %.0f of 1e6 and the queue takes %s", roundTrip, rate, queueTime)
		}
	}
}

func TestIdlePacerRestartsLowAndRecoversInOneRoundTrip(t *testing.T) {
	path := newPacedPath(1e9, 100*time.Microsecond)
	path.sendFragments(time.Second)
	for _, pongTime := range path.pongTimes {
		path.RecordPong(pongTime)
	}
	path.now, path.pongTimes = time.Minute, nil
	if size := path.GetFragmentBytes(path.now); size != flow.InitialFragmentBytes {
		t.Errorf("the first fragment has %d bytes, expected %d", size, flow.InitialFragmentBytes)
	}
	path.sendFragments(time.Nanosecond)
	if size := path.GetFragmentBytes(path.now); size < flow.MaxWindowBytes*49/100 {
		t.Errorf("the fragment after the first pong has %d bytes, expected about %d", size, flow.MaxWindowBytes/2)
	}
}
