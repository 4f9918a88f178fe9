package broker

import "holloway.example/rootcast/internal/wire"

// buildWithdrawal returns the function that withdraws the last call on f.link, or nil if that call has failed at once.
func (f *forwardedCommit) buildWithdrawal() func() {
	if f.done == nil {
		return nil
	}
	callID := f.link.lastID
	return func() {
		if f.link.revision == 0 {
			return
		}
		// A later attempt must not take over the call.
		if f.broker.commits[f.bodyHash] == f {
			delete(f.broker.commits, f.bodyHash)
		}
		f.link.send(callID, &wire.Withdraw{})
	}
}
