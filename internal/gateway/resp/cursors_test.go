package resp

import (
	"strings"
	"testing"

	"holloway.example/rootcast/client"
)

func requireStartKey(t *testing.T, table *cursorTable, uid uint32, id int64, expected string) {
	t.Helper()
	if key, err := table.findStartKey(uid, id); key != expected || (err != nil) != (expected == "") {
		t.Errorf("cursor %d of user %d has key %.16q, error %v; expected %.16q", id, uid, key, err, expected)
	}
}

func TestCursorsOfAllUsersAreBoundedAndCharged(t *testing.T) {
	const userCount = 8
	table, key := newCursorTable(newTestPool().memoryBudget), strings.Repeat("k", client.MaxKeyBytes)
	otherID, firstID := table.advanceCursor(userCount, 0, "other"), table.advanceCursor(0, 0, key)
	for uid := range uint32(userCount) {
		for range maxCursorCount - 1 {
			table.advanceCursor(uid, table.advanceCursor(uid, 0, key), key)
		}
		if uid == 0 {
			requireStartKey(t, table, 0, firstID, key)
			table.advanceCursor(0, 0, key)
			requireStartKey(t, table, 0, firstID, "")
		}
	}
	requireStartKey(t, table, userCount, otherID, "other")
	requireStartKey(t, table, 0, otherID, "")
	if byteCount := table.memoryBudget.GetGatewayBytes(); byteCount < len(key)*(len(table.cursors)-1) || byteCount > maxOpenCursorBytes+maxUsedCursorBytes {
		t.Errorf("%d cursors are charged as %d bytes, expected at least their keys and at most the bounds", len(table.cursors), byteCount)
	}
	for uid := range uint32(userCount + 1) {
		table.removeUserCursors(uid)
	}
	if byteCount := table.memoryBudget.GetGatewayBytes(); byteCount != 0 || len(table.cursors) != 0 || len(table.open) != 0 {
		t.Errorf("%d bytes, %d cursors and %d queues remain without users", byteCount, len(table.cursors), len(table.open))
	}
}
