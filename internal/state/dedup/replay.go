package dedup

import (
	"cmp"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
)

// BuildAuthorFinder returns a function that finds the user of the recorded commit that succeeded at a version. It
// takes linear time, and only serves the rise from a level that recorded no writers of TTLs.
func (t *Table) BuildAuthorFinder() func(version uint64) (user uint32, isFound bool) {
	type author struct {
		version uint64
		user    uint32
	}
	var authors []author // in order of version
	for number := t.index.firstNumber; number < t.index.nextNumber; number++ {
		if record := t.readRecord(number); record.reply.Result == kv.CodeOK {
			authors = append(authors, author{record.reply.Version, record.User})
		}
	}
	return func(version uint64) (uint32, bool) {
		index, isFound := slices.BinarySearchFunc(authors, version, func(a author, target uint64) int { return cmp.Compare(a.version, target) })
		if !isFound {
			return 0, false
		}
		return authors[index].user, true
	}
}
