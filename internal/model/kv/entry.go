package kv

// MaxInlineBytes is the size of the largest value that is stored in a leaf and
// sent in a read reply. A larger value is stored as content-addressed chunks.
const MaxInlineBytes = 2 << 10

// Entry is a key as a client read it.
type Entry struct {
	Key   string
	Value []byte
	// Found is false for an absent key. An empty value is found.
	Found bool
	// IsPrefix marks a name ending in "/" that stands for deeper keys in a one-level listing.
	IsPrefix bool
	// ModifiedVersion is the version of the key's last write.
	ModifiedVersion uint64
	// Snapshot names the snapshot that the entry was read from.
	Snapshot Token `json:",omitzero"`
}

// Item is a key's state as trees, caches and replies hold it. The zero Item is an absent key.
type Item struct {
	// Version is the version of the key's last write.
	Version uint64
	// Size is the size of the value in bytes.
	Size uint32
	// Data is the value, or the hash of its manifest if the item is chunked.
	Data []byte
}

// Exists reports whether the key is present.
func (i Item) Exists() bool { return i.Version != 0 }

// IsChunked reports whether Data is a manifest hash rather than the value.
func (i Item) IsChunked() bool { return i.Size > MaxInlineBytes }
