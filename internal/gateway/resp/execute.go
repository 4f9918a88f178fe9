package resp

import (
	"context"
	"errors"
	"slices"
	"strings"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/kv"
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
// A commit returns sums and sizes, but some replies also depend on other earlier state of keys.
// So it reads those keys, and commits on the condition that they are unchanged. After a conflict,
// steps whose effect does not depend on the state commit without that condition, and read the
// version before their own. A member may have to rebuild that version, so past user.pinBudget they start again instead.
type execution struct {
	connection *connection
	steps      []*step
	watches    map[string]watchedKey
	// isMerged is set if steps are separate commands, which can also run in smaller groups.
	isMerged bool
	// isStoreUpgrading is set once the store has refused a feature that its level lacks.
	isStoreUpgrading bool

	hasWrite, hasCondition bool
	byteCount              int
	// keys holds the keys that steps depend on, and then the other watched keys, as in the connection's batch.
	keys         []string
	valueIndexes []int
	states       map[string]keyState
	result       client.CommitResult
}

// executeSteps sets states and result, which determine the replies.
func (e *execution) executeSteps() error {
	for _, s := range e.steps {
		e.hasWrite, e.hasCondition = e.hasWrite || s.isWrite(), e.hasCondition || s.condition != setAlways
		e.byteCount += s.measureBytes()
	}
	e.connection.detectResend(e.steps)
	if e.hasWrite {
		if err := e.connection.startWrite(); err != nil {
			return err
		}
		defer e.connection.finishWrite()
	}
	err := e.runAttempts()
	if isFeatureRefusal(err) {
		e.isStoreUpgrading = true
		err = e.runAttempts()
	}
	return err
}

func (e *execution) appendReplies() {
	evaluateSteps(e.steps, e.states, e.result, &e.connection.output.reply)
}

// isFeatureRefusal recognizes a store below feature level 3. The messages are replicated state, so they cannot change.
func isFeatureRefusal(err error) bool {
	return errors.Is(err, client.ErrInvalidArgument) &&
		(strings.Contains(err.Error(), "unknown condition kind") || strings.Contains(err.Error(), "unknown operation kind"))
}

func (e *execution) runAttempts() error {
	c := e.connection
	defer c.resetBatch()
	if err := e.collectKeys(); err != nil {
		return err
	}
	ctx, finish := c.newTransferContext(0, 0)
	defer finish()
	// SET NX ends with a read once the key exists, so its retries need no order.
	mayLock := !e.isMerged && e.hasWrite && len(e.keys) > 0 && !slices.ContainsFunc(e.steps, func(s *step) bool { return s.condition == setIfAbsent })
	if !mayLock || !c.user.retryLocks.isLocked(e.keys[0]) {
		switch err := e.readThenCommit(ctx); {
		case !isConflict(err):
			return err
		case e.hasWrite && !e.hasCondition && c.user.pinBudget.Allow():
			return e.commitThenRead()
		case e.isMerged:
			return errUnmergeable
		}
	}
	// The holder of the lock may be waiting for the overLimitAccount's memory.
	if mayLock && !c.account.isOverLimit() {
		defer c.user.retryLocks.lockKey(ctx, e.keys[0])()
	}
	for ctx.Err() == nil {
		if err := e.readThenCommit(ctx); !isConflict(err) {
			return err
		}
	}
	return kv.Errorf(kv.CodeOverloaded, "the command conflicted with other writes until its timeout of %s", c.gateway.options.Timeout)
}

func isConflict(err error) bool {
	return errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrSnapshotExpired)
}

// collectKeys selects the keys to read. A key that a step overwrites before any depends on it only gets an entry in states.
func (e *execution) collectKeys() error {
	e.keys, e.valueIndexes, e.states = nil, nil, map[string]keyState{}
	for _, s := range e.steps {
		s.reportsSize = !e.isStoreUpgrading && (s.kind == stepAppend || s.kind == stepDelete)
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
	if !e.hasWrite || e.hasCondition {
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
		c.transaction.recordVersion(key, version, c.batch.Snapshot().Version)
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
	for key, watched := range e.watches {
		txn.Conditions = append(txn.Conditions, watched.buildCondition(key, e.isStoreUpgrading))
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
