package wire

import "time"

// Request is a message that receives one reply within its timeout.
type Request interface {
	Message
	GetTimeout() time.Duration
}

// GetTimeout implements Request.
func (m *Read) GetTimeout() time.Duration { return m.Timeout }

// GetTimeout implements Request.
func (m *WaitKey) GetTimeout() time.Duration { return m.Timeout }

// GetTimeout implements Request.
func (m *List) GetTimeout() time.Duration { return m.Timeout }

// GetTimeout implements Request.
func (m *ReadValue) GetTimeout() time.Duration { return m.Timeout }

// GetTimeout implements Request.
func (m *Pin) GetTimeout() time.Duration { return m.Timeout }

// GetTimeout implements Request.
func (m *Fetch) GetTimeout() time.Duration { return m.Timeout }

// GetTimeout implements Request.
func (m *Commit) GetTimeout() time.Duration { return m.Timeout }

// GetTimeout implements Request.
func (m *ReadIndex) GetTimeout() time.Duration { return m.Timeout }

// GetTimeout implements Request.
func (m *Arrive) GetTimeout() time.Duration { return m.Timeout }

// GetTimeout implements Request.
func (m *Status) GetTimeout() time.Duration { return m.Timeout }
