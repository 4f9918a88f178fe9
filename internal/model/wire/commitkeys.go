package wire

import (
	"unsafe"

	"holloway.example/rootcast/internal/model/kv"
)

// VisitKeyOffsets passes the position in body, an encoded CommitBody, of each operation's non-empty key to visitKey, in increasing order.
// If body is a merged commit, it then passes the range of each part, with its size, to visitPart.
func VisitKeyOffsets(body []byte, visitKey func(offset int), visitPart func(start, end int)) {
	locateField := func(field *byte) uintptr {
		return uintptr(unsafe.Pointer(field)) - uintptr(unsafe.Pointer(unsafe.SliceData(body)))
	}
	_, _ = visitCommit(body, func(kv.Condition) {}, func(operation kv.Operation, _ int) {
		if offset := locateField(unsafe.StringData(operation.Key)); operation.Key != "" && offset < uintptr(len(body)) {
			visitKey(int(offset))
		}
		if operation.Kind != operationMerged || len(operation.Value) == 0 {
			return
		}
		parts, start := Codec{buffer: operation.Value, isDecoding: true, isImmutable: true}, int(locateField(&operation.Value[0]))
		for valueEnd := start + len(operation.Value); start < valueEnd; {
			var part []byte
			if parts.Bytes(&part); len(part) == 0 {
				return
			}
			end := valueEnd - len(parts.buffer)
			visitPart(start, end)
			start = end
		}
	})
}
