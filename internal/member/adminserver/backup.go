package adminserver

import (
	"bytes"
	"time"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/backup"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/checkpoint"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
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
	*base.Instance
	applier      *apply.Applier
	onFinished   func()
	call         *adminCall
	timer        event.Timer
	generation   uint64 // constant, because a change of the store stops Instance
	minIndex     uint64
	hasCaptured  bool
	dataBytes    int64
	progressTime time.Duration
	hasSentLast  bool

	// Owned by the background worker, once the state is captured.
	cursor *checkpoint.Cursor
	writer *storage.StreamWriter
	output bytes.Buffer
	state  *statemachine.State // nil once writer exists
}

func (s *Server) serveBackup(call *adminCall, request admin.BackupRequest) {
	switch node := s.Supervisor.Node; {
	case !s.Supervisor.IsServing:
		call.finish(base.ErrStopped)
	case s.checkRunningStore() != nil:
		call.finish(s.checkRunningStore())
	case node.IsLeader() && !request.AllowLeader:
		call.finish(kv.Errorf(kv.CodeUnavailable, "the member is the leader"))
	case s.isSendingBackup:
		call.finish(kv.Errorf(kv.CodeOverloaded, "the member is sending another backup"))
	default:
		stream := &backupStream{
			Instance: node.Instance, applier: s.Pipeline.Applier, call: call, progressTime: s.Loop.Now(),
			generation: s.Disk.Durable.Generation, onFinished: func() { s.isSendingBackup = false },
		}
		stream.timer, s.isSendingBackup = s.Loop.NewTimer(stream.advance), true
		s.Inbox.ReadIndex(func(index uint64, err error) {
			stream.minIndex = index
			if err != nil {
				stream.finish(err)
			} else {
				stream.advance()
			}
		})
	}
}

func (s *backupStream) advance() {
	// A state without a tree has the index 0, and can replace this one at any time.
	switch state := s.applier.GetMachine().State(); {
	case s.IsStopped:
		s.finish(base.ErrStopped)
	case s.call.isClosed:
		s.finish(kv.Errorf(kv.CodeUnavailable, "the administrator disconnected"))
	case s.Loop.Now()-s.progressTime > admin.StallTimeout:
		s.finish(kv.Errorf(kv.CodeUnavailable, "the backup made no progress for %s", admin.StallTimeout))
	case state.Index < s.minIndex || s.call.conn.QueuedBytes() > 0:
		s.timer.Reset(backupPollInterval)
	case s.hasSentLast:
		s.finish(nil)
	default:
		if !s.hasCaptured {
			s.captureState(state)
		}
		s.sendChunk()
	}
}

func (s *backupStream) captureState(state *statemachine.State) {
	s.Logger.Info("sending a backup", "administrator", s.call.peer.Name, "version", state.Version)
	s.hasCaptured, s.dataBytes = true, int64(state.Tree.DataBytes())
	s.cursor = checkpoint.NewStateCursor(&s.Config, state)
	s.state = state
}

func (s *backupStream) sendChunk() {
	s.progressTime = s.Loop.Now()
	var isLast bool
	var err error
	s.BackgroundWorker.Do(func() { isLast, err = s.encodeChunk() }, func() {
		if err != nil {
			s.finish(err)
			return
		}
		s.call.sendData(s.output.Bytes())
		s.hasSentLast = isLast
		interval := checkpoint.ComputeInterval(&s.Config, s.output.Len(), s.dataBytes)
		s.timer.Reset(max(s.progressTime+interval-s.Loop.Now(), 0))
	})
}

func (s *backupStream) finish(err error) {
	if err == nil {
		s.Logger.Info("sent a backup")
	} else {
		s.Logger.Warn("sending a backup failed", "error", err)
	}
	s.onFinished()
	s.BackgroundWorker.Do(s.cursor.Close, nil)
	s.call.finish(err)
}

func (s *backupStream) encodeChunk() (isLast bool, err error) {
	s.output.Reset()
	if s.state != nil {
		s.writer, err = backup.NewWriter(&s.output, s.state, s.generation)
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
