package base

import "holloway.example/rootcast/internal/model/kv"

// Memory is the memory of the member's process. Its methods are safe from any goroutine.
type Memory interface {
	// GetLimit returns the member's own limit.
	GetLimit() kv.MemoryLimit
	// AddExport registers a reader that retains a snapshot. If memory runs short before remove,
	// abort is called on any goroutine. It must release the snapshot before it returns, and the allocation of
	// nodes waits meanwhile. It may wait for the disk, but not for a loop, a worker or a peer.
	AddExport(abort func()) (remove func())
	// AddRequiredExport is AddExport for a reader that must complete. A shortage instead calls advance, under
	// the same rules, which reads byteCount further, and reports whether it has then released the snapshot.
	AddRequiredExport(advance func(byteCount int) (isReleased bool)) (remove func())
	// CheckImport returns an error if the records that were imported so far leave too little memory to serve them.
	CheckImport() error
}

// UnlimitedMemory is the default of Config.Memory.
type UnlimitedMemory struct{}

// GetLimit implements Memory.
func (UnlimitedMemory) GetLimit() kv.MemoryLimit { return kv.MemoryLimit{} }

// AddExport implements Memory.
func (UnlimitedMemory) AddExport(func()) (remove func()) { return func() {} }

// AddRequiredExport implements Memory.
func (UnlimitedMemory) AddRequiredExport(func(int) bool) (remove func()) { return func() {} }

// CheckImport implements Memory.
func (UnlimitedMemory) CheckImport() error { return nil }
