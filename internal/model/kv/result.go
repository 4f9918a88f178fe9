package kv

// ResultKind selects the field of a Result that is set.
type ResultKind uint8

// The kinds of result.
const (
	ResultNone ResultKind = iota
	ResultSum
	ResultPreviousSize
	ResultIsApplied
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
	}
	return ResultNone
}

// PackedResults is the results of a transaction in replies and deduplication records: one integer for
// each operation that has a result, in order. Its size therefore does not depend on the stored values.
type PackedResults []int64

// Append adds the result of the next operation.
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

// Unpack returns the result of each of operations, or nil if none has one. isValid is false if p does not match operations.
func (p PackedResults) Unpack(operations []Operation) (results []Result, isValid bool) {
	if len(p) > 0 {
		results = make([]Result, len(operations))
	}
	for index := range operations {
		result := Result{Kind: operations[index].GetResultKind()}
		switch {
		case result.Kind == ResultNone:
			continue
		case len(p) == 0:
			return nil, false
		case result.Kind == ResultSum:
			result.Sum = p[0]
		case result.Kind == ResultPreviousSize:
			result.PreviousSize = int(p[0])
		case result.Kind == ResultIsApplied:
			result.IsApplied = p[0] != 0
		}
		results[index], p = result, p[1:]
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
