package statemachine

import "holloway.example/rootcast/internal/model/kv"

// InspectPrefix describes the barriers and leases under prefix. A nonzero user needs a grant in this state.
func (s *State) InspectPrefix(prefix string, user uint32) (kv.Inspection, error) {
	access := s.Policy.GetAccess(user)
	if err := access.CheckRead(prefix); user != 0 && err != nil {
		return kv.Inspection{}, err
	}
	result := kv.Inspection{Token: kv.Token{Store: s.Store, Version: s.Version}}
	s.barriers.Inspect(prefix, func(name string) bool { return user == 0 || access.CheckRead(name) == nil }, &result)
	s.leases.Inspect(prefix, s.logTime, &result)
	return result, nil
}
