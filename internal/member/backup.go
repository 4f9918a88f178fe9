package member

import (
	"bytes"
	"time"

	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/backup"
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/checkpoint"
	"holloway.example/rootcast/internal/member/raftnode"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/storage"
	"holloway.example/rootcast/internal/tree"
)

const (
	// backupChunkBytes is the size of one step. The Raft loop encrypts it in one batch of events.
	backupChunkBytes = 256 << 10
	// backupPollInterval separates checks of the applied index and of the connection's unwritten output.
	backupPollInterval = 2 * time.Millisecond
)

// backupStream sends one immutable State from memory, at the pace of a checkpoint. It exports
// the next chunk only when the previous one is written. Exactly one of the confirmation,
// timer and a job of the background worker is pending until finish.
type backupStream struct {
	// Owned by the loop.
	consensus    *raftnode.Node
	replica      *Replica
	call         *adminCall
	timer        event.Timer
	minIndex     uint64
	hasCaptured  bool
	dataBytes    int64
	progressTime time.Duration
	hasSentLast  bool

	// Owned by the background worker, once the state is captured.
	cursor checkpoint.Cursor
	writer *storage.StreamWriter
	output bytes.Buffer
	state  *statemachine.State // nil once writer exists
}

func (r *Replica) serveBackup(call *adminCall, request admin.BackupRequest) {
	switch c := r.consensus; {
	case c == nil || !r.isServing:
		call.finish(base.ErrStopped)
	case c.IsLeader() && !request.AllowLeader:
		call.finish(kv.Errorf(kv.CodeUnavailable, "the member is the leader"))
	case r.isSendingBackup:
		call.finish(kv.Errorf(kv.CodeOverloaded, "the member is sending another backup"))
	default:
		s := &backupStream{replica: r, consensus: c, call: call, progressTime: r.env.Loop.Now()}
		s.timer, r.isSendingBackup = r.env.Loop.NewTimer(s.advance), true
		r.Confirm(func(index uint64, err error) {
			if s.minIndex = index; err != nil {
				s.finish(err)
			} else {
				s.advance()
			}
		})
	}
}

func (s *backupStream) advance() {
	r := s.replica
	switch {
	case s.consensus.IsStopped:
		s.finish(base.ErrStopped)
	case s.call.isClosed:
		s.finish(kv.Errorf(kv.CodeUnavailable, "the administrator disconnected"))
	case r.env.Loop.Now()-s.progressTime > admin.StallTimeout:
		s.finish(kv.Errorf(kv.CodeUnavailable, "the backup made no progress for %s", admin.StallTimeout))
	case r.applier.GetMachine().State().Index < s.minIndex || s.call.conn.QueuedBytes() > 0:
		s.timer.Reset(backupPollInterval)
	case s.hasSentLast:
		s.finish(nil)
	default:
		if !s.hasCaptured {
			s.captureState(r.applier.GetMachine().State())
		}
		s.sendChunk()
	}
}

func (s *backupStream) captureState(state *statemachine.State) {
	c := s.consensus
	c.Logger.Info("sending a backup", "administrator", s.call.peer.Name, "version", state.Version)
	s.hasCaptured, s.dataBytes = true, int64(state.Tree.DataBytes())
	s.cursor = checkpoint.NewPartCursor(&c.Config, state, func(tree.Hash) (bool, error) { return false, nil })
	s.state = state
}

func (s *backupStream) sendChunk() {
	r := s.replica
	s.progressTime = r.env.Loop.Now()
	var isLast bool
	var err error
	r.env.BackgroundWorker.Do(func() { isLast, err = s.encodeChunk() }, func() {
		if err != nil {
			s.finish(err)
			return
		}
		s.call.sendData(s.output.Bytes())
		s.hasSentLast = isLast
		interval := checkpoint.ComputeInterval(&r.env.Config, s.output.Len(), s.dataBytes)
		s.timer.Reset(max(s.progressTime+interval-r.env.Loop.Now(), 0))
	})
}

func (s *backupStream) finish(err error) {
	r := s.replica
	if err == nil {
		r.env.Logger.Info("sent a backup")
	} else {
		r.env.Logger.Warn("sending a backup failed", "error", err)
	}
	r.isSendingBackup = false
	r.env.BackgroundWorker.Do(s.cursor.Close, nil)
	s.call.finish(err)
}

func (s *backupStream) encodeChunk() (isLast bool, err error) {
	s.output.Reset()
	if s.state != nil {
		s.writer, err = backup.NewWriter(&s.output, s.state)
		s.state = nil
	}
	if err == nil {
		isLast, err = s.cursor.VisitChunk(backupChunkBytes, s.writer.Add)
	}
	if isLast && err == nil {
		err = s.writer.Finish()
	}
	return isLast, err
}
