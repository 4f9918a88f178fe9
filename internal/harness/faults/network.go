package faults

import "slices"

// matchBoundary matches the traffic between the named nodes and all others.
func matchBoundary(names ...string) func(sender, receiver string) bool {
	return func(sender, receiver string) bool {
		return slices.Contains(names, sender) != slices.Contains(names, receiver)
	}
}
