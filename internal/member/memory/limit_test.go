package memory

import (
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const gibibyte = 1 << 30

func TestSmallestLimitIsSelected(t *testing.T) {
	ram, cgroup := limit{cause: "RAM", totalBytes: 60 * gibibyte, isShared: true}, limit{cause: "cgroup", totalBytes: 12 * gibibyte, isShared: true}
	for _, test := range []struct {
		limits        []limit
		options       Options
		expectedCause string
		expectedBytes uint64
	}{
		{[]limit{ram}, Options{LocalMemberCount: 1}, "RAM", 60 * gibibyte},
		{[]limit{ram, cgroup}, Options{LocalMemberCount: 1}, "cgroup", 12 * gibibyte},
		{[]limit{ram, cgroup}, Options{LocalMemberCount: 3}, "cgroup shared by 3 members", 4 * gibibyte},
		{[]limit{ram, {cause: "RLIMIT_DATA", totalBytes: 9 * gibibyte}}, Options{LocalMemberCount: 3}, "RLIMIT_DATA", 9 * gibibyte},
		{[]limit{cgroup, {cause: "RLIMIT_AS", totalBytes: 13 * gibibyte, reservedBytes: 2 * gibibyte}}, Options{}, "RLIMIT_AS", 13 * gibibyte},
		{[]limit{ram, cgroup}, Options{LocalMemberCount: 3, LimitBytes: 10 * gibibyte}, "--memory-limit", 10 * gibibyte},
		{[]limit{ram, cgroup}, Options{LocalMemberCount: 3, LimitBytes: 20 * gibibyte}, "cgroup", 12 * gibibyte},
	} {
		if actual := selectLimit(test.limits, test.options); actual.cause != test.expectedCause || actual.totalBytes != test.expectedBytes {
			t.Errorf("limits %+v with options %+v give %+v, expected %d bytes by %q", test.limits, test.options, actual, test.expectedBytes, test.expectedCause)
		}
	}
}

func TestMachineLimitFollowsHugePagesAndStrictOvercommit(t *testing.T) {
	for machine, expectedBytes := range map[machineMemory]uint64{
		{ramBytes: 64 * gibibyte}:                                  60 * gibibyte,
		{ramBytes: 64 * gibibyte, hugetlbBytes: 48 * gibibyte}:     15 * gibibyte,
		{ramBytes: 64 * gibibyte, commitLimitBytes: 32 * gibibyte}: 30 * gibibyte,
		{ramBytes: 64 * gibibyte, commitLimitBytes: 96 * gibibyte}: 60 * gibibyte,
	} {
		if actual := selectLimit(machine.listLimits(new(procfs.ProcStatus), 0), Options{}); actual.totalBytes != expectedBytes {
			t.Errorf("%+v gives %+v, expected %d bytes", machine, actual, expectedBytes)
		}
	}
}

func TestLimitsIncludeRAMAndRlimits(t *testing.T) {
	for cause, resource := range map[string]int{"RLIMIT_DATA": unix.RLIMIT_DATA, "RLIMIT_AS": unix.RLIMIT_AS} {
		var original unix.Rlimit
		if err := unix.Getrlimit(resource, &original); err != nil {
			t.Fatal(err)
		}
		lowered := unix.Rlimit{Cur: min(original.Cur, 1<<50), Max: original.Max}
		if err := unix.Setrlimit(resource, &lowered); err != nil {
			t.Fatal(err)
		}
		limits, err := readLimits()
		_ = unix.Setrlimit(resource, &original)
		if err != nil || limits[0].cause != "RAM" || limits[0].usedBytes == 0 || !slices.ContainsFunc(limits, func(found limit) bool {
			return found.cause == cause && found.totalBytes == lowered.Cur && found.usedBytes > found.reservedBytes
		}) {
			t.Errorf("limits are %+v with error %v, expected RAM and %d bytes by %s", limits, err, lowered.Cur, cause)
		}
	}
}
