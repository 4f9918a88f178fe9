package history

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statetest"
	"holloway.example/rootcast/internal/state/txn"
)

var buildPut, buildAdd, buildPrefixDeletion = statetest.BuildPut, statetest.BuildAdd, statetest.BuildPrefixDeletion

// driver builds updates as the state machine does.
type driver struct {
	editor    *tree.Editor
	published tree.Tree
	version   uint64
}

func newDriver() *driver {
	empty := tree.New(1)
	return &driver{editor: empty.Edit(), published: empty}
}

// applyCommits applies each list of operations at a version of its own, and publishes the last.
func (d *driver) applyCommits(commits ...[]kv.Operation) *Update {
	update := &Update{Store: 1, PreviousVersion: d.version}
	for _, operations := range commits {
		d.version++
		body := new(wire.Codec).Append(nil, &wire.CommitBody{Txn: kv.Txn{Operations: operations}})
		update.Commits.Add(d.version, body, nil)
		update.EntryBytes += uint64(len(body))
		var set txn.WriteSet
		set.ReplayOperations(d.editor, operations, d.version)
		for _, write := range set.Writes {
			if write.Kind == txn.WriteDeletePrefix {
				update.Prefixes = append(update.Prefixes, write.Key)
			} else {
				update.Keys = append(update.Keys, write.Key)
			}
		}
	}
	d.editor.Seal(func(built tree.Tree, replaced tree.Replacement) { d.published, update.Replaced = built, replaced })()
	update.Version, update.Tree = d.version, d.published
	return update
}

func (d *driver) applyOperations(operations ...kv.Operation) *Update {
	return d.applyCommits(operations)
}
