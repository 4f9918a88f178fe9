package simulation

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// Only the first member reaches all others, so it alone accepts a store ID. A restart then gives another voter a new nonce.
func TestClientsSeeOneStoreDespiteIDRevision(t *testing.T) {
	for seed := range uint64(4) {
		s := newSchedule(seed, nil, variant{})
		s.settings.FaultDuration, s.faults.isStopped = 0, true
		var firstStore kv.StoreID
		s.world.Schedule(0, func() {
			var paths []direction
			for _, from := range s.members[1:] {
				for _, to := range s.members[1:] {
					paths = append(paths, direction{from.name, to.name})
				}
			}
			heal := s.network.blockDirections(paths)
			s.world.Schedule(3*time.Second, func() {
				firstStore = s.members[0].snapshot.Store
				if damage := s.members[0].damage; damage != damageEmptied {
					t.Errorf("seed %d: a disk without the final store ID has damage %d, expected damageEmptied", seed, damage)
				}
				s.members[1].kill(true)
				s.members[1].start()
				heal()
			})
		})
		if err := s.runAndCheck(variant{}).Err; err != nil {
			t.Errorf("seed %d failed: %v", seed, err)
		}
		if finalStore := s.members[0].snapshot.Store; firstStore == 0 || finalStore == firstStore {
			t.Errorf("seed %d: the store ID went from %s to %s, expected a revision", seed, firstStore, finalStore)
		}
	}
}
