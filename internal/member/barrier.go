package member

import "holloway.example/rootcast/internal/wire"

// ResumeBarrier is statemachine.Machine.ResumeBarrier, as of the last update or later. It is safe from any goroutine.
func (r *Replica) ResumeBarrier(name string, call wire.Resumption) (uint64, wire.BarrierOutcome) {
	return r.applier.GetMachine().ResumeBarrier(name, call)
}
