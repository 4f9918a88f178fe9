package kv

// The quota marker is in a field that the first operation's kind does not use, so that a
// store below feature level 5 ignores it. Its values are part of the wire and disk formats.
const (
	quotaMarkerValue = "QUOTA"
	quotaMarkerDelta = -0x51554f5441
)

// SetQuotaMarker makes a commit of operations fail unless it fits the quotas after each operation that
// adds bytes, without credit for prefix deletions. It is for separate writes that share a commit.
func SetQuotaMarker(operations []Operation) {
	if first := &operations[0]; first.Kind == OperationAdd {
		first.Value = []byte(quotaMarkerValue)
	} else {
		first.Delta = quotaMarkerDelta
	}
}

// HasQuotaMarker reports whether SetQuotaMarker was called for operations, which must not be empty.
func HasQuotaMarker(operations []Operation) bool {
	first := &operations[0]
	if first.Kind == OperationAdd {
		return string(first.Value) == quotaMarkerValue
	}
	return first.Delta == quotaMarkerDelta
}
