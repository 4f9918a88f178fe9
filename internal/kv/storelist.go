package kv

import "encoding/binary"

const (
	// MaxStoreListLength bounds a StoreList.
	MaxStoreListLength = 32
	storeIDBytes       = 8
)

// StoreList is an immutable, comparable list of store IDs, newest first. The zero value is empty.
type StoreList struct{ encoded string }

// NewStoreList returns the list of the first MaxStoreListLength of ids.
func NewStoreList(ids ...StoreID) StoreList {
	var encoded []byte
	for _, id := range ids[:min(len(ids), MaxStoreListLength)] {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(id))
	}
	return StoreList{string(encoded)}
}

// Len returns the number of IDs.
func (l StoreList) Len() int { return len(l.encoded) / storeIDBytes }

// GetID returns the ID at index.
func (l StoreList) GetID(index int) StoreID {
	return StoreID(binary.LittleEndian.Uint64([]byte(l.encoded[index*storeIDBytes:][:storeIDBytes])))
}

// ListIDs is the inverse of NewStoreList.
func (l StoreList) ListIDs() []StoreID {
	ids := make([]StoreID, l.Len())
	for index := range ids {
		ids[index] = l.GetID(index)
	}
	return ids
}

// Contains reports whether the list includes id.
func (l StoreList) Contains(id StoreID) bool {
	for index := range l.Len() {
		if l.GetID(index) == id {
			return true
		}
	}
	return false
}

// PrependID returns the list that starts with id. A full list drops its last ID.
func (l StoreList) PrependID(id StoreID) StoreList {
	return StoreList{NewStoreList(id).encoded + l.encoded[:min(l.Len(), MaxStoreListLength-1)*storeIDBytes]}
}

// SkipIDs returns the list without its first count IDs.
func (l StoreList) SkipIDs(count int) StoreList {
	return StoreList{l.encoded[min(count, l.Len())*storeIDBytes:]}
}
