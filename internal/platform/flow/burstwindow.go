package flow

import "math"

// targetWaitedBytes keeps the leader's AdmissionQueue long enough to sort, and to cover the stalls of brokers.
const targetWaitedBytes = 3 << 20

// BurstWindow bounds the bytes of merged commits that a broker has in flight to the leader. Its limit grows while requests wait
// here and the leader reports an Admission.WaitedBytes below targetWaitedBytes, and otherwise shrinks, down to one request.
// A reply makes room for at most twice its bytes, so the brokers together send at most twice what the leader admits.
//
// Invariant: outside resumeRequests, Queue is empty unless the window is full.
type BurstWindow struct {
	Queue MergedQueue[func()]
	// MinLimitBytes is also the limit of an idle window.
	MinLimitBytes int

	// extraBytes is the part of the limit above MinLimitBytes.
	extraBytes, inFlightBytes int
	isResuming, isPaused      bool
}

// IsFull reports whether a new request must wait in Queue.
func (w *BurstWindow) IsFull() bool {
	return w.inFlightBytes >= w.MinLimitBytes+w.extraBytes || w.isPaused
}

// SetPaused makes the window full, or ends that.
func (w *BurstWindow) SetPaused(isPaused bool) {
	w.isPaused = isPaused
	w.resumeRequests()
}

// StartRequest counts byteCount as in flight.
func (w *BurstWindow) StartRequest(byteCount int) { w.inFlightBytes += byteCount }

// FinishRequest ends a request, and resumes queued ones. waitedBytes is its Admission.WaitedBytes, if isAdmitted.
func (w *BurstWindow) FinishRequest(byteCount, waitedBytes int, isAdmitted bool) {
	w.inFlightBytes -= byteCount
	growth := -0.5
	if isAdmitted {
		growth = max(1-float64(waitedBytes)/targetWaitedBytes, growth)
	}
	if w.Queue.IsEmpty() {
		growth, w.extraBytes = min(growth, 0), min(w.extraBytes, 2*w.inFlightBytes)
	}
	w.extraBytes = max(w.extraBytes+int(growth*float64(byteCount)), 0)
	w.resumeRequests()
}

// resumeRequests does not recurse when a resumed request fails at once.
func (w *BurstWindow) resumeRequests() {
	if w.isResuming {
		return
	}
	w.isResuming = true
	for !w.Queue.IsEmpty() && !w.IsFull() {
		resume, _, _ := w.Queue.Pop(math.MaxInt64) // A round needs all of its commits, so none gains by its age.
		resume()
	}
	w.isResuming = false
}
