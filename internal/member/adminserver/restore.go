package adminserver

import (
	"bytes"
	"errors"
	"maps"
	"time"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

// restoration is a bootstrap whose initial state arrives from an administrator. It holds
// Directory.IsBusy, so the member neither recovers from its peers nor accepts another one.
type restoration struct {
	// Owned by the loop.
	*base.Env
	pipeline     *apply.Pipeline
	reopenStore  func()
	call         *adminCall
	timer        event.Timer
	lastAction   admin.RestoreAction
	queuedCount  int
	progressTime time.Duration
	isFinished   bool

	// Owned by the apply worker.
	store        kv.StoreID
	generation   uint64
	firstVersion uint64
	importer     *statemachine.Importer
	machine      *statemachine.Machine // nil until it is verified
	failure      error
}

func (s *Server) serveRestore(call *adminCall, request admin.RestoreRequest) {
	if err := s.checkRestore(request); err != nil {
		call.finish(err)
		return
	}
	s.Supervisor.AcquireEmptyDisk()
	restore := &restoration{
		Env: s.Env, pipeline: s.Pipeline, reopenStore: s.Supervisor.ReopenStore,
		call: call, lastAction: admin.RestoreImport, store: request.Store, generation: request.Generation,
		firstVersion: request.FirstVersion, importer: statemachine.NewImporter(),
	}
	restore.timer, call.onFrame = s.Loop.NewTimer(restore.checkProgress), restore.handleStep
	restore.runJob(func() error { return datadir.CheckEmpty(&s.Config) }, false)
	restore.checkProgress()
}

func (s *Server) checkRestore(request admin.RestoreRequest) error {
	members, spares := map[string]bool{}, map[string]bool{}
	for _, peer := range s.Config.Members {
		members[peer.Name], spares[peer.Name] = !peer.IsLearner, peer.IsSpare
	}
	switch {
	case request.Store == 0:
		return kv.Errorf(kv.CodeInvalidArgument, "store ID is 0, expected a nonzero value")
	case request.Generation <= s.Supervisor.GetCurrentGeneration() && s.Disk.Store == nil:
		return kv.Errorf(kv.CodeInvalidArgument, "generation is %d, expected one above %d; use the command of release 0.9.0 or later",
			request.Generation, s.Supervisor.GetCurrentGeneration())
	case s.Disk.Store != nil || s.Network.Known.IsRemoved():
		return kv.Errorf(kv.CodeInvalidArgument, "data directory %q is not empty: it holds store %s", s.Config.DataDirectory, s.Disk.Durable.Store)
	case !maps.Equal(members, request.Members):
		return kv.Errorf(kv.CodeInvalidArgument,
			"the member was started with members %v (name:votes), and the administrator's cluster file has %v", members, request.Members)
	case request.Spares != nil && !maps.Equal(spares, request.Spares):
		return kv.Errorf(kv.CodeInvalidArgument,
			"the member was started with members %v (name:spare), and the administrator's cluster file has %v", spares, request.Spares)
	case !s.Supervisor.IsReady():
		return kv.Errorf(kv.CodeUnavailable, "the member's disk is busy with a recovery or another restore, or has failed")
	}
	return nil
}

func (s *restoration) handleStep(frame []byte) {
	var step admin.RestoreStep
	err := s.call.codec.Parse(bytes.Clone(frame), &step)
	isAllowed := s.lastAction == admin.RestoreImport && (step.Action == admin.RestoreImport || step.Action == admin.RestoreVerify) ||
		s.lastAction == admin.RestoreVerify && step.Action == admin.RestoreCommit
	if err != nil || !isAllowed || s.queuedCount >= admin.RestoreWindow {
		s.finish(kv.Errorf(kv.CodeInvalidArgument, "restore step %.16q is malformed or out of order", frame))
		return
	}
	s.lastAction = step.Action
	s.runJob(func() error { return s.executeStep(step) }, step.Action == admin.RestoreCommit)
}

// runJob runs job on the apply worker unless an earlier one failed, and then acknowledges it.
func (s *restoration) runJob(job func() error, isLast bool) {
	s.queuedCount++
	var err error
	s.pipeline.Do(func() {
		if s.failure == nil {
			s.failure = job()
		}
		err = s.failure
	}, func() {
		s.queuedCount, s.progressTime = s.queuedCount-1, s.Loop.Now()
		switch {
		case err != nil:
			s.finish(kv.Errorf(kv.CodeInvalidArgument, "%v", err))
		case isLast:
			s.Logger.Warn("restored a backup", "store", s.store, "administrator", s.call.peer.Name)
			s.finish(nil)
		default:
			s.call.sendData(nil)
		}
	})
}

func (s *restoration) executeStep(step admin.RestoreStep) (err error) {
	switch step.Action {
	case admin.RestoreImport:
		for index := 0; index < len(step.Records) && err == nil; index++ {
			err = s.importer.Add(step.Records[index])
		}
		if err == nil {
			err = s.Config.Memory.CheckImport()
		}
	case admin.RestoreVerify:
		s.machine, err = s.importer.Finish()
		if err == nil {
			s.machine.StartRestoredStore(s.store, s.firstVersion)
		}
	case admin.RestoreCommit:
		var created apply.Replicated
		if created, err = datadir.CreateRestoredStore(&s.Config, s.machine, s.generation); err == nil {
			// Reopening the directory keeps a machine that its log extends.
			s.pipeline.Applier.Replace(created)
		}
	}
	return err
}

func (s *restoration) checkProgress() {
	switch {
	case s.queuedCount > 0:
	case s.Phase == base.PhaseClosing:
		s.finish(base.ErrStopped)
	case s.call.isClosed:
		s.finish(errors.New("the administrator disconnected"))
	case s.Loop.Now()-s.progressTime > admin.StallTimeout:
		s.finish(kv.Errorf(kv.CodeUnavailable, "the restore made no progress for %s", admin.StallTimeout))
	}
	if !s.isFinished {
		s.timer.Reset(s.Config.TickInterval)
	}
}

// finish ends the call, and reopens the data directory, which is still empty unless the restore was committed.
func (s *restoration) finish(err error) {
	if s.isFinished {
		return
	}
	s.isFinished = true
	if err != nil {
		s.Logger.Warn("a restore failed", "error", err)
	}
	s.timer.Stop()
	s.call.finish(err)
	s.reopenStore()
}
