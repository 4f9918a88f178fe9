package checker

import "holloway.example/rootcast/internal/model/kv"

// Cursor is the position of one consumer of Follow or FollowSequence, and needs a session of its own. Each entry is one
// KindWatch operation, whose response is the whole value so far, or else the first key after the previous one.
type Cursor struct {
	// Target is the appended key, or the prefix of the sequence.
	Target kv.WatchTarget
	// Snapshot is that of the last entry, or zero.
	Snapshot kv.Token
	Value    []byte
	LastKey  string
}

// NewQueueCursor returns a cursor of the sequential keys that the workload puts and moves away.
func (w *Workload) NewQueueCursor() *Cursor {
	return &Cursor{Target: kv.WatchTarget{Key: w.formatQueue(), IsPrefix: true}}
}

// NewLogCursor returns a cursor of a value to which the workload appends, and which it deletes at times.
func (w *Workload) NewLogCursor() *Cursor {
	return &Cursor{Target: kv.WatchTarget{Key: w.formatLogKey(0)}}
}

// BuildRequest returns the request for the next entry.
func (c *Cursor) BuildRequest() Request {
	request := (&Mirror{Target: c.Target, Snapshot: c.Snapshot}).BuildRequest()
	if c.Target.IsPrefix {
		request.Range = Range{Start: c.LastKey + "\x00", Limit: 1}
	}
	return request
}

// ApplyEntry returns the response to BuildRequest.
func (c *Cursor) ApplyEntry(entry kv.Entry) Response {
	c.Snapshot, c.LastKey = entry.Snapshot, entry.Key
	if !c.Target.IsPrefix {
		c.Value = append(c.Value, entry.Value...)
		entry.Value = c.Value
	}
	return NewReadResponse([]kv.Entry{entry})
}
