package txn

import (
	"strings"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/kv"
)

// This file has rules of the levels below replicated.OldestServingLevel. They only replay old logs, and must never change.

// validateOldTxn returns the error of a release below replicated.LevelIsolation, which takes ReportsSize for a part of the kind.
func validateOldTxn(txn *kv.Txn) error {
	if err := txn.ValidateUpTo(kv.KnownKinds{NewestCondition: kv.ConditionAbsent, NewestOperation: kv.OperationRevokeLease}); err != nil {
		return err
	}
	for index := range txn.Operations {
		if operation := &txn.Operations[index]; operation.ReportsSize {
			return kv.Errorf(kv.CodeInvalidArgument, "unknown operation kind %d", operation.Kind|kv.ReportsSizeFlag)
		}
	}
	return nil
}

// The seeds keep the untagged hash of a key apart from that of a directory with the same name.
const keySeed, directorySeed = 0, 1

func (t *deletionTable) mayHaveDeletedUntagged(key string, afterVersion uint64) bool {
	newestVersion := max(t.horizon, t.newestVersions[xxh3.HashStringSeed(key, keySeed)])
	for end := range len(key) + 1 {
		if end == 0 || key[end-1] == '/' {
			newestVersion = max(newestVersion, t.newestVersions[xxh3.HashStringSeed(key[:end], directorySeed)])
		}
	}
	return newestVersion > afterVersion
}

// discardRecords moves the horizon past all records.
func (t *deletionTable) discardRecords() {
	if count := len(t.records); count > 0 {
		*t = deletionTable{deletionLog: deletionLog{horizon: t.records[count-1].version}}
	}
}

// recordUntaggedDeletion counts a raw prefix as its directory.
func (t *deletionTable) recordUntaggedDeletion(name string, isPrefix bool, version uint64) {
	seed := uint64(keySeed)
	if isPrefix {
		name, seed = name[:strings.LastIndexByte(name, '/')+1], directorySeed
	}
	t.addRecord(deletion{xxh3.HashStringSeed(name, seed), version})
}
