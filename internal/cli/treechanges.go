package cli

import (
	"fmt"
	"strings"

	"holloway.example/rootcast/internal/node/config"
)

// treeChanges is the output of "topology --compare". Only Added and Removed have brokers that one of the files lacks.
type treeChanges struct {
	BrokerCount  int          `json:"broker_count"`
	Added        []string     `json:"added"`
	Removed      []string     `json:"removed"`
	NewRelays    []string     `json:"new_relays"`
	FormerRelays []string     `json:"former_relays"`
	Moved        []parentMove `json:"moved"`
}

type parentMove struct {
	Name      string `json:"name"`
	OldParent string `json:"old_parent"`
	NewParent string `json:"new_parent"`
}

func compareTrees(current, changed *config.Cluster) treeChanges {
	changes := treeChanges{len(changed.Brokers), []string{}, []string{}, []string{}, []string{}, []parentMove{}}
	unmatched := make(map[string]*config.Broker, len(current.Brokers))
	for index, broker := range current.Brokers {
		unmatched[broker.Name] = &current.Brokers[index]
	}
	for index := range changed.Brokers {
		after := &changed.Brokers[index]
		before := unmatched[after.Name]
		if before == nil {
			changes.Added = append(changes.Added, after.Name)
			continue
		}
		delete(unmatched, after.Name)
		if after.IsRelay && !before.IsRelay {
			changes.NewRelays = append(changes.NewRelays, after.Name)
		} else if before.IsRelay && !after.IsRelay {
			changes.FormerRelays = append(changes.FormerRelays, after.Name)
		}
		if move := (parentMove{after.Name, current.GetPreferredParent(before), changed.GetPreferredParent(after)}); move.OldParent != move.NewParent {
			changes.Moved = append(changes.Moved, move)
		}
	}
	for _, broker := range current.Brokers {
		if unmatched[broker.Name] != nil {
			changes.Removed = append(changes.Removed, broker.Name)
		}
	}
	return changes
}

// formatTreeChanges returns tab-separated lines: the moves, and then a summary.
func formatTreeChanges(changes treeChanges) string {
	var text strings.Builder
	if len(changes.Moved) > 0 {
		text.WriteString("BROKER\tOLD PARENT\tNEW PARENT\n")
		for _, move := range changes.Moved {
			fmt.Fprintf(&text, "%s\t%s\t%s\n", move.Name, move.OldParent, move.NewParent)
		}
		text.WriteString("\n")
	}
	writeNames := func(label string, names []string) {
		if len(names) > 0 {
			fmt.Fprintf(&text, "%s\t%d: %s\n", label, len(names), formatHostList(names))
		}
	}
	writeNames("added", changes.Added)
	writeNames("removed", changes.Removed)
	writeNames("new relays", changes.NewRelays)
	writeNames("former relays", changes.FormerRelays)
	fmt.Fprintf(&text, "moved\t%d of %d brokers\n", len(changes.Moved), changes.BrokerCount)
	return text.String()
}
