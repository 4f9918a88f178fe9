package client

import "context"

// Allgather returns the values that ranks 0 to size-1 passed in this round of name, in rank order. It is also a barrier:
// the session then covers every participant's earlier writes. It leaves no keys, and each node receives the values once.
//
// Its rounds are separate from those of Barrier with the same name, and fail in the same ways. After an error, the session's
// next call for name and rank resumes the round, and should pass the same value. The store retains the values of a completed round
// until every rank has them. ErrSnapshotExpired means that the round completed, and that its values were deleted or did not fit.
func (s *Session) Allgather(ctx context.Context, name string, rank, size int, value []byte) ([][]byte, error) {
	allgather := s.core.NewAllgather(name, rank, size, value)
	defer allgather.Finish()
	return allgather.Run(ctx, s.client.runFence)
}

// Allgather starts session.Allgather, and passes its result to done. value must not change until then.
// The call takes a goroutine, since each caller reads the values of all.
func (p *Pipeline) Allgather(ctx context.Context, session *Session, name string, rank, size int, value []byte, done func([][]byte, error)) {
	call, allgather := p.newCall(ctx), session.core.NewAllgather(name, rank, size, value)
	p.runInBackground(func() func() {
		values, err := allgather.Run(call.ctx, session.client.runFence)
		return func() {
			allgather.Finish()
			p.releaseCall(call)
			done(values, err)
		}
	})
}
