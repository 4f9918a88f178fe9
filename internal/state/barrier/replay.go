package barrier

import (
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// This file has rules of the levels below replicated.OldestServingLevel. They only replay old logs, and must never change.

// ConvertOldArrival returns arrive as the arrival set with ID 0.
func ConvertOldArrival(arrive *wire.Arrive) *wire.ArrivalSets {
	arrivalSets := []wire.ArrivalSet{{TTL: arrive.Timeout, Callers: convertRanks(arrive.Ranks)}}
	return &wire.ArrivalSets{Name: arrive.Name, Round: arrive.Round, Size: arrive.Size, ArrivalSets: arrivalSets}
}

// addRanks is for a round without arrival sets.
func (r *Round) addRanks(ranks []uint32) {
	for _, rank := range ranks {
		if !r.hasRank(rank) {
			r.toggleRank(rank)
			r.arrivedCount++
			r.ranksChecksum += replicated.HashNumbers(uint64(rank))
		}
	}
}
