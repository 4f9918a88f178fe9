package lease

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statetest"
)

func listAttachments(root *attachmentNode) (list []attachment) {
	root.visitAll(func(attached *attachment) { list = append(list, *attached) })
	return list
}

// TestAttachmentsMatchModel sweeps at random, so that stale leased keys meet every operation.
func TestAttachmentsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, model := NewTable(), map[string]attachment{}
		drawKey := func(t *rapid.T) string { return rapid.StringMatching("[abc]{1,4}").Draw(t, "key") }
		listModel := func() (list []attachment) {
			for _, key := range slices.Sorted(maps.Keys(model)) {
				list = append(list, model[key])
			}
			return list
		}
		grantLease := func(id kv.LeaseID) { table.addLease(leaseRecord{id: id, ttl: time.Hour}) }
		grantLease(1)
		grantLease(2)
		var captured *attachmentNode
		var capturedList []attachment
		t.Repeat(map[string]func(*rapid.T){
			"attach": func(t *rapid.T) {
				for range rapid.IntRange(1, 20).Draw(t, "count") {
					attached := attachment{key: drawKey(t), lease: kv.LeaseID(rapid.IntRange(0, 2).Draw(t, "lease"))}
					if attached.lease == 0 {
						attached.deadline = time.Duration(rapid.IntRange(1, 4).Draw(t, "deadline"))
					}
					table.DetachKey(attached.key)
					table.attachKey(attached)
					model[attached.key] = attached
				}
			},
			"detach prefix": func(t *rapid.T) {
				prefix := drawKey(t)
				table.DetachPrefix(prefix)
				maps.DeleteFunc(model, func(key string, _ attachment) bool { return strings.HasPrefix(key, prefix) })
			},
			"revoke": func(t *rapid.T) {
				var expected []string
				for _, attached := range listModel() {
					if attached.lease == 1 {
						expected = append(expected, attached.key)
						delete(model, attached.key)
					}
				}
				statetest.RequireEqual(t, "revoked keys", table.Revoke(1), expected)
				grantLease(1)
			},
			"sweep":   func(t *rapid.T) { table.sweepDetached(rapid.IntRange(1, 5).Draw(t, "count")) },
			"capture": func(*rapid.T) { captured, capturedList = table.CaptureState().attachmentRoot, listModel() },
			"": func(t *rapid.T) {
				expected, nextKey := attachmentSummary{minDeadline: noDeadline}, ""
				for _, attached := range listModel() {
					expected.checksum += attached.computeChecksum()
					expected.totalBytes += MeasureAttachment(attached.key)
					if attached.lease != 0 {
						expected.leasedCount++
					} else if attached.deadline < expected.minDeadline {
						expected.minDeadline, nextKey = attached.deadline, attached.key
					}
				}
				_, dueKey, _ := table.findDue(time.Minute)
				statetest.RequireEqual(t, "due key", dueKey, nextKey)
				statetest.RequireEqual(t, "summary", table.summarizeAttachments(), expected)
				statetest.RequireEqual(t, "attachments", listAttachments(table.attachments.root), listModel())
				statetest.RequireEqual(t, "captured attachments", listAttachments(captured), capturedList)
				statetest.RequireEqual(t, "sum of the key counts", table.live[1].keyCount+table.live[2].keyCount, table.leasedKeys.Len())
				if len(table.detached) == 0 {
					statetest.RequireEqual(t, "leased key count", uint64(table.leasedKeys.Len()), expected.leasedCount)
				}
			},
		})
	})
}
