package kv

import (
	"fmt"
	"math"
	"strings"
)

// AllKeys is the limit of a move or a copy of a whole prefix.
const AllKeys = math.MaxInt32

// Limits on the work that the moves, copies, range deletions and prefix conditions of one transaction cause.
// The moved and copied keys also count against MaxCommitOperations and MaxCommitBytes, separately from the operations.
const (
	// MaxScannedKeys bounds the keys that they visit.
	MaxScannedKeys = 1 << 20
	// MaxResultNameBytes bounds the names in its results, which are the keys without their prefix.
	MaxResultNameBytes = 16 << 10
)

// IsMove reports whether the kind is a move, with or without overwriting.
func (k OperationKind) IsMove() bool { return k == OperationMove || k == OperationMoveOverwriting }

// IsTransfer reports whether the kind is a move or a copy.
func (k OperationKind) IsTransfer() bool { return k >= OperationMove && k <= OperationCopyOverwriting }

// IsOverwriting reports whether the kind is a move or a copy that replaces existing keys.
func (k OperationKind) IsOverwriting() bool {
	return k == OperationMoveOverwriting || k == OperationCopyOverwriting
}

// AllowOverwrite returns a move or a copy that replaces existing destination keys. It leaves any other operation unchanged.
func (o Operation) AllowOverwrite() Operation {
	switch o.Kind {
	case OperationMove:
		o.Kind = OperationMoveOverwriting
	case OperationCopy:
		o.Kind = OperationCopyOverwriting
	}
	return o
}

func (o *Operation) validateTransfer() error {
	source, destination := o.Key, string(o.Value)
	for _, prefix := range []string{source, destination} {
		if err := ValidatePrefix(prefix); err != nil {
			return err
		}
	}
	if strings.HasPrefix(source, destination) || strings.HasPrefix(destination, source) {
		return Errorf(CodeInvalidArgument, "source prefix %.128q overlaps destination prefix %.128q", source, destination)
	}
	if o.Delta <= 0 {
		return Errorf(CodeInvalidArgument, "key limit of the move or copy of %.128q is %d, expected a positive number", source, o.Delta)
	}
	return nil
}

func (o *Operation) validateRange() error {
	if len(o.Value) == 0 || o.Key > string(o.Value) {
		return Errorf(CodeInvalidArgument, "range from %.128q has the end %.128q, expected a key that is not below its start", o.Key, o.Value)
	}
	return ValidateKey(o.Value)
}

// findRangePrefix returns a prefix of every key in the range [start, end).
func findRangePrefix(start string, end []byte) string {
	size := 0
	for size < min(len(start), len(end)) && start[size] == end[size] {
		size++
	}
	// end may be the PrefixEnd of a longer prefix.
	if size < len(start) && size+1 == len(end) && start[size]+1 == end[size] {
		for size++; size < len(start) && start[size] == 0xff; {
			size++
		}
	}
	return start[:size]
}

// maxSequenceSuffixBytes is the size of the longest suffix that SequentialKeys appends.
const maxSequenceSuffixBytes = len("18446744073709551615.99999")

func (o *Operation) validateSequentialPut() error {
	if err := ValidatePrefix(o.Key); err != nil {
		return err
	}
	return CheckLimit("size in bytes of a sequential put's prefix", len(o.Key), MaxKeyBytes-maxSequenceSuffixBytes)
}

// FormatSequentialKey returns the key of the first sequential put under prefix by the commit with version.
// It sorts after the keys of all earlier commits, and so can bound a range.
func FormatSequentialKey(prefix string, version uint64) string {
	key := append(append(make([]byte, 0, 128), prefix...), "00000000000000000000"...)
	for index := len(key) - 1; version > 0; index, version = index-1, version/10 {
		key[index] += byte(version % 10)
	}
	return string(key)
}

// SequentialKeys generates the keys of the sequential puts of the commit with Version.
type SequentialKeys struct {
	Version uint64
	// firstPrefix spares most commits the map.
	firstPrefix string
	counts      map[string]int
}

// GenerateKey returns the next key under prefix. From a prefix's second key on, it appends the put's index within that prefix.
func (s *SequentialKeys) GenerateKey(prefix string) string {
	key := FormatSequentialKey(prefix, s.Version)
	if s.firstPrefix == "" {
		s.firstPrefix = prefix
		return key
	}
	if s.counts == nil {
		s.counts = map[string]int{s.firstPrefix: 1}
	}
	if index := s.counts[prefix]; index > 0 {
		key = fmt.Sprintf("%s.%05d", key, index)
	}
	s.counts[prefix]++
	return key
}
