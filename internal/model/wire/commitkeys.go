package wire

import (
	"unsafe"

	"holloway.example/rootcast/internal/model/kv"
)

// VisitKeyOffsets passes the position in body, an encoded CommitBody, of each operation's non-empty key to visit, in increasing order.
func VisitKeyOffsets(body []byte, visit func(offset int)) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(body)))
	_, _ = visitCommit(body, func(kv.Condition) {}, func(operation kv.Operation, _ int) {
		if offset := uintptr(unsafe.Pointer(unsafe.StringData(operation.Key))) - start; operation.Key != "" && offset < uintptr(len(body)) {
			visit(int(offset))
		}
	})
}
