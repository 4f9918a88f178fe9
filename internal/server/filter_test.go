package server

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"holloway.example/rootcast/internal/model/wire"
)

func TestFiltersPassOnlyTheirOwnFingerprints(t *testing.T) {
	const filterCount, fingerprintCount = 150, 500
	random := rand.New(rand.NewPCG(1, 2))
	var table filterTable
	var filters [filterCount]*keyFilter
	var recorded [filterCount][fingerprintCount]bool
	var expected [filterCount][]byte
	for index := range filters {
		filters[index] = table.allocateFilter()
	}
	for range 20_000 {
		switch index, choice := random.IntN(filterCount), random.IntN(100); {
		case choice < 1:
			table.releaseFilter(filters[index])
			recorded[index], expected[index] = [fingerprintCount]bool{}, nil
		case choice < 60:
			added := random.Uint32N(fingerprintCount)
			filters[index].addFingerprints(added)
			recorded[index][added] = true
		case choice < 63:
			var written []byte
			for range random.IntN(600) {
				changed := random.Uint32N(fingerprintCount)
				written = binary.LittleEndian.AppendUint32(written, changed)
				for other := range filters {
					if recorded[other][changed] {
						expected[other] = binary.LittleEndian.AppendUint32(expected[other], changed)
					}
				}
			}
			table.matchKeys(written)
		default:
			changes := wire.Changes{From: 1}
			if filters[index].filterChanges(&changes, 2); changes.From != 1 || !bytes.Equal(changes.Keys, expected[index]) {
				t.Fatalf("filter %d passed %x from version %d, expected %x from 1", index, changes.Keys, changes.From, expected[index])
			}
			expected[index] = nil
		}
	}
	for _, filter := range filters {
		table.releaseFilter(filter)
	}
	if len(table.banks) != 0 {
		t.Errorf("%d banks remain without a filter, expected none", len(table.banks))
	}
}

func TestTooManyMatchesDropTheSubscribersEntries(t *testing.T) {
	var table filterTable
	filter := table.allocateFilter()
	filter.addFingerprints(0)
	table.matchKeys(make([]byte, 2*maxMatchBytes))
	changes := wire.Changes{From: 1}
	if filter.filterChanges(&changes, 2); changes.From != 2 || len(changes.Keys) != 0 {
		t.Errorf("changes start at version %d with %d bytes, expected version 2 and none", changes.From, len(changes.Keys))
	}
}
