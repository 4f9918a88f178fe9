package member

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// rosterInputs identifies all that the member's roster depends on, except the cluster file.
type rosterInputs struct {
	store                                    kv.StoreID
	generation, knownVersion, appliedVersion uint64
	isConfirmed                              bool
}

// SetFileDenials follows a reload of the cluster file. It is safe from any goroutine.
func (r *Replica) SetFileDenials(denials wire.Denials) {
	r.env.Loop.Post(func() { r.env.Config.FileDenials, r.roster = denials, nil })
}

// GetRoster returns the newest members that are known to be committed, and the denials of the log and of the cluster file.
// The pointer changes only with its inputs. GetRoster may be called off the loop before Start.
func (r *Replica) GetRoster() *wire.Roster {
	known, applied, config := r.network.Known, &r.pipeline.Applied.Members, &r.env.Config
	inputs := rosterInputs{known.Self.Store, r.disk.Durable.Generation, known.Version, applied.Version, known.IsConfirmed}
	if r.roster != nil && inputs == r.rosterInputs {
		return r.roster
	}
	r.roster, r.rosterInputs = &wire.Roster{Store: inputs.store, Generation: inputs.generation, Version: known.Version}, inputs
	r.roster.IsBootstrapped = inputs.generation > 0 && r.disk.Durable.OriginTerm == 0 && known.CountVoters() > 1
	r.roster.Denials, _ = applied.Denials.Merge(config.FileDenials)
	for _, member := range known.List {
		if known.IsConfirmed {
			listed := wire.RosterMember{Name: member.Name, Address: member.FindAddress(config), IsRecorded: member.Address != ""}
			r.roster.Members = append(r.roster.Members, listed)
		}
	}
	if config.OnRoster != nil {
		config.OnRoster(r.roster)
	}
	return r.roster
}
