package config

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Rack is a set of machines that share a switch.
type Rack struct {
	Name  string
	Hosts []string
}

// AddRacks makes a group of each rack's hosts, and lists the groups before the other brokers, so that they attach to the members.
// A host that f already has as a broker keeps its address. A member, a dedicated relay and a host of an earlier rack are omitted.
// A rack that exceeds the fan-out is divided, since one relay would carry all its traffic.
func (f *File) AddRacks(racks []Rack) error {
	if len(racks) == 0 {
		return nil
	}
	if _, err := f.Resolve(); err != nil {
		return err
	}
	var relays, others []BrokerRange
	assignedNames, listedBrokers := map[string]bool{}, map[string]BrokerRange{}
	for _, member := range f.Members {
		assignedNames[strings.ToLower(member.Name)] = true
	}
	for _, broker := range splitRanges(f.Brokers) {
		if name := strings.ToLower(broker.Names); broker.IsDedicated {
			relays, assignedNames[name] = append(relays, broker), true
		} else {
			others, listedBrokers[name] = append(others, broker), broker
		}
	}
	var groups [][]BrokerRange
	brokerCount := 0
	for _, rack := range racks {
		var group []BrokerRange
		for _, host := range rack.Hosts {
			if name := strings.ToLower(host); !assignedNames[name] {
				broker := cmp.Or(listedBrokers[name], BrokerRange{Names: host})
				broker.Group, assignedNames[name] = rack.Name, true
				group = append(group, broker)
			}
		}
		groups, brokerCount = append(groups, group), brokerCount+len(group)
	}
	others = slices.DeleteFunc(others, func(broker BrokerRange) bool { return assignedNames[strings.ToLower(broker.Names)] })
	fanout := DefaultFanout
	if !f.hasDedicatedRelays() {
		fanout = ChooseFanout(brokerCount + len(others))
	}
	for _, group := range groups {
		divideGroup(group, *cmp.Or(f.Fanout, &fanout)+1)
	}
	f.Brokers = mergeRanges(slices.Concat(relays, slices.Concat(groups...), others))
	return nil
}

func (f *File) hasDedicatedRelays() bool {
	return slices.ContainsFunc(f.Brokers, func(brokers BrokerRange) bool { return brokers.IsDedicated })
}

// divideGroup renames a group of more than maxSize brokers to equal parts NAME/1, NAME/2 and so on.
func divideGroup(group []BrokerRange, maxSize int) {
	if partCount := divideRoundingUp(len(group), maxSize); partCount > 1 {
		for index := range group {
			group[index].Group += fmt.Sprint("/", 1+index*partCount/len(group))
		}
	}
}

// splitRanges returns a range for each broker of the valid ranges.
func splitRanges(ranges []BrokerRange) (brokers []BrokerRange) {
	for _, brokerRange := range ranges {
		names, _ := expandNames(brokerRange.Names)
		for index, name := range names {
			brokers = append(brokers, brokerRange.selectBroker(index, name))
		}
	}
	return brokers
}

// mergeRanges is the inverse of splitRanges.
func mergeRanges(brokers []BrokerRange) (ranges []BrokerRange) {
	for len(brokers) > 0 {
		var names []string
		for index, broker := range brokers {
			if broker != brokers[0].selectBroker(index, broker.Names) {
				break
			}
			names = append(names, broker.Names)
		}
		for _, pattern := range FoldNames(names) {
			expanded, _ := expandNames(pattern)
			ranges, brokers = append(ranges, brokers[0].selectBroker(0, pattern)), brokers[len(expanded):]
		}
	}
	return ranges
}

// selectBroker returns the range that starts at index in r, with the given names.
func (r BrokerRange) selectBroker(index int, names string) BrokerRange {
	if r.Names = names; r.Host != "" {
		r.Port = cmp.Or(r.Port, DefaultBrokerPort) + index
	}
	return r
}
