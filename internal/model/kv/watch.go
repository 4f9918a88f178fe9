package kv

// WatchTarget is one key, or all keys that start with a prefix.
type WatchTarget struct {
	Key      string
	IsPrefix bool
}

// Validate checks the size of the key or prefix. The empty prefix is the whole store.
func (t WatchTarget) Validate() error {
	if t.IsPrefix {
		return CheckLimit("prefix size in bytes", len(t.Key), MaxKeyBytes)
	}
	return ValidateKey(t.Key)
}

// GetBounds returns the target's keys as the range [start, end). A nil end is unbounded.
func (t WatchTarget) GetBounds() (start, end []byte) {
	if t.IsPrefix {
		return []byte(t.Key), PrefixEnd([]byte(t.Key))
	}
	return []byte(t.Key), []byte(t.Key + "\x00")
}
