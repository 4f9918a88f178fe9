package server

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// keyRange is [start, end). An empty end is above every key.
type keyRange struct{ start, end string }

// grantSet collects grants of one user.
type grantSet struct {
	grants []kv.Grant
	// needsRate omits the grants without a Rate.
	needsRate bool
}

func (s *grantSet) addGrants(grants iter.Seq[kv.Grant]) {
	const recentCount = 8 // Most repeats are adjacent.
	for grant := range grants {
		if (grant.Rate != 0 || !s.needsRate) && !slices.Contains(s.grants[max(len(s.grants)-recentCount, 0):], grant) {
			s.grants = append(s.grants, grant)
		}
	}
}

// listGrants returns each grant once, in prefix order.
func (s *grantSet) listGrants() []kv.Grant {
	slices.SortFunc(s.grants, comparePrefixes)
	return slices.Compact(s.grants)
}

func comparePrefixes(a, b kv.Grant) int { return strings.Compare(a.Prefix, b.Prefix) }

// listWrittenGrants returns in prefix order the grants of access that cover a key which the encoded wire.CommitBody may write.
// It visits the grants within overlapping ranges once.
func listWrittenGrants(access kv.Access, body []byte, needsRate bool) []kv.Grant {
	written := grantSet{needsRate: needsRate}
	var ranges []keyRange
	addPrefix := func(prefix string) { ranges = append(ranges, keyRange{prefix, string(kv.PrefixEnd([]byte(prefix)))}) }
	wire.VisitOperations(body, func(operation kv.Operation) {
		switch kind := operation.Kind; {
		case kind == kv.OperationDeleteRange:
			ranges = append(ranges, keyRange{operation.Key, string(operation.Value)})
		case kind == kv.OperationDeletePrefix || kind == kv.OperationDeleteRawPrefix:
			addPrefix(operation.Key)
		case kind.IsMove():
			addPrefix(operation.Key)
			addPrefix(string(operation.Value))
		case kind.IsTransfer():
			addPrefix(string(operation.Value))
		case !kind.IsLeaseOperation():
			written.addGrants(access.FindEnclosingGrants(operation.Key))
		}
	})
	slices.SortFunc(ranges, func(a, b keyRange) int { return cmp.Compare(a.start, b.start) })
	visitedEnd := ""
	for _, r := range ranges {
		written.addGrants(access.FindEnclosingGrants(r.start))
		written.addGrants(access.FindGrantsInRange(max(r.start, visitedEnd), r.end))
		if r.end == "" {
			break
		}
		visitedEnd = max(visitedEnd, r.end)
	}
	return written.listGrants()
}
