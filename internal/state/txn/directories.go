package txn

import (
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

const (
	// MaxDirectoryRecords bounds a directoryTable. Compaction keeps half as many distinct records.
	MaxDirectoryRecords = 2 * MaxDeletionCount
	// MaxDirectoryDepth bounds the records of one deletion. A deeper directory counts as its ancestor at this depth.
	MaxDirectoryDepth = 12
	// scannedKeysPerRecord visits take about as long as the addition of one record, with its share of compaction.
	scannedKeysPerRecord = 15
)

// directoryTable tells whether a key under a directory may have been deleted after a version. It is empty below replicated.LevelCapacity.
//
// It has a record with keyTag for each directory that encloses a deleted key or prefix, and one for each deleted directory.
// The raw prefixes within a directory, such as those of a log's trimming, share a marker. Below replicated.LevelIntegrity each has its own record.
// Only the newest record of a hash takes room for long, so the deletions in a busy directory do not move the horizon.
type directoryTable struct {
	deletionTable
	// rangeWorkEnd is the log time until which range operations have used their share. It is stored with the table.
	rangeWorkEnd time.Duration
}

// directoryLog is the replicated part of a directoryTable.
type directoryLog struct {
	deletionLog
	rangeWorkEnd time.Duration
}

// Code implements wire.Layout.
func (l *directoryLog) Code(c *wire.Codec) {
	l.deletionLog.Code(c)
	c.Int64((*int64)(&l.rangeWorkEnd))
}

func (t *directoryTable) importLog(codec *wire.Codec, body []byte) error {
	var decoded directoryLog
	err := codec.Parse(body, &decoded)
	t.restoreLog(&decoded.deletionLog)
	t.rangeWorkEnd = decoded.rangeWorkEnd
	return err
}

// findRecordedDirectory returns the longest directory of at most MaxDirectoryDepth components that is a prefix of name.
func findRecordedDirectory(name string) string {
	size := 0
	for range MaxDirectoryDepth {
		size += strings.IndexByte(name[size:], '/') + 1
	}
	return name[:size]
}

// formatRawPrefixMarker returns the name of the record that all raw prefixes directly within directory share. No directory has such a name.
func formatRawPrefixMarker(directory string) string { return directory + "*" }

// recordDeletion records the deletion of a key or a prefix at version. It returns the cost of the added records but one,
// which the deletion's Cost.KeyCount covers. Only records of the same version are skipped, so a restart does not change that cost.
func (t *directoryTable) recordDeletion(name string, isPrefix bool, version uint64, level replicated.Level) Cost {
	directory, addedCount := findRecordedDirectory(name), 0
	switch {
	case !isPrefix:
	case level < replicated.LevelIntegrity:
		addedCount = t.addDistinctRecord(deletion{hashWithTag(name, len(name)), version})
	case name == directory:
		// This record also stands for the directory's own.
		addedCount = t.addDistinctRecord(deletion{hashWithTag(name, len(name)), version})
		directory = findParentDirectory(directory)
	default:
		addedCount = t.addDistinctRecord(deletion{hashWithTag(formatRawPrefixMarker(directory), keyTag), version})
	}
	for ; directory != ""; directory = findParentDirectory(directory) {
		addedCount += t.addDistinctRecord(deletion{hashWithTag(directory, keyTag), version})
	}
	return Cost{ScannedCount: max(addedCount-1, 0) * scannedKeysPerRecord}
}

// estimateRecordCost bounds the result of recordDeletion for name, if its commit has also deleted previousName.
func estimateRecordCost(name, previousName string) Cost {
	directory := findRecordedDirectory(name)
	// One more record, for a prefix or a marker, is the one that Cost.KeyCount covers.
	return Cost{ScannedCount: strings.Count(directory[measureCommonPrefix(directory, previousName):], "/") * scannedKeysPerRecord}
}

func findParentDirectory(directory string) string {
	return directory[:strings.LastIndexByte(strings.TrimSuffix(directory, "/"), '/')+1]
}

func (t *directoryTable) addDistinctRecord(record deletion) (addedCount int) {
	if t.newestVersions[record.hash] == record.version {
		return 0
	}
	if len(t.records) == MaxDirectoryRecords {
		t.compactRecords()
	}
	t.appendRecord(record)
	return 1
}

// compactRecords drops the superseded records, and then the oldest ones until the table is half full.
func (t *directoryTable) compactRecords() {
	// Published states share t.records.
	kept := slices.DeleteFunc(slices.Clone(t.records), func(record deletion) bool { return t.newestVersions[record.hash] != record.version })
	if excess := len(kept) - MaxDirectoryRecords/2; excess > 0 {
		for _, record := range kept[:excess] {
			delete(t.newestVersions, record.hash)
		}
		t.horizon, kept = kept[excess-1].version, slices.Delete(kept, 0, excess)
	}
	t.records, t.checksum = kept, 0
	for _, record := range kept {
		t.checksum += replicated.HashNumbers(record.hash, record.version)
	}
}

// mayHaveDeletedUnder looks up a raw prefix in deletions, if a marker shows that one may cover directory.
func (t *directoryTable) mayHaveDeletedUnder(directory string, afterVersion uint64, deletions *deletionTable) (bool, Cost) {
	// A deleted prefix that is longer than the recorded directory has a record there too.
	directory = findRecordedDirectory(directory)
	isDeleted, cost := t.mayHaveDeleted(directory, afterVersion, replicated.LevelCapacity)
	if isDeleted {
		return true, cost
	}
	for ancestor := directory; ancestor != ""; {
		ancestor = findParentDirectory(ancestor)
		if t.newestVersions[hashWithTag(formatRawPrefixMarker(ancestor), keyTag)] > afterVersion {
			isCovered, rawCost := deletions.mayHaveDeleted(directory, afterVersion, replicated.LevelCapacity)
			return isCovered, cost.Add(rawCost)
		}
	}
	return false, cost
}
