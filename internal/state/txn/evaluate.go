package txn

import (
	"errors"
	"strconv"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
)

// maxIntegerBytes is the length of the longest decimal int64, sign included.
const maxIntegerBytes = 20

// GatheredValueTTL is the first TTL of an allgather's value. It covers the time from the put until its arrival.
const GatheredValueTTL = 15 * time.Second

// evaluateOperations replaces the set by the writes and results of valid operations on the keys of editor, for a commit with version.
// They depend on nothing else, so package history can repeat a commit from its body.
func (s *WriteSet) evaluateOperations(editor *tree.Editor, operations []kv.Operation, version uint64) {
	s.reset(editor, len(operations))
	sequence := kv.SequentialKeys{Version: version}
	for index := range operations {
		if s.budget.maxTime != 0 && errors.Is(s.Err, kv.ErrOverloaded) {
			return // No other refusal needs to take precedence.
		}
		switch operation := &operations[index]; operation.Kind {
		case kv.OperationPut:
			s.addBlindWrite(convertPut(operation))
		case kv.OperationPutIfAbsent, kv.OperationPutIfPresent:
			s.evaluateConditionalPut(operation)
		case kv.OperationDelete:
			s.evaluateDelete(operation)
		case kv.OperationDeletePrefix, kv.OperationDeleteRawPrefix:
			s.addBlindWrite(Write{Kind: WriteDeletePrefix, Key: operation.Key})
		case kv.OperationAdd:
			s.evaluateAdd(operation)
		case kv.OperationAppend:
			s.evaluateAppend(operation)
		case kv.OperationPutSequential:
			put := convertPut(operation)
			put.Key = sequence.GenerateKey(operation.Key)
			s.addBlindWrite(put)
		case kv.OperationPutGathered:
			s.addBlindWrite(Write{Kind: WritePut, Key: operation.Key, value: operation.Value, TTL: GatheredValueTTL})
		case kv.OperationDeleteRange:
			s.evaluateRangeDeletion(operation.Key, string(operation.Value))
		case kv.OperationMove, kv.OperationMoveOverwriting, kv.OperationCopy, kv.OperationCopyOverwriting:
			s.evaluateTransfer(operation)
		}
	}
}

// ReplayOperations repeats on editor the operations of the commit that succeeded at version, and returns their cost.
func (s *WriteSet) ReplayOperations(editor *tree.Editor, operations []kv.Operation, version uint64) Cost {
	s.budget = commitBudget{total: computeRequestCost(0, operations)}
	s.evaluateOperations(editor, operations, version)
	s.applyWrites(version)
	return s.budget.total
}

func convertPut(put *kv.Operation) Write {
	return Write{Kind: WritePut, Key: put.Key, value: put.Value, Lease: put.Lease, TTL: put.TTL}
}

func (s *WriteSet) evaluateConditionalPut(operation *kv.Operation) {
	before := s.readKey(operation.Key)
	isApplied := before.exists == (operation.Kind == kv.OperationPutIfPresent)
	s.Results.Append(kv.Result{Kind: kv.ResultIsApplied, IsApplied: isApplied})
	if isApplied {
		s.addWrite(convertPut(operation), before)
	}
}

func (s *WriteSet) evaluateDelete(operation *kv.Operation) {
	if !operation.ReportsSize {
		s.addBlindWrite(Write{Kind: WriteDelete, Key: operation.Key})
		return
	}
	before := s.readKey(operation.Key)
	s.reportSize(before)
	s.addWrite(Write{Kind: WriteDelete, Key: operation.Key, wasAbsent: !before.exists}, before)
}

func (s *WriteSet) evaluateAdd(operation *kv.Operation) {
	before := s.readKey(operation.Key)
	var sum int64
	if s.Err == nil {
		sum, s.Err = addDelta(before, operation)
	}
	s.Results.Append(kv.Result{Kind: kv.ResultSum, Sum: sum})
	start := len(s.digits)
	s.digits = strconv.AppendInt(s.digits, sum, 10)
	s.addWrite(Write{Kind: WritePut, Key: operation.Key, value: s.digits[start:], KeepsLifetime: true}, before)
}

func (s *WriteSet) evaluateAppend(operation *kv.Operation) {
	before := s.readKey(operation.Key)
	if operation.ReportsSize {
		s.reportSize(before)
	}
	if s.Err == nil {
		s.Err = kv.CheckLimit("value size in bytes after the append", before.size+len(operation.Value), kv.MaxValueBytes)
	}
	if s.Err == nil && before.position == 0 {
		s.Err = s.budget.addRewrite(before.size, before.version)
	}
	basePosition := int32(before.position)
	if !before.exists {
		basePosition = -1
	}
	s.addWrite(Write{Kind: WriteAppend, Key: operation.Key, value: operation.Value, KeepsLifetime: true, basePosition: basePosition}, before)
}

func (s *WriteSet) reportSize(before keyState) {
	if !before.exists {
		before.size = kv.AbsentSize
	}
	s.Results.Append(kv.Result{Kind: kv.ResultPreviousSize, PreviousSize: before.size})
}

func addDelta(before keyState, operation *kv.Operation) (int64, error) {
	if !before.exists {
		return operation.Delta, nil
	}
	if before.size > maxIntegerBytes {
		return 0, kv.Errorf(kv.CodeInvalidArgument, "add to key %q: its value of %d bytes is not a decimal int64",
			operation.Key, before.size)
	}
	number, err := strconv.ParseInt(string(before.data), 10, 64)
	if err != nil {
		return 0, kv.Errorf(kv.CodeInvalidArgument, "add to key %q: its value is not a decimal int64", operation.Key)
	}
	sum := number + operation.Delta
	if (sum > number) != (operation.Delta > 0) {
		return 0, kv.Errorf(kv.CodeInvalidArgument, "add to key %q: delta %d overflows its int64 value",
			operation.Key, operation.Delta)
	}
	return sum, nil
}
