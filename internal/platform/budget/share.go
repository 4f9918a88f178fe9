package budget

// IsWithinShare is the rule for every resource that users share: a holder may have no more than remains free.
// held includes what the holder asks for, and total, which is the use of all holders, does not.
//
// So one holder gets at most half of what the others leave, and a holder that has nothing is refused only when
// nothing is free. journal/shares.md lists the resources.
func IsWithinShare[Amount ~int | ~int64 | ~uint64](held, total, limit Amount) bool {
	return held+total <= limit
}
