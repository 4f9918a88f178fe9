package wire

import (
	"unsafe"

	"holloway.example/rootcast/internal/model/kv"
)

// VisitKeyOffsets passes the position in body, an encoded CommitBody, of each operation's non-empty key to visitKey, in increasing order.
// For a merged commit it continues with each part, whose own position goes to visitPart first.
func VisitKeyOffsets(body []byte, visitKey, visitPart func(offset int)) {
	visitOffset := func(field *byte, visit func(int)) {
		if offset := uintptr(unsafe.Pointer(field)) - uintptr(unsafe.Pointer(unsafe.SliceData(body))); offset < uintptr(len(body)) {
			visit(int(offset))
		}
	}
	visitOperationKey := func(operation kv.Operation, _ int) {
		if operation.Key != "" {
			visitOffset(unsafe.StringData(operation.Key), visitKey)
		}
	}
	_, _ = visitCommit(body, func(kv.Condition) {}, func(operation kv.Operation, count int) {
		if visitOperationKey(operation, count); operation.Kind != operationMerged {
			return
		}
		parts := Codec{buffer: operation.Value, isDecoding: true, isImmutable: true}
		for len(parts.buffer) > 0 {
			var part []byte
			if parts.Bytes(&part); len(part) == 0 {
				return
			}
			visitOffset(&part[0], visitPart)
			_, _ = visitCommit(part, func(kv.Condition) {}, visitOperationKey)
		}
	})
}
