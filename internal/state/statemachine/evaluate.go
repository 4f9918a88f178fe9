package statemachine

import (
	"strconv"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
)

// maxIntegerBytes is the length of the longest decimal int64, sign included.
const maxIntegerBytes = 20

// evaluateOperations replaces the set by the writes and results of valid operations on the keys of editor, for a commit with version.
// They depend on nothing else, so History can repeat a commit from its body.
func (s *writeSet) evaluateOperations(editor *tree.Editor, operations []kv.Operation, version uint64) {
	s.reset(editor, len(operations))
	sequence := kv.SequentialKeys{Version: version}
	for index := range operations {
		switch operation := &operations[index]; operation.Kind {
		case kv.OperationPut:
			s.addBlindWrite(convertPut(operation))
		case kv.OperationPutIfAbsent, kv.OperationPutIfPresent:
			s.evaluateConditionalPut(operation)
		case kv.OperationDelete:
			s.evaluateDelete(operation)
		case kv.OperationDeletePrefix, kv.OperationDeleteRawPrefix:
			s.addBlindWrite(write{kind: writeDeletePrefix, key: operation.Key})
		case kv.OperationAdd:
			s.evaluateAdd(operation)
		case kv.OperationAppend:
			s.evaluateAppend(operation)
		case kv.OperationPutSequential:
			put := convertPut(operation)
			put.key = sequence.GenerateKey(operation.Key)
			s.addBlindWrite(put)
		case kv.OperationPutGathered:
			s.addBlindWrite(write{kind: writePut, key: operation.Key, value: operation.Value, ttl: gatheredValueTTL})
		case kv.OperationDeleteRange:
			s.evaluateRangeDeletion(operation.Key, string(operation.Value))
		case kv.OperationMove, kv.OperationMoveOverwriting, kv.OperationCopy, kv.OperationCopyOverwriting:
			s.evaluateTransfer(operation)
		}
	}
}

// replayOperations repeats on editor the operations of the commit that succeeded at version.
func (s *writeSet) replayOperations(editor *tree.Editor, operations []kv.Operation, version uint64) {
	s.budget = rangeBudget{}
	s.evaluateOperations(editor, operations, version)
	for index := range s.writes {
		s.writes[index].applyTo(editor, version)
	}
}

func convertPut(put *kv.Operation) write {
	return write{kind: writePut, key: put.Key, value: put.Value, lease: put.Lease, ttl: put.TTL}
}

func (s *writeSet) evaluateConditionalPut(operation *kv.Operation) {
	before := s.readKey(operation.Key)
	isApplied := before.exists == (operation.Kind == kv.OperationPutIfPresent)
	s.results.Append(kv.Result{Kind: kv.ResultIsApplied, IsApplied: isApplied})
	if isApplied {
		s.addWrite(convertPut(operation), before)
	}
}

func (s *writeSet) evaluateDelete(operation *kv.Operation) {
	if !operation.ReportsSize {
		s.addBlindWrite(write{kind: writeDelete, key: operation.Key})
		return
	}
	before := s.readKey(operation.Key)
	s.reportSize(before)
	s.addWrite(write{kind: writeDelete, key: operation.Key, wasAbsent: !before.exists}, before)
}

func (s *writeSet) evaluateAdd(operation *kv.Operation) {
	before := s.readKey(operation.Key)
	var sum int64
	if s.err == nil {
		sum, s.err = addDelta(before, operation)
	}
	s.results.Append(kv.Result{Kind: kv.ResultSum, Sum: sum})
	start := len(s.digits)
	s.digits = strconv.AppendInt(s.digits, sum, 10)
	s.addWrite(write{kind: writePut, key: operation.Key, value: s.digits[start:], keepsLifetime: true}, before)
}

func (s *writeSet) evaluateAppend(operation *kv.Operation) {
	before := s.readKey(operation.Key)
	if operation.ReportsSize {
		s.reportSize(before)
	}
	if s.err == nil {
		s.err = kv.CheckLimit("value size in bytes after the append", before.size+len(operation.Value), kv.MaxValueBytes)
	}
	basePosition := int32(before.position)
	if !before.exists {
		basePosition = -1
	}
	s.addWrite(write{kind: writeAppend, key: operation.Key, value: operation.Value, keepsLifetime: true, basePosition: basePosition}, before)
}

func (s *writeSet) reportSize(before keyState) {
	if !before.exists {
		before.size = kv.AbsentSize
	}
	s.results.Append(kv.Result{Kind: kv.ResultPreviousSize, PreviousSize: before.size})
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
