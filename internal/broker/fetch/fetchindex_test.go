package fetch

import (
	"math/rand/v2"
	"testing"
)

func TestFetchIndexEqualsAMap(t *testing.T) {
	random, fetches := rand.New(rand.NewPCG(1, 1)), []*keyFetch{{}, {}}
	var index fetchIndex
	for _, keyCount := range []int{10, 200, 2 * maxIdleFetchSlotCount} {
		model := map[uint32]*keyFetch{}
		for range 20 * keyCount {
			// Four fingerprints share each home slot, and the sequences wrap around the end of the table.
			number, fetch := uint32(random.IntN(keyCount)), fetches[random.IntN(2)]
			keyFingerprint := number<<30 - number/4*7 - 1
			if actual := index.get(keyFingerprint); actual != model[keyFingerprint] {
				t.Fatalf("fingerprint %#x maps to %p, expected %p", keyFingerprint, actual, model[keyFingerprint])
			}
			if len(model) == 0 || random.IntN(3) == 0 {
				index.set(keyFingerprint, fetch)
				model[keyFingerprint] = fetch
			} else if index.remove(keyFingerprint, fetch); model[keyFingerprint] == fetch {
				delete(model, keyFingerprint)
			}
		}
		for keyFingerprint, fetch := range model {
			index.remove(keyFingerprint, fetch)
		}
		if index.count != 0 || len(index.slots) > maxIdleFetchSlotCount {
			t.Errorf("the emptied index has %d entries in %d slots", index.count, len(index.slots))
		}
	}
}
