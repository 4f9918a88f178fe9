package resp

import (
	"context"
	"errors"
	"slices"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// minKeyCostBytes relates the keys for which a workspace keeps buffers to the size of its input.
const minKeyCostBytes = standardBufferBytes / maxPendingCommands

// maxHeldBytes bounds a commit and the values of its reply that are in memory together. The broker also holds a copy of the commit.
const maxHeldBytes = 48 << 20

// errWatchConflict means that a watched key has changed, and that nothing was applied.
var errWatchConflict = errors.New("a watched key has changed")

// errUnmergeable means that merged commands must run in smaller groups, and that nothing was applied.
var errUnmergeable = errors.New("the commands cannot share a commit")

// execution runs steps atomically, with at most one commit.
//
// A commit returns sums, sizes and the outcomes of conditional puts, but some replies also depend on other earlier state of keys.
// So it reads those keys, which also finds a refusal while nothing is applied, and commits on the condition that they are unchanged.
// No step's effect depends on that state. After a conflict it therefore commits without the condition, which cannot
// starve, and reads the version before its own. A member may have to rebuild that version. See journal/redis-conditional-set.md.
type execution struct {
	connection *connection
	steps      []*step
	watches    map[string]watchedKey
	// isMerged is set if steps are separate commands, which can also run in smaller groups.
	isMerged bool

	hasWrite  bool
	byteCount int
	// keys holds the keys that steps depend on, and then the other watched keys, as in the connection's batch.
	keys         []string
	valueIndexes []int
	states       map[string]keyState
	result       client.CommitResult
}

// executeSteps sets states and result, which determine the replies.
func (e *execution) executeSteps() error {
	for _, s := range e.steps {
		e.hasWrite = e.hasWrite || s.isWrite()
		e.byteCount += s.measureBytes()
	}
	e.connection.detectResend(e.steps)
	if e.hasWrite {
		if err := e.connection.startWrite(); err != nil {
			return err
		}
		defer e.connection.finishWrite()
	}
	defer e.connection.resetBatch()
	if err := e.collectKeys(); err != nil {
		return err
	}
	ctx, finish := e.connection.newTransferContext(0, 0)
	defer finish()
	if !e.hasWrite {
		return e.runUntilConsistent(ctx)
	}
	err := e.readThenCommit(ctx)
	if isConflict(err) {
		err = e.commitThenRead()
	}
	if errors.Is(err, client.ErrUnsupported) {
		return e.emulateConditionalPuts(ctx)
	}
	return err
}

func (e *execution) appendReplies() {
	evaluateSteps(e.steps, e.states, e.result, &e.connection.output.reply)
}

// emulateConditionalPuts serves a store below feature level 7, during a rolling upgrade. The read decides each condition, so a conflict restarts it.
func (e *execution) emulateConditionalPuts(ctx context.Context) error {
	for _, s := range e.steps {
		s.isDecidedByRead = s.condition != setAlways
	}
	if err := e.collectKeys(); err != nil {
		return err
	}
	return e.runUntilConsistent(ctx)
}

// runUntilConsistent starts again if the snapshot expires during a fetch, or the commit's conditions fail.
func (e *execution) runUntilConsistent(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := e.readThenCommit(ctx); !isConflict(err) {
			return err
		}
	}
	return kv.Errorf(kv.CodeOverloaded, "the command conflicted with other writes until its timeout of %s", e.connection.gateway.options.Timeout)
}

func isConflict(err error) bool {
	return errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrSnapshotExpired)
}

// collectKeys selects the keys to read. A key that a step overwrites before any depends on it only gets an entry in states.
func (e *execution) collectKeys() error {
	e.connection.resetBatch()
	e.keys, e.valueIndexes, e.states = nil, nil, map[string]keyState{}
	for _, s := range e.steps {
		for position := 0; s.needsState() && position < len(s.keys); position++ {
			e.states[s.keys[position]] = keyState{}
			if err := kv.CheckLimit("key count of the read", len(e.states), client.MaxReadKeys); err != nil {
				return err
			}
		}
	}
	indexes, isOverwritten := map[string]int{}, map[string]bool{}
	addKey := func(key string) int {
		index, isAdded := indexes[key]
		if !isAdded {
			index, e.keys = len(e.keys), append(e.keys, key)
			indexes[key] = index
		}
		return index
	}
	for _, s := range e.steps {
		for _, key := range s.keys {
			if _, isNeeded := e.states[key]; !isNeeded || isOverwritten[key] {
				continue
			}
			if s.needsValues() {
				e.valueIndexes = append(e.valueIndexes, addKey(key))
			} else if s.needsState() {
				addKey(key)
			}
			if s.overwritesState() {
				isOverwritten[key] = true
			}
		}
	}
	slices.Sort(e.valueIndexes)
	e.valueIndexes = slices.Compact(e.valueIndexes)
	// The commit checks watched keys itself, so they are read only if there may be no commit.
	if !e.hasWrite || slices.ContainsFunc(e.steps, func(s *step) bool { return s.isDecidedByRead }) {
		for key := range e.watches {
			addKey(key)
		}
	}
	return e.connection.addKeys(e.keys)
}

