package dedup

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"holloway.example/rootcast/internal/state/replicated"
)

func TestIndexFindsEveryPresentRecord(t *testing.T) {
	const presentCount, hashCount = 3 * linksPerPage, 1000
	random := rand.New(rand.NewPCG(1, 1))
	// The heads' numbers wrap around during the test.
	index, numbers := newCommitIndex(math.MaxUint32-5*linksPerPage, 256), map[uint64][]uint64{}
	for range 10 * linksPerPage {
		hash := replicated.HashNumbers(random.Uint64N(hashCount))
		numbers[hash] = slices.Insert(numbers[hash], 0, index.nextNumber)
		index.addRecord(hash, maxSegmentBytes)
		if index.countRecords() == presentCount {
			index.removeOldest(1 + random.Uint64N(presentCount))
		}
		var found []uint64
		for number := index.findNewest(hash); number != 0; number = index.findOlder(number) {
			if link := index.locateLink(number); link.matchesHash(hash) && link.getOffset() == maxSegmentBytes {
				found = append(found, number)
			}
		}
		numbers[hash] = slices.DeleteFunc(numbers[hash], func(number uint64) bool { return number < index.firstNumber })
		if !slices.Equal(found, numbers[hash]) {
			t.Fatalf("hash %x has the records %v, expected %v", hash, found, numbers[hash])
		}
	}
}
