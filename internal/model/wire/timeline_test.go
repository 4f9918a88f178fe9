package wire

import (
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

func TestTimelinesKeepTheNewestThatHaveVersions(t *testing.T) {
	var timelines *Timelines
	for id := uint64(1); id <= 2*MaxTimelineCount; id++ {
		timelines = timelines.Append(Timeline{ID: 1000 + id, PreviousVersion: 10 * id}).Append(Timeline{ID: id, PreviousVersion: 10 * id})
	}
	const oldestID = MaxTimelineCount + 1
	for version, expected := range map[uint64]uint64{0: 0, 10 * oldestID: 0, 10*oldestID + 1: oldestID, 10*oldestID + 10: oldestID, 1 << 60: 2 * MaxTimelineCount} {
		if id := timelines.FindID(version); id != expected {
			t.Errorf("FindID(%d) = %d, expected %d", version, id, expected)
		}
	}
}

func TestOnlyAnotherTimelineOfAReachedVersionContradicts(t *testing.T) {
	timelines := &Timelines{List: []Timeline{{ID: 1, PreviousVersion: 10}, {ID: 2, PreviousVersion: 20}}}
	for name, test := range map[string]struct {
		version, timelineID uint64
		expected            bool
	}{
		"the same timeline":               {version: 20, timelineID: 1},
		"another timeline":                {version: 21, timelineID: 1, expected: true},
		"a version ahead of the history":  {version: 31, timelineID: 3},
		"a version before the list":       {version: 10, timelineID: 3},
		"a broker that knows no timeline": {version: 25},
	} {
		if actual := timelines.FindReassignedVersion(30, &Evidence{Head: kv.Token{Version: test.version}, TimelineID: test.timelineID}); (actual != 0) != test.expected {
			t.Errorf("%s: FindReassignedVersion = %d, expected a version: %t", name, actual, test.expected)
		}
	}
}
