package kv

import "bytes"

// The value of a lock's key is LockMarker and then random characters, by which a contender finds a key whose name it has not learned.
// Only that contender deletes the key. So a duplicate under another name would hold its lock forever, and copies, moves and exports omit it.
const (
	LockMarker     = "rootcast-lock:v1"
	LockValueBytes = 32
)

// IsLockValue reports whether value is that of a lock's key.
func IsLockValue(value []byte) bool {
	return len(value) == LockValueBytes && bytes.HasPrefix(value, []byte(LockMarker))
}
