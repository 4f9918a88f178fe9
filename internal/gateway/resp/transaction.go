package resp

import (
	"cmp"
	"errors"
	"fmt"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// maxQueuedStepBytes fits the steps of a transaction at the limits of a commit.
const maxQueuedStepBytes = client.MaxCommitBytes + 2*stepOverheadBytes*client.MaxCommitOperations

const (
	// minUncopiedStepBytes is the size from which a queued step keeps the blocks of the input.
	minUncopiedStepBytes = 1 << 20
	// queuedStepBytes is the memory of a step and its operation that step.measureBytes omits.
	queuedStepBytes = 96
)

// transaction is a connection's state from WATCH or MULTI to EXEC.
type transaction struct {
	isOpen bool
	steps  []*step
	// refusal is the error of the first command that could not be queued.
	refusal     error
	queuedBytes int
	reservation reservation // for steps and watched keys

	watches map[string]watchedKey
	// hasLostWatches is set if an eviction freed watches. Their keys count as changed.
	hasLostWatches bool
}

// isActive reports whether a later command relies on the connection's WATCH or MULTI.
func (t *transaction) isActive() bool { return t.isOpen || len(t.watches) > 0 || t.hasLostWatches }

func (t *transaction) reset() {
	t.reservation.release()
	*t = transaction{reservation: t.reservation}
}

// discardContents frees the steps and watched keys. EXEC then fails with refusal, or reports a change if MULTI is still to come.
func (t *transaction) discardContents(refusal error) {
	previous := *t
	t.reset()
	t.hasLostWatches = previous.hasLostWatches || len(previous.watches) > 0
	if previous.isOpen {
		t.isOpen, t.refusal = true, cmp.Or(previous.refusal, refusal)
	}
}

func (c *connection) queueStep(s *step) error {
	t := &c.transaction
	if t.refusal == nil {
		t.queuedBytes += s.measureBytes()
		if err := kv.CheckLimit("size in bytes of the queued commands", t.queuedBytes, maxQueuedStepBytes); err != nil {
			return err
		}
		if c.input.isSpilled && s.measureBytes() > minUncopiedStepBytes {
			t.reservation.byteCount += c.input.reservation.takeBytes()
		} else if err := t.reservation.growTo(c.getContext(), t.reservation.byteCount+s.measureBytes()+queuedStepBytes); err != nil {
			return err
		} else {
			s.copyBytes()
		}
		t.steps = append(t.steps, s)
	}
	c.output.appendStatus("QUEUED")
	return nil
}

func (c *connection) runMulti([][]byte) error {
	c.transaction.isOpen = true
	c.output.appendStatus("OK")
	return nil
}

func (c *connection) runDiscard([][]byte) error {
	if !c.transaction.isOpen {
		return errors.New("DISCARD without MULTI")
	}
	return c.runUnwatch(nil)
}

func (c *connection) runUnwatch([][]byte) error {
	c.transaction.reset()
	c.output.appendStatus("OK")
	return nil
}

func (c *connection) runExec(arguments [][]byte) error {
	t := &c.transaction
	if len(arguments) > 0 {
		t.reset()
		return &redisError{"EXECABORT", "Transaction discarded because of: wrong number of arguments for 'exec' command"}
	}
	if !t.isOpen {
		return errors.New("EXEC without MULTI")
	}
	defer t.reset()
	if t.refusal == errEvicted { //nolint:errorlint // errors.Is matches every error with its code.
		return errEvicted // each command may have got QUEUED
	}
	if t.refusal != nil {
		return &redisError{"EXECABORT", fmt.Sprint("Transaction discarded because of previous errors: ", t.refusal)}
	}
	if t.hasLostWatches {
		c.output.appendNull('*')
		return nil
	}
	c.flushReplies()
	c.startTimeout()
	e := &execution{connection: c, steps: t.steps, watches: t.watches}
	switch err := e.executeSteps(); {
	case errors.Is(err, errWatchConflict):
		c.output.appendNull('*')
	case err != nil:
		return err
	default:
		// The replies can refer to the steps' values, and have an element for each step.
		c.output.reservation.byteCount += t.reservation.takeBytes()
		c.output.appendArrayHeader(len(t.steps))
		e.appendReplies()
	}
	return nil
}
