package resp

import (
	"errors"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
)

// minMergedRuns is the number of alternations between reads and writes from which they share a commit.
// Such a commit can conflict with other writers, which for a few runs costs more than it saves.
const minMergedRuns = 16

// deferStep adds s to the pending steps, and runs them once they are enough for a commit.
func (c *connection) deferStep(s *step) {
	byteCount := s.measureBytes()
	if c.pendingGetCount > 0 || byteCount > maxPendingStepBytes {
		c.finishPending()
	}
	c.pendingSteps = append(c.pendingSteps, s)
	c.pendingStepBytes += byteCount
	if len(c.pendingSteps) == maxPendingCommands || c.pendingStepBytes >= maxPendingStepBytes {
		c.finishSteps()
	}
}

func (c *connection) finishSteps() {
	steps := c.pendingSteps
	c.pendingSteps, c.pendingStepBytes = nil, 0
	// A reply can refer to the value of an earlier step, and may be written after the input has been reused.
	if len(steps) > 1 && slices.ContainsFunc(steps, (*step).needsValues) {
		for _, s := range steps {
			s.copyValues()
		}
	}
	if runs := splitIntoRuns(steps); len(runs) < minMergedRuns {
		c.runGroups(runs...)
	} else {
		c.runGroups(steps)
	}
}

// splitIntoRuns returns the longest slices of steps that have only reads or only writes.
func splitIntoRuns(steps []*step) (runs [][]*step) {
	start := 0
	for index, s := range steps {
		if s.isWrite() != steps[start].isWrite() {
			runs, start = append(runs, steps[start:index]), index
		}
	}
	return append(runs, steps[start:])
}

// runGroups runs each group of commands as one execution. It splits a group that
// is refused, so each command gets the reply that it would get if it ran alone.
func (c *connection) runGroups(groups ...[]*step) {
	for _, steps := range groups {
		c.flushReplies() // the replies so far do not wait for this group
		c.startTimeout()
		e := &execution{connection: c, steps: steps, isMerged: len(steps) > 1}
		err := c.checkEnding()
		if err == nil {
			err = e.executeSteps()
		}
		switch {
		case err == nil:
			e.appendReplies()
		case e.isMerged && isSpecificToCommand(err):
			c.runGroups(splitGroup(steps)...)
		default:
			for range steps {
				c.replyWithError(err)
				c.flushIfFull()
			}
		}
	}
	c.flushReplies()
}

// splitGroup halves steps, unless they have a few runs. A commit for each of many runs could outlast the client's timeout.
func splitGroup(steps []*step) [][]*step {
	if runs := splitIntoRuns(steps); len(runs) > 1 && len(runs) < minMergedRuns {
		return runs
	}
	return slices.Collect(slices.Chunk(steps, (len(steps)+1)/2))
}

// isSpecificToCommand reports whether err, which refused a group of commands, may not apply to all of them.
func isSpecificToCommand(err error) bool {
	codes := []kv.Code{kv.CodePermissionDenied, kv.CodeQuotaExceeded, kv.CodeInvalidArgument, kv.CodeTooLarge}
	return errors.Is(err, errUnmergeable) || slices.Contains(codes, kv.CodeOf(err))
}
