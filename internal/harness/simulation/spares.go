package simulation

import (
	"fmt"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/wire"
)

func (o *operator) drawAddRequest(m *memberNode) admin.AddRequest {
	return admin.AddRequest{Name: m.name, Address: m.name, IsLearner: o.drawChance(4), IsSpare: o.settings.SpareDelay > 0 && !o.drawChance(4)}
}

// countLeavingSpares bounds the voters that removals of spares can cost, that of removed included. The leader may have promoted each since view.
func (o *operator) countLeavingSpares(removed *memberNode) (count int) {
	if o.settings.SpareDelay == 0 {
		return 0
	}
	for _, name := range o.view.Learners {
		if name == removed.name || slices.Contains(o.uncertainNames, name) {
			count++
		}
	}
	return count
}

// chooseSpareOperation reports whether it has scheduled an operation of a schedule with spares.
func (o *operator) chooseSpareOperation(m *memberNode, add operation, complete func(event string) func()) bool {
	isCertainLearner := slices.Contains(o.view.Learners, m.name) && !slices.Contains(o.uncertainNames, m.name)
	switch {
	case !o.isCurrentMember(m) && slices.Contains(o.addedNames, m.name):
		// The abandoned addition may yet make it a spare and then a voter, whose removal could leave too few for a bad disk.
		o.scheduleRequest(add)
	case len(o.view.Spares) > 0 && o.drawChance(2):
		// The leader needs time without changes to promote a spare.
		o.world.Schedule(o.world.DrawDuration(0, time.Second), o.refreshView)
	case o.drawChance(8):
		o.denialCount++
		denial := wire.Denial{Name: fmt.Sprint("lost", o.denialCount), MinGeneration: 1}
		o.scheduleRequest(newOperation(admin.DenyRequest{Denials: []wire.Denial{denial}}, func() {
			o.confirmedDenials = append(o.confirmedDenials, denial)
			complete("certificate denied")()
		}))
	case isCertainLearner && o.drawChance(3):
		old := choose(o.random, o.view.Voters...)
		o.markUncertain(old)
		o.scheduleRequest(newOperation(admin.ReplaceRequest{OldName: old, Name: m.name, Address: m.name}, func() {
			o.uncertainNames = slices.DeleteFunc(o.uncertainNames, func(name string) bool { return name == old })
			complete("member replaced")()
		}))
	default:
		return false
	}
	return true
}

func (b *brokerNode) saveRoster(roster *wire.Roster) {
	if previous := b.roster; previous != nil && previous.Store == roster.Store {
		if _, hasLostDenial := roster.Denials.Merge(previous.Denials); hasLostDenial || roster.Version < previous.Version {
			b.schedule.addFailure("%s went back from roster %+v to %+v", b.name, previous, roster)
		}
	}
	b.roster = roster
}

// hasSpreadRoster reports whether no replacement is half done, and every broker knows the current members and each confirmed denial.
func (s *schedule) hasSpreadRoster() bool {
	current, view := s.listCurrentMembers(), &s.operator.view
	if current == nil || view.Outgoing != "" || len(view.Voters) < s.operator.minVoterCount {
		return false
	}
	return !slices.ContainsFunc(s.brokers, func(b *brokerNode) bool {
		_, lacksDenial := b.roster.GetDenials().Merge(s.operator.confirmedDenials)
		return lacksDenial || !slices.EqualFunc(b.roster.ListMembers(0), current, func(listed wire.RosterMember, m *memberNode) bool { return listed.Name == m.name })
	})
}
