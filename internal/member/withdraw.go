package member

// Withdraw refuses the proposed batch that consists of the large commit with tag, unless a part of it is in a log.
// It is safe from any goroutine.
func (r *Replica) Withdraw(tag uint64) {
	r.env.Loop.Post(func() {
		r.drainInbox()
		if r.consensus != nil {
			r.consensus.WithdrawCommit(tag)
		}
	})
}
