package history

import (
	"fmt"
	"testing"

	"holloway.example/rootcast/internal/state/statetest"
)

func TestCommitListHasOneSourceForEachEntry(t *testing.T) {
	buffer := []byte("<first,second>,after")
	entry, nextEntry := buffer[1:13], []byte("third")
	var list CommitList
	list.Add(1, entry[:5], entry)
	list.Add(2, entry[6:], entry)
	statetest.RequireEqual(t, "source count", len(list.sources), 1)

	// These bodies start before the entry, end after it, and lie elsewhere.
	list.Add(3, buffer[:6], entry)
	list.Add(4, buffer[7:14], entry)
	list.Add(5, []byte("separate"), entry)
	list.Add(7, nextEntry, nextEntry)
	var listed string
	for version, body := range list.iterateCommits(0) {
		listed += fmt.Sprintf("%d:%s ", version, body)
	}
	statetest.RequireEqual(t, "commits", listed, "1:first 2:second 3:<first 4:second> 5:separate 7:third ")
}
