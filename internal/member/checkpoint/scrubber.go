package checkpoint

import (
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/storage"
)

// A round follows each checkpoint, and each scrubInterval without one. It checks the size of every
// file, and continues to verify their content in turn. See journal/bugs/checkpoints-keep-damaged-file.md.
const (
	scrubInterval                            = 10 * time.Second
	intervalScrubBytes, checkpointScrubBytes = 16 << 20, 512 << 20
	// scrubStepBytes is read in one tick. A log sync can queue behind it.
	scrubStepBytes = 4 << 20
)

// scrubber looks for damage in the member's checkpoint while the member still has the data in memory. The zero value is ready.
type scrubber struct {
	verifier  storage.Verifier // belongs to the background worker
	isRunning bool
	// checkpointIndex and roundTime are those of the last round, or of the first tick.
	checkpointIndex uint64
	roundTime       time.Duration
	dueBytes        int64
}

func (s *scrubber) tick(instance *base.Instance) {
	store, now := instance.Store, instance.Loop.Now()
	index := store.Checkpoint().Metadata.GetIndex()
	if s.isRunning {
		return
	} else if s.verifier.Store == nil { // The member has just loaded the checkpoint.
		s.verifier.Store, s.checkpointIndex, s.roundTime = store, index, now
	}
	startsRound := index != s.checkpointIndex || now-s.roundTime >= scrubInterval
	if startsRound {
		s.dueBytes = max(s.dueBytes, intervalScrubBytes)
		if index != s.checkpointIndex {
			s.dueBytes = checkpointScrubBytes
		}
		s.dueBytes, s.checkpointIndex, s.roundTime = min(s.dueBytes, store.CheckpointBytes()), index, now
	}
	if s.dueBytes <= 0 {
		return
	}
	s.isRunning = true
	stepBytes := min(s.dueBytes, scrubStepBytes)
	var readBytes int64
	var err error
	instance.RunBackground(func() {
		if startsRound {
			err = s.verifier.VerifySizes()
		}
		for fileBytes := int64(1); err == nil && fileBytes > 0 && readBytes < stepBytes; readBytes += fileBytes {
			fileBytes, err = s.verifier.VerifyContent(stepBytes - readBytes)
		}
	}, func() {
		s.isRunning, s.dueBytes = false, s.dueBytes-max(readBytes, stepBytes)
		if err != nil {
			instance.Logger.Error("the checkpoint is damaged; rewriting it from memory", "error", err)
		}
	})
}
