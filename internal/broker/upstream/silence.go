package upstream

import "time"

const (
	// maxSilenceLimit leaves a renewal time to arrive through another parent.
	maxSilenceLimit = 4 * suspectSilence
	// silenceWindow is the time without a long silence after which the limit is suspectSilence again.
	silenceWindow = 30 * time.Second
)

// silenceLimit is the silence after which a broker tries to replace its parent.
//
// Each try costs other parents a handshake, and a move sends all open fetches again. Among parents that are all short of CPU time,
// that only adds to their load. So each silence that reaches the limit, but the first, doubles it. See journal/saturated-relays.md.
type silenceLimit struct {
	// limit applies until endTime.
	limit, endTime time.Duration
}

func (s *silenceLimit) getLimit(now time.Duration) time.Duration {
	if now >= s.endTime {
		return suspectSilence
	}
	return s.limit
}

// recordSilence takes the silence of a parent that has just been heard, or is being replaced.
func (s *silenceLimit) recordSilence(silence, now time.Duration) {
	switch {
	case silence < suspectSilence:
		return
	case now >= s.endTime:
		s.limit = suspectSilence
	case silence >= s.limit:
		s.limit = min(2*s.limit, maxSilenceLimit)
	}
	s.endTime = now + silenceWindow
}
