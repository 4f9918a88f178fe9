package statemachine

import "holloway.example/rootcast/internal/model/kv"

// InspectPrefix describes the barriers and leases under prefix. A nonzero user needs a grant in this state.
func (s *State) InspectPrefix(prefix string, user uint32) (kv.Inspection, error) {
	access := s.Policy.GetAccess(user)
	if err := access.CheckRead(prefix); user != 0 && err != nil {
		return kv.Inspection{}, err
	}
	result := kv.Inspection{Token: kv.Token{Store: s.Store, Version: s.Version}}
	for _, open := range s.barriers.listRoundsWithin(prefix) {
		if open.arrivedCount == 0 || user != 0 && access.CheckRead(open.name) != nil {
			continue
		}
		result.BarrierCount++
		if len(result.Barriers) < kv.MaxInspectedBarriers {
			missing := open.listMissing()
			result.Barriers = append(result.Barriers, kv.OpenBarrier{Name: open.name, Size: open.size, MissingCount: missing.Count, MissingRanks: missing.Ranks})
		}
	}
	s.leases.Inspect(prefix, s.logTime, &result)
	return result, nil
}
