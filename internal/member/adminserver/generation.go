package adminserver

import (
	"sync"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
)

// maxBrokerGeneration leaves room for later generations below the limit of a cluster file.
const maxBrokerGeneration = 1 << 52

// BrokerGenerations keeps the highest generation that a broker has reported to this process. It is safe for concurrent use.
// Once the members' disks are gone, the brokers may have the only record of a bootstrap's generation.
type BrokerGenerations struct {
	mutex   sync.Mutex
	highest uint64
}

// Observe takes a wire.Evidence.MinGeneration.
func (g *BrokerGenerations) Observe(generation uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if generation <= maxBrokerGeneration {
		g.highest = max(g.highest, generation)
	}
}

func (g *BrokerGenerations) describeStatus(status kv.Status) admin.MemberReport {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return admin.MemberReport{Status: status, BrokerGeneration: g.highest}
}

// checkStore refuses a request that is meant for another store than the one that the member serves.
func (s *Server) checkStore(expected admin.StoreCondition) error {
	switch durable := &s.Disk.Durable; {
	case !s.Supervisor.IsServing:
	case expected.Store != 0 && expected.Store != durable.Store && durable.Generation >= expected.MinGeneration:
		return newChangeRefusal("the command began in store %s, and member %q now has store %s; if it still applies, repeat it", expected.Store, s.Config.Name, durable.Store)
	case durable.Generation < expected.MinGeneration:
		return kv.Errorf(kv.CodeUnavailable, "it has store %s of generation %d, which was replaced by one of generation %d; if that is the store in use, "+
			"delete the file NAME.roster.json beside the credentials, and use the members' cluster file", durable.Store, durable.Generation, expected.MinGeneration)
	case expected.NeedsSeveralVoters && s.Supervisor.IsSoleBootstrap():
		return admin.NewSoleBootstrapError(durable.Store)
	}
	return nil
}

// checkRunningStore sends the caller on to the next member if this one was probably bootstrapped by mistake.
func (s *Server) checkRunningStore() error {
	if other := s.Supervisor.FindRunningStore(); other != 0 {
		return kv.Errorf(kv.CodeUnavailable, "it was bootstrapped as the only voter of store %s, and most voters of store %s run and list it; "+
			"stop or deny those, or start this member empty with their cluster file", s.Disk.Durable.Store, other)
	}
	return nil
}
