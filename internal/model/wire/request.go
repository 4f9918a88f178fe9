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

// UserRequest is a request that a parent holds for long, or that waits in a bounded queue there. From RevisionIntegrity on, a broker
// names the restricted user against whose share it counts. The field is zero for full access, and ignored unless a broker sends it.
type UserRequest interface {
	Request
	GetUserField() *uint32
}

// OmitUser prepares request for the log, or for a parent below RevisionIntegrity.
func OmitUser(request Request) {
	if named, namesUser := request.(UserRequest); namesUser {
		*named.GetUserField() = 0
	}
}

// GetUserField implements UserRequest.
func (m *Watch) GetUserField() *uint32 { return &m.User }

// GetUserField implements UserRequest.
func (m *WaitKey) GetUserField() *uint32 { return &m.User }

// GetUserField implements UserRequest.
func (m *ArrivalSets) GetUserField() *uint32 { return &m.User }

// GetUserField implements UserRequest.
func (m *ListWaits) GetUserField() *uint32 { return &m.User }
