// Package flow decides what is sent when, and to whom: congestion and send windows, fair queues, hedges, and the choice of
// parents and of the leader. It performs no I/O and reads no clock. docs/architecture.md describes the model.
package flow

import "time"

const (
	// schedulingNoise is a difference in latency that says nothing about a machine.
	schedulingNoise = 2 * time.Millisecond
	// A Median moves by 1/medianSteps of its value for each sample, and takes one sample in each sampleInterval.
	medianSteps    = 32
	sampleInterval = 10 * time.Millisecond
)

// AddMargin returns the highest latency that is not clearly worse than reference. It is the one definition of "slow".
func AddMargin(reference time.Duration) time.Duration { return reference*3/2 + schedulingNoise }

// Median estimates the median of recent latencies. Outliers and short stalls hardly move it. The zero value has no sample.
type Median struct {
	value, nextSampleTime time.Duration
}

// Observe adds a sample.
func (m *Median) Observe(latency, now time.Duration) {
	if now < m.nextSampleTime {
		return
	}
	m.nextSampleTime = now + sampleInterval
	if m.value == 0 {
		m.value = latency
	}
	step := m.value/medianSteps + 1
	m.value += min(max(latency-m.value, -step), step)
}
