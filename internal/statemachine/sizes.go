package statemachine

import "holloway.example/rootcast/internal/kv"

// reportSize returns the result of an operation with ReportsSize on a key that has v.
func (v plannedValue) reportSize() int64 {
	if !v.exists {
		return kv.AbsentSize
	}
	return int64(v.size)
}

// refuseSizeReports returns the error of a release below LevelIsolation, which takes the flag for a part of the kind.
func refuseSizeReports(operations []kv.Operation) error {
	for index := range operations {
		if operation := &operations[index]; operation.ReportsSize {
			return kv.Errorf(kv.CodeInvalidArgument, "unknown operation kind %d", operation.Kind|kv.ReportsSizeFlag)
		}
	}
	return nil
}

// omitAbsentDeletions keeps every deletion in operations, except those whose result in sums shows an absent key.
func omitAbsentDeletions(operations []kv.Operation, sums []int64) []kv.Operation {
	if len(sums) == 0 {
		return operations
	}
	var deletions []kv.Operation
	for _, operation := range operations {
		var result int64
		if operation.HasResult() {
			result, sums = sums[0], sums[1:]
		}
		if operation.Kind == kv.OperationDelete && result != kv.AbsentSize || isPrefixDeletion(operation.Kind) {
			deletions = append(deletions, operation)
		}
	}
	return deletions
}
