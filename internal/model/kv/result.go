package kv

import (
	"bytes"
	"encoding/binary"
)

// ResultKind selects the field of a Result that is set.
type ResultKind uint8

// The kinds of result.
const (
	ResultNone ResultKind = iota
	ResultSum
	ResultPreviousSize
	ResultIsApplied
	ResultKey
	ResultTransfer
)

// AbsentSize is the size that is reported for an absent key.
const AbsentSize = -1

// Result is what one operation of an applied transaction reports.
type Result struct {
	Kind ResultKind
	// IsApplied is false if a conditional put was skipped.
	IsApplied bool
	// Sum is the new value of an add.
	Sum int64
	// PreviousSize is the size of the value before an operation with ReportsSize, or AbsentSize.
	PreviousSize int
	// Key is the key of a sequential put.
	Key string
	// Count is the number of keys that a move or a copy wrote. Keys has those destination keys
	// in order, or only the first ones if the commit's names exceed MaxResultNameBytes.
	Count int
	Keys  []string
}

// GetResultKind returns the kind of the operation's result, which the store's state does not affect.
func (o *Operation) GetResultKind() ResultKind {
	switch {
	case o.Kind == OperationAdd:
		return ResultSum
	case o.ReportsSize:
		return ResultPreviousSize
	case o.Kind.IsConditionalPut():
		return ResultIsApplied
	case o.Kind == OperationPutSequential:
		return ResultKey
	case o.Kind.IsTransfer():
		return ResultTransfer
	}
	return ResultNone
}

// PackedResults is the results of a transaction in replies and deduplication records: one integer for each operation that has a
// result, in order. A sequential put has none, because its key follows from the version. The integer of a move or a copy
// has its count above the low nameSizeBits, which are the size of its names. Those follow in words, each preceded by its size.
// A relay of any release can therefore forward them.
type PackedResults []int64

const (
	nameSizeBits = 16
	wordBytes    = 8
)

// ComputeNameWords returns the room for names in the results of operationCount operations. A reply has at most MaxCommitOperations integers.
func ComputeNameWords(operationCount int) int {
	return min(MaxResultNameBytes/wordBytes, MaxCommitOperations-operationCount)
}

// AppendTransfer adds the result of a move or a copy, with the first names that fit in maxWordCount words.
func (p *PackedResults) AppendTransfer(names []string, maxWordCount int) (wordCount int) {
	encoded := make([]byte, 0, 64)
	for _, name := range names {
		extended := append(binary.AppendUvarint(encoded, uint64(len(name))), name...)
		if len(extended) > maxWordCount*wordBytes {
			break
		}
		encoded = extended
	}
	*p = append(*p, int64(len(names)<<nameSizeBits|len(encoded)))
	for ; wordCount*wordBytes < len(encoded); wordCount++ {
		var word [wordBytes]byte
		copy(word[:], encoded[wordCount*wordBytes:])
		*p = append(*p, int64(binary.LittleEndian.Uint64(word[:])))
	}
	return wordCount
}

// unpackTransfer fills result from the start of p, which is not empty.
func (p PackedResults) unpackTransfer(destination string, result *Result) (wordCount int, isValid bool) {
	size := int(p[0] & (1<<nameSizeBits - 1))
	result.Count, wordCount = int(p[0]>>nameSizeBits), (size+wordBytes-1)/wordBytes
	if wordCount >= len(p) {
		return 0, false
	}
	encoded := make([]byte, 0, wordCount*wordBytes)
	for _, word := range p[1 : 1+wordCount] {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(word))
	}
	for names := bytes.NewBuffer(encoded[:size]); names.Len() > 0; {
		nameSize, err := binary.ReadUvarint(names)
		if err != nil || nameSize > uint64(names.Len()) {
			return 0, false
		}
		result.Keys = append(result.Keys, destination+string(names.Next(int(nameSize))))
	}
	return wordCount, len(result.Keys) <= result.Count
}

// Append adds the result of the next operation, unless that is a move or a copy.
func (p *PackedResults) Append(result Result) {
	switch result.Kind {
	case ResultSum:
		*p = append(*p, result.Sum)
	case ResultPreviousSize:
		*p = append(*p, int64(result.PreviousSize))
	case ResultIsApplied:
		var packed int64
		if result.IsApplied {
			packed = 1
		}
		*p = append(*p, packed)
	}
}

// Unpack returns the result of each of the operations of the commit with version, or nil if none has one.
// isValid is false if p does not match operations.
func (p PackedResults) Unpack(operations []Operation, version uint64) (results []Result, isValid bool) {
	sequence := SequentialKeys{Version: version}
	for index := range operations {
		operation := &operations[index]
		kind := operation.GetResultKind()
		if kind == ResultNone {
			continue
		}
		if results == nil {
			results = make([]Result, len(operations))
		}
		result := &results[index]
		switch result.Kind = kind; {
		case kind == ResultKey:
			result.Key = sequence.GenerateKey(operation.Key)
			continue
		case len(p) == 0:
			return nil, false
		case kind == ResultSum:
			result.Sum = p[0]
		case kind == ResultPreviousSize:
			result.PreviousSize = int(p[0])
		case kind == ResultIsApplied:
			result.IsApplied = p[0] != 0
		case kind == ResultTransfer:
			wordCount, isValid := p.unpackTransfer(string(operation.Value), result)
			if !isValid {
				return nil, false
			}
			p = p[wordCount:]
		}
		p = p[1:]
	}
	return results, len(p) == 0
}

// AppendSums appends each Sum and each PreviousSize in results to sums.
func AppendSums(sums []int64, results []Result) []int64 {
	for _, result := range results {
		switch result.Kind {
		case ResultSum:
			sums = append(sums, result.Sum)
		case ResultPreviousSize:
			sums = append(sums, int64(result.PreviousSize))
		}
	}
	return sums
}

// ListApplied returns the IsApplied of each conditional put in results, in order.
func ListApplied(results []Result) (applied []bool) {
	for _, result := range results {
		if result.Kind == ResultIsApplied {
			applied = append(applied, result.IsApplied)
		}
	}
	return applied
}
