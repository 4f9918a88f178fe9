package fetch

import "time"

const (
	contendedSlotCount = 1024
	// contendedLifetime is how often the table is cleared. Each clearing costs every contended key one repeated fetch.
	contendedLifetime = 2 * time.Second
)

// contendedKeys is a lossy set of the fingerprints of keys that are written faster than a fetch returns.
//
// A read that relies on two fetches needs the first one's keys to stay unchanged until the second returns,
// and otherwise fetches all its keys again. So it does not share the fetch of such a key. See journal/read-path.md.
type contendedKeys struct {
	slots     [contendedSlotCount]uint32
	clearedAt time.Duration
}

func (c *contendedKeys) add(keyFingerprint uint32) {
	c.slots[keyFingerprint%contendedSlotCount] = keyFingerprint
}

func (c *contendedKeys) contains(keyFingerprint uint32) bool {
	return c.slots[keyFingerprint%contendedSlotCount] == keyFingerprint
}

func (c *contendedKeys) expire(now time.Duration) {
	if now-c.clearedAt >= contendedLifetime {
		*c = contendedKeys{clearedAt: now}
	}
}
