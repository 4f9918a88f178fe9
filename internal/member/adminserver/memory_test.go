package adminserver

import (
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

func TestMemoryLimitFollowsTheSmallestVoter(t *testing.T) {
	buildLimit := func(name string, size uint64) kv.MemoryLimit {
		return kv.MemoryLimit{Member: name, Cause: "cgroup", Bytes: 4 * size, QuotaBytes: 2 * size, LeaseQuotaBytes: size}
	}
	buildVoter := func(name string, size uint64) kv.MemberStatus {
		return kv.MemberStatus{Name: name, IsVoter: true, MemoryLimit: buildLimit(name, size)}
	}
	learner, unreachable := kv.MemberStatus{Name: "c", MemoryLimit: buildLimit("c", 1)}, kv.MemberStatus{Name: "c", IsVoter: true}
	for name, test := range map[string]struct {
		members           []kv.MemberStatus
		current, expected kv.MemoryLimit
	}{
		"first limit":                   {[]kv.MemberStatus{buildVoter("a", 5), buildVoter("b", 3), unreachable}, kv.MemoryLimit{}, buildLimit("b", 3)},
		"learner is ignored":            {[]kv.MemberStatus{buildVoter("a", 5), learner}, buildLimit("a", 4), buildLimit("a", 5)},
		"smallest voter was removed":    {[]kv.MemberStatus{buildVoter("a", 5), buildVoter("b", 6)}, buildLimit("c", 1), buildLimit("a", 5)},
		"no rise without every answer":  {[]kv.MemberStatus{buildVoter("a", 5), unreachable}, buildLimit("a", 4), buildLimit("a", 4)},
		"decrease without every answer": {[]kv.MemberStatus{buildVoter("a", 3), unreachable}, buildLimit("a", 4), buildLimit("a", 3)},
		"tie keeps the member":          {[]kv.MemberStatus{buildVoter("a", 4), buildVoter("b", 4)}, buildLimit("b", 4), buildLimit("b", 4)},
	} {
		if actual := selectMemoryLimit(test.members, test.current); actual != test.expected {
			t.Errorf("%s: the limit is %#v, expected %#v", name, actual, test.expected)
		}
	}
}
