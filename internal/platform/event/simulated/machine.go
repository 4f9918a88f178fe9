package simulated

import (
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

const (
	packetBytes = 16 << 10
	// maxLinkQueueBytes is what one connection may have in the queues of both machines, as under TCP's congestion control.
	maxLinkQueueBytes = 256 << 10
	// A lost packet is sent again after retransmitRoundTrips, and one in timeoutRatio only after retransmitTimeout.
	retransmitRoundTrips = 3
	timeoutRatio         = 50
	retransmitTimeout    = 200 * time.Millisecond
	maxWriteInterval     = 12 * time.Millisecond
)

// Machine holds the finite resources of the process with its name. A process without one has no limits, and
// neither has a connection to such a process. The exported fields may change at any time.
type Machine struct {
	// All output shares one first-in, first-out link of BytesPerSecond. PacketTime is added for each packet, in each direction.
	BytesPerSecond float64
	PacketTime     time.Duration
	// ReceiveBytesPerSecond limits all input, unless it is zero.
	ReceiveBytesPerSecond float64
	// LeastRoundTrip is the unit of event.Endpoint.WriteIntervalRoundTrips.
	LeastRoundTrip time.Duration
	// SendDelay and LossRate apply to each packet that the machine sends.
	SendDelay time.Duration
	LossRate  float64

	// Each loop has a core, on which a batch takes BatchTime, plus FrameTime and KibibyteTime for its input and output.
	BatchTime, FrameTime, KibibyteTime time.Duration
	// Unless RunPeriod is zero, the process runs only during the first RunTime of each RunPeriod.
	RunTime, RunPeriod time.Duration
	// StallEndTime is when the host next runs the process.
	StallEndTime time.Duration

	// SentBytes and SentPacketCount are totals.
	SentBytes, SentPacketCount int

	packetEndTime, sendEndTime, receiveEndTime time.Duration
}

// measureStall returns the time until the process may run. m may be nil.
func (m *Machine) measureStall(now time.Duration) time.Duration {
	if m == nil {
		return 0
	}
	startTime := max(now, m.StallEndTime)
	if m.RunPeriod != 0 && startTime%m.RunPeriod >= m.RunTime {
		startTime += m.RunPeriod - startTime%m.RunPeriod
	}
	return startTime - now
}

// AddWorkTime lengthens the worker's function that is running, if one is. That delays what it posts from then on.
func (w *World) AddWorkTime(duration time.Duration) {
	if w.isInWorker {
		w.workTime += duration
	}
}

// chargeFrame adds the CPU time of one frame to the running batch. A real loop handles at most 1 MiB of a frame at once.
func (l *Loop) chargeFrame(size int) {
	if m := l.process.machine; m != nil {
		l.busyEndTime = max(l.busyEndTime, l.process.world.now) + m.FrameTime + m.KibibyteTime*time.Duration(min(size, 1<<20))/1024
	}
}

// socket is the output of a connection between two machines.
type socket struct {
	local, remote *Machine
	unwritten     []transmission
	// linkQueueBytes is in the queues of the machines' links.
	linkQueueBytes int

	writeInterval, writeIntervalLimit time.Duration
	nextWriteTime                     time.Duration
	isWriteScheduled                  bool
}

type transmission struct {
	remainingBytes int
	arrive         func()
}

// scheduleWrite writes the output once the running batch has ended, and the write interval has passed.
func (c *conn) scheduleWrite() {
	s, w := c.socket, c.world
	if s.isWriteScheduled {
		return
	}
	s.isWriteScheduled = true
	var write func()
	hasWaitedForBatch := false
	write = func() {
		if c.loop != nil && !hasWaitedForBatch {
			hasWaitedForBatch = true
			w.Schedule(c.loop.busyEndTime-w.now, write)
			return
		}
		interval := s.writeInterval
		if s.writeIntervalLimit > 0 {
			interval = min(interval, s.writeIntervalLimit)
		}
		s.isWriteScheduled, s.nextWriteTime = false, w.now+interval
		c.writePackets()
	}
	w.Schedule(s.nextWriteTime-w.now, write)
}

func (c *conn) writePackets() {
	s, w := c.socket, c.world
	for len(s.unwritten) > 0 && s.linkQueueBytes < maxLinkQueueBytes {
		size, count, missingBytes := 0, 0, 0
		for ; count < len(s.unwritten); count++ {
			takenBytes := min(s.unwritten[count].remainingBytes, packetBytes-size)
			size += takenBytes
			s.unwritten[count].remainingBytes -= takenBytes
			if missingBytes = s.unwritten[count].remainingBytes; missingBytes > 0 {
				break
			}
		}
		completed := s.unwritten[:count]
		s.unwritten = s.unwritten[count:]
		s.linkQueueBytes += size
		m := s.local
		m.SentBytes, m.SentPacketCount = m.SentBytes+size, m.SentPacketCount+1
		m.packetEndTime = max(m.packetEndTime, w.now) + m.PacketTime
		m.sendEndTime = max(m.sendEndTime, m.packetEndTime) + time.Duration(float64(size)/m.BytesPerSecond*float64(time.Second))
		w.Schedule(m.sendEndTime-w.now, func() {
			c.queuedBytes -= size
			c.propagate(0, c.drawPacketDelay(), func() { c.receivePacket(size, missingBytes, completed) })
			if backlog := s.remote.receiveEndTime - w.now; backlog > 0 && size == packetBytes {
				w.Schedule(backlog, func() { c.releaseLinkQueue(size) })
			} else {
				c.releaseLinkQueue(size)
			}
		})
	}
}

func (c *conn) releaseLinkQueue(size int) {
	wasFull := c.socket.linkQueueBytes >= maxLinkQueueBytes
	c.socket.linkQueueBytes -= size
	if wasFull {
		c.writePackets()
	}
}

func (c *conn) drawPacketDelay() time.Duration {
	m, w := c.socket.local, c.world
	switch {
	case m.LossRate == 0 || w.Random.Float64() >= m.LossRate:
		return m.SendDelay
	case w.Random.IntN(timeoutRatio) == 0:
		return m.SendDelay + retransmitTimeout
	default:
		return m.SendDelay + 2*retransmitRoundTrips*w.NetworkLatency(c.localName, c.remoteName)
	}
}

func (c *conn) receivePacket(size, missingBytes int, completed []transmission) {
	m, w := c.socket.remote, c.world
	m.receiveEndTime = max(m.receiveEndTime, w.now) + m.PacketTime
	if m.ReceiveBytesPerSecond != 0 {
		m.receiveEndTime += time.Duration(float64(size) / m.ReceiveBytesPerSecond * float64(time.Second))
	}
	w.Schedule(m.receiveEndTime-w.now, func() {
		if handler, isObserver := c.remote.handler.(event.PartialFrameHandler); isObserver && len(completed) == 0 {
			c.remote.loop.Post(func() {
				if !c.remote.isClosed {
					handler.HandlePartialFrame(size, missingBytes)
				}
			})
		}
		for _, received := range completed {
			received.arrive()
		}
		clear(completed)
	})
}

// IsLosingPackets implements event.Loop.
func (l *Loop) IsLosingPackets() bool {
	return l.process.machine != nil && l.process.machine.LossRate >= event.MaxLossRate
}

// StallOutput keeps the machine's link idle for duration after the queued packets, as a retransmission timeout does.
func (m *Machine) StallOutput(duration, now time.Duration) {
	m.sendEndTime = max(m.sendEndTime, now) + duration
}
