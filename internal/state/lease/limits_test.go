package lease

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/statetest"
	"holloway.example/rootcast/internal/state/txn"
)

func TestRefusalsOfFullLeaseDoNotScanItAgain(t *testing.T) {
	table := NewTable()
	table.SetLimits(Limits{LeaseCount: 3, LeasedKeyBytes: 512 << 20})
	context := replicated.Context{Level: replicated.LevelAccounting, Policy: &kv.Policy{}}
	applyWrites := func(writes ...txn.Write) kv.Code {
		table.Sweep()
		err := table.CheckWrites(context, 0, writes)
		if err == nil {
			table.ApplyWrites(context, 0, writes)
		}
		return kv.CodeOf(err)
	}
	attachKeys := func(prefix string, keyCount int) kv.LeaseID {
		context.Version++
		id, puts := kv.LeaseID(context.Version), make([]txn.Write, keyCount)
		statetest.RequireEqual(t, "error of the grant", table.Grant(context, 0, id, time.Hour), nil)
		for index := range puts {
			puts[index] = txn.Write{Key: fmt.Sprintf("%s%05d", prefix, index), Lease: id}
		}
		statetest.RequireEqual(t, "puts under "+prefix, applyWrites(puts...), kv.CodeOK)
		return id
	}
	id := attachKeys("full/", kv.MaxLeaseKeys)
	attachKeys("ended/0/", kv.MaxLeaseKeys)
	attachKeys("ended/1/", 1024)
	applyWrites(txn.Write{Kind: txn.WriteDeletePrefix, Key: "full/00000"}, txn.Write{Kind: txn.WriteDeletePrefix, Key: "ended/"})
	statetest.RequireEqual(t, "put that replaces the deleted key", applyWrites(txn.Write{Key: "first", Lease: id}), kv.CodeOK)
	// A scan would remove this element, which has no attachment.
	marker := leasedKey{id, "marker"}
	table.leasedKeys.ReplaceOrInsert(marker, struct{}{})
	statetest.RequireEqual(t, "put to the full lease", applyWrites(txn.Write{Key: "second", Lease: id}), kv.CodeTooLarge)
	statetest.RequireEqual(t, "presence of detached keys", len(table.detached) > 0, true)
	statetest.RequireEqual(t, "presence of the marker", table.leasedKeys.Has(marker), true)
}