// loadSizes sets states, without values, from the batch that was just read.
func (e *execution) loadSizes() {
	batch := e.connection.batch
	for index, key := range e.keys {
		e.states[key] = keyState{exists: batch.ModifiedVersion(index) != 0, size: batch.Size(index)}
	}
}

// loadStates converts the batch that was just read, and reserves the memory of the replies.
func (e *execution) loadStates(maySplit bool) ([]client.Operation, error) {
	c := e.connection
	values, err := c.fetchValues(e.valueIndexes)
	if err != nil {
		return nil, err
	}
	e.loadSizes()
	for position, index := range e.valueIndexes {
		e.states[e.keys[index]] = keyState{exists: c.batch.ModifiedVersion(index) != 0, size: len(values[position]), value: slices.Clip(values[position])}
	}
	plan := evaluateSteps(e.steps, e.states, e.result, nil)
	if maySplit && plan.valueBytes > maxMergedValueBytes {
		return nil, errUnmergeable
	}
	return plan.operations, c.reserveValues(c.getContext(), plan.valueBytes)
}

func (e *execution) readThenCommit(ctx context.Context) error {
	c := e.connection
	if len(e.keys) > 0 || !e.hasWrite {
		// Without a commit to validate it, the read must be at Latest to decide a write or a watch.
		if err := c.readBatch(ctx, e.hasWrite || len(e.watches) > 0); err != nil {
			return err
		}
		e.result.Token = c.batch.Snapshot()
	}
	if e.isMerged && c.sumValueBytes(e.valueIndexes) > maxMergedValueBytes {
		return errUnmergeable
	}
	var conditions []client.Condition
	for index, key := range e.keys {
		version := c.batch.ModifiedVersion(index)
		if watched, isWatched := e.watches[key]; isWatched && watched.modifiedVersion != version {
			return errWatchConflict
		}
		conditions = append(conditions, client.IfVersion(key, version))
	}
	if e.byteCount > maxHeldBytes-maxReplyBytes {
		e.loadSizes()
		plan := evaluateSteps(e.steps, e.states, e.result, nil)
		// loadStates refuses values above maxReplyBytes, before any commit.
		valueBytes := max(plan.valueBytes, c.sumValueBytes(e.valueIndexes))
		if len(plan.operations) > 0 && valueBytes <= maxReplyBytes && e.byteCount+valueBytes > maxHeldBytes {
			return e.commitThenFetch(conditions, plan.operations)
		}
	}
	operations, err := e.loadStates(e.isMerged)
	if err != nil {
		return err
	}
	if len(operations) == 0 {
		return e.verifyAbsentWatches()
	}
	return e.commit(c.user.session, conditions, operations)
}

func (e *execution) commitThenRead() error {
	if err := e.commit(e.connection.user.session, nil, evaluateSteps(e.steps, e.states, e.result, nil).operations); err != nil {
		return err
	}
	// Versions are gap-free, so this is the state that the commit applied to.
	c, token := e.connection, e.result.Token
	// The first attempt has reserved the memory of this read.
	err := c.batch.ReadRecent(c.getContext(), client.Token{Store: token.Store, Version: token.Version - 1})
	if err == nil {
		_, err = e.loadStates(false)
	}
	return e.describeReplyError(err)
}

// commitThenFetch fetches the values of the batch after the commit, whose conditions ensure that it applied to them.
func (e *execution) commitThenFetch(conditions []client.Condition, operations []client.Operation) error {
	if err := e.commit(e.connection.user.session, conditions, operations); err != nil {
		return err
	}
	_, err := e.loadStates(false)
	return e.describeReplyError(err)
}

// describeReplyError converts the result of a read that follows the commit.
func (e *execution) describeReplyError(err error) error {
	if err == nil {
		return nil
	}
	return kv.Errorf(kv.CodeOutcomeUnknown, "the command was applied at token %s, but its reply could not be read: %v", e.result.Token, err)
}

// commit adds the conditions of the watched keys.
func (e *execution) commit(session *client.Session, conditions []client.Condition, operations []client.Operation) error {
	txn := client.Txn{Operations: operations, ChecksQuotasStepwise: e.isMerged && len(operations) > 1}
	for _, s := range e.steps {
		if s.isWrite() {
			txn.WriteCount++
		}
	}
	for key, watched := range e.watches {
		txn.Conditions = append(txn.Conditions, watched.buildCondition(key))
	}
	txn.Conditions = append(txn.Conditions, conditions...)
	e.connection.traceFirstWrite(e.steps)
	result, err := e.connection.commit(session, txn, e.byteCount)
	if failure, ok := errors.AsType[*client.ConditionError](err); ok && failure.Index < len(e.watches) {
		return errWatchConflict
	}
	if err == nil {
		e.result = result
	}
	return err
}

func (c *connection) addKeys(keys []string) error {
	if err := kv.ValidateKeys(keys); err != nil {
		return err
	}
	for _, key := range keys {
		if err := c.batch.AddKey([]byte(key)); err != nil {
			return err
		}
	}
	return nil
}

// resetBatch also drops the buffers of a large read.
func (c *connection) resetBatch() {
	if c.batch.Len() > c.output.bufferLimitBytes/minKeyCostBytes {
		c.batch = c.user.session.NewBatch()
		c.workspace.batch = c.batch
	}
	c.batch.Reset()
}
