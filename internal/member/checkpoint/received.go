package checkpoint

import "holloway.example/rootcast/internal/state/statemachine"

// GetOfferedState returns the state of the checkpoint that Offer is called with, or nil if that did not fit in memory.
func (r *Receiver) GetOfferedState() *statemachine.State {
	if machine := r.Current.imported.Machine; machine != nil {
		return machine.State()
	}
	return nil
}
