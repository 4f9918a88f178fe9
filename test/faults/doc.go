// Package faults runs a fixed set of fault plans on real processes, and shows that the runner catches deliberate bugs.
package faults
