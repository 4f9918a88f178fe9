package upstream

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// maxProbeSlowdown bounds the search periods between two dials of probeFileMember.
const maxProbeSlowdown = 20

// ResolveMembers returns the endpoints of members. listed holds the cluster file's, with dialAddresses applied.
func ResolveMembers(members []wire.RosterMember, listed []event.Endpoint, dialAddresses map[string]string) (endpoints []event.Endpoint) {
	for _, member := range members {
		var fileAddress string
		if index := findEndpoint(listed, member.Name); index >= 0 {
			fileAddress = listed[index].Address
		}
		address := cmp.Or(dialAddresses[member.Name], member.SelectAddress(fileAddress))
		endpoints = append(endpoints, event.Endpoint{Name: member.Name, Address: address, Service: event.ServiceStore})
	}
	return endpoints
}

func findEndpoint(endpoints []event.Endpoint, name string) int {
	return slices.IndexFunc(endpoints, func(endpoint event.Endpoint) bool { return endpoint.Name == name })
}

// applyRoster returns c with the members of roster as its Parents, after the relays. Those of the cluster file keep their order,
// and each other takes a position that depends on Name, so that it gets its share of the brokers.
// The file's remaining members come last. They may hold a new store that no roster can announce.
func (c Config) applyRoster(roster *wire.Roster) Config {
	learned := ResolveMembers(roster.ListMembers(c.StoreGeneration), c.Parents, c.DialAddresses)
	if len(learned) == 0 {
		return c
	}
	var relays, members, formerMembers []event.Endpoint
	for _, listed := range c.Parents {
		index := findEndpoint(learned, listed.Name)
		if listed.IsRelay {
			relays = append(relays, listed)
			continue
		} else if index >= 0 {
			members = append(members, learned[index])
		}
		if index < 0 || learned[index] != listed {
			formerMembers = append(formerMembers, listed)
		}
	}
	for _, member := range learned {
		if findEndpoint(members, member.Name) < 0 {
			members = slices.Insert(members, int(xxh3.HashString(c.Name+" "+member.Name)%uint64(len(members)+1)), member)
		}
	}
	c.Parents, c.formerMemberCount = slices.Concat(relays, members, formerMembers), len(formerMembers)
	return c
}

// isFormerMember reports whether only the cluster file lists the parent with index.
func (c *Config) isFormerMember(index int) bool { return index >= len(c.Parents)-c.formerMemberCount }

// skipsParent omits the former members from the first pass, and all but one from each later pass. Each can cost a whole timeout.
func (u *Upstream) skipsParent(index int) bool {
	completedPassCount := u.dialCount / len(u.config.Parents)
	return u.config.isFormerMember(index) && (completedPassCount == 0 || (index+completedPassCount)%u.config.formerMemberCount != 0)
}

// probeFileMember dials the next member of the cluster file, while the parent is healthy, and the file is newer than the roster and differs from it.
// It may describe a store that has replaced the parent's. The members of an older file may run a trial. The probe takes no candidate's place.
func (u *Upstream) probeFileMember(now time.Duration) {
	listed := u.fileConfig.Parents
	isAsInRoster := u.config.formerMemberCount == 0 && len(u.config.Parents) == len(listed)
	if !u.isFileNewer || isAsInRoster || now < u.nextProbeTime || u.overdueCandidate != nil {
		return
	}
	u.probeCount++
	next := listed[u.probeCount%len(listed)]
	if index := slices.Index(u.config.Parents, next); index >= 0 && !next.IsRelay && index != u.parent.parentIndex && u.roster.Denials.GetMinGeneration(next.Name) == 0 {
		interval := rebalanceInterval
		if u.parent.IsToRelay() {
			// Its relay may have missed the file. Usually it has not, so a large cluster's leaves probe less often after each pass.
			interval += time.Duration(min(u.probeCount/len(listed), maxProbeSlowdown)) * u.measureSearchPeriod()
		}
		u.overdueCandidate, u.nextProbeTime = u.dial(index, parentLink), now+u.addJitter(interval)
		u.overdueCandidate.isProbe = true
	}
}

// listMemberNames returns the sorted names of the Parents that are no relays.
func (c *Config) listMemberNames() (names []string) {
	for _, parent := range c.Parents {
		if !parent.IsRelay {
			names = append(names, parent.Name)
		}
	}
	slices.Sort(names)
	return names
}

// handleRoster trusts only the parent, whose store has passed checkStore.
func (u *Upstream) handleRoster(l *Link, received *wire.Roster) {
	previous := u.roster
	if l != u.parent || received.Store != l.store {
		return
	}
	if u.roster = previous.Follow(received); u.roster == previous {
		return
	}
	if previousNames := wire.ListNames(previous.ListMembers(0)); previousNames != nil && !slices.Equal(previousNames, wire.ListNames(u.roster.Members)) {
		u.isFileNewer = false
	}
	u.callbacks.AdoptRoster(u.roster)
	if next := u.fileConfig.applyRoster(u.roster); !slices.Equal(next.Parents, u.config.Parents) || next.formerMemberCount != u.config.formerMemberCount {
		u.config.Logger.Info("learned the store's members", "members", wire.ListNames(u.roster.Members), "membership_version", u.roster.Version)
		u.Reconfigure(u.fileConfig)
	}
}

// reportUnreachableStore tells the operator of a broker without a parent what to do. It logs once in each outage, in the last pass that grows.
func (u *Upstream) reportUnreachableStore() {
	if u.parent == nil && u.dialCount == (maxDialPass-1)*len(u.config.Parents) {
		var names []string
		for _, parent := range u.config.Parents {
			names = append(names, parent.Name)
		}
		u.config.Logger.Warn("no parent serves this broker; if the store is running on other members, copy the current cluster file to this broker, "+
			`and reload it; if its certificate was denied, also copy new credentials from "rootcast cert issue NAME"`, "parents", names)
	}
}
