package cache

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"holloway.example/rootcast/internal/model/fingerprint"
)

func TestDeletionTableMatchesAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	table, positions := newDeletionTable(1<<20), map[uint32]uint64{}
	var validFrom uint64
	for position := uint64(1); position < 100_000; position++ {
		var key []byte
		for range random.IntN(5) {
			key = fmt.Appendf(key, "%s/", []string{"", "a", "ab"}[random.IntN(3)])
		}
		key = append(key, 'a')
		seed := fingerprint.Hasher(position / 30_000)
		var expected uint64
		var deepest uint32
		for deepest = range seed.HashDirectories(key) {
			expected = max(expected, positions[deepest])
		}
		if actual := table.findLastDeletion(seed, key, validFrom); max(actual, validFrom) != max(expected, validFrom) {
			t.Fatalf("key %q was deleted at position %d, expected %d, with validFrom %d", key, actual, expected, validFrom)
		}
		switch draw := random.IntN(200); {
		case draw == 0:
			validFrom = position
		case draw < 20 && len(key) > 1:
			table.recordDeletion(deepest, position)
			positions[deepest] = position
		}
	}
}
