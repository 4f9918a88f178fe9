package config_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/node/config"
)

func countByDepth(t *testing.T, file *config.File) map[int]int {
	t.Helper()
	cluster, err := file.Resolve()
	if err != nil {
		t.Fatal(err)
	}
	counts := map[int]int{}
	for _, broker := range cluster.Brokers {
		counts[broker.Depth]++
	}
	return counts
}

func TestDepthsOfTwelveThousandBrokers(t *testing.T) {
	compute, relays := config.BrokerRange{Names: "compute[1-12000]"}, config.BrokerRange{Names: "relay[1-32]", IsDedicated: true}
	for name, test := range map[string]struct {
		fanout   *int
		ranges   []config.BrokerRange
		expected map[int]int
	}{
		"chosen fanout":            {new(config.ChooseFanout(12000)), []config.BrokerRange{compute}, map[int]int{1: 110, 2: 11890}},
		"no fanout, as in 0.8.0":   {nil, []config.BrokerRange{compute}, map[int]int{1: 64, 2: 4096, 3: 7840}},
		"dedicated relays":         {nil, []config.BrokerRange{compute, relays}, map[int]int{1: 32, 2: 12000}},
		"dedicated, with a fanout": {new(100), []config.BrokerRange{relays, compute}, map[int]int{1: 32, 2: 3200, 3: 8800}},
	} {
		file := newFile(3, 0, test.ranges...)
		file.Fanout = test.fanout
		if actual := countByDepth(t, file); !maps.Equal(actual, test.expected) {
			t.Errorf("%s: broker counts by depth are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestDedicatedRelaysServeTheirGroupOrAllOthers(t *testing.T) {
	expectPreferredParents(t, "a1>ra1 a2>ra2 a3>ra2 b1>r2 b2>b1 c1>r1 c2>r3 ra1>kv1 ra2>kv2 r1>kv1 r2>kv2 r3>kv0", 4,
		config.BrokerRange{Names: "a[1-3]", Group: "a"}, config.BrokerRange{Names: "b[1-2]", Group: "b"}, config.BrokerRange{Names: "c[1-2]"},
		config.BrokerRange{Names: "ra[1-2]", Group: "a", IsDedicated: true}, config.BrokerRange{Names: "r[1-3]", IsDedicated: true})
}

func TestInitializeWritesFanoutUnlessRelaysAreDedicated(t *testing.T) {
	for _, isDedicated := range []bool{false, true} {
		file := newFile(3, 0, config.BrokerRange{Names: "first", IsDedicated: isDedicated}, config.BrokerRange{Names: "compute[1-2]"})
		file.Fanout = nil
		path := filepath.Join(t.TempDir(), "cluster.toml")
		if _, err := config.Initialize(path, file, config.IssueOptions{}); err != nil {
			t.Fatal(err)
		}
		loaded, err := config.Load(path)
		if err != nil || loaded.Brokers[0].IsDedicated != isDedicated || (file.Fanout == nil) != isDedicated {
			t.Errorf("with dedicated = %t: Load = %+v, %v, and fanout is %v", isDedicated, loaded, err, file.Fanout)
		}
	}
}

type treeRole struct {
	depth   int
	isRelay bool
}

// computeOldestRoles is the tree of release 0.8.0, which assigns parents in turn.
func computeOldestRoles(brokers []config.Broker, fanout int) map[string]treeRole {
	roles, groups := map[string]treeRole{}, map[string][]string{}
	var ungrouped []string
	for _, broker := range brokers {
		if groups[broker.Group] = append(groups[broker.Group], broker.Name); broker.Group == "" || len(groups[broker.Group]) == 1 {
			ungrouped = append(ungrouped, broker.Name)
		}
	}
	attachLevels := func(parents, names []string) {
		for len(names) > 0 {
			level := names[:min(len(parents)*fanout, len(names))]
			for index, name := range level {
				parent := parents[index%min(len(parents), max(2, (len(level)+fanout-1)/fanout))]
				roles[parent], roles[name] = treeRole{roles[parent].depth, true}, treeRole{depth: roles[parent].depth + 1}
			}
			parents, names = level, names[len(level):]
		}
	}
	roots := ungrouped[:min(fanout, len(ungrouped))]
	for _, name := range roots {
		roles[name] = treeRole{depth: 1}
	}
	attachLevels(roots, ungrouped[len(roots):])
	delete(groups, "")
	for _, group := range groups {
		attachLevels(group[:1], group[1:])
	}
	return roles
}

// With equal depths and relays, each parent that one release lists is valid in the other.
func TestDepthsAndRelaysAreThoseOfOldestRelease(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fanout := rapid.IntRange(1, 12).Draw(t, "fanout")
		cluster, err := newFile(3, fanout, drawRanges(t, false)...).Resolve()
		if err != nil {
			t.Fatal(err)
		}
		expected := computeOldestRoles(cluster.Brokers, fanout)
		for _, broker := range cluster.Brokers {
			if actual := (treeRole{broker.Depth, broker.IsRelay}); actual != expected[broker.Name] {
				t.Fatalf("%s has %+v, expected %+v", broker.Name, actual, expected[broker.Name])
			}
		}
	})
}

func listPreferredParents(t *testing.T, fanout int, brokers []config.BrokerRange) map[string]string {
	t.Helper()
	cluster, err := newFile(5, fanout, brokers...).Resolve()
	if err != nil {
		t.Fatal(err)
	}
	parents := map[string]string{}
	for _, broker := range cluster.Brokers {
		if parents[broker.Name] = cluster.GetPreferredParent(&broker); broker.CountChildren() > fanout {
			t.Fatalf("%s has %d children at fanout %d", broker.Name, broker.CountChildren(), fanout)
		}
	}
	return parents
}

func TestChangeMovesProportionalShare(t *testing.T) {
	const brokerCount, rackSize, fanout = 4000, 40, 64
	random := rand.New(rand.NewPCG(1, 2))
	for layout, describeBroker := range map[string]func(index int) config.BrokerRange{
		"numbered":     func(index int) config.BrokerRange { return config.BrokerRange{Names: fmt.Sprint("compute", index+1)} },
		"random names": func(int) config.BrokerRange { return config.BrokerRange{Names: fmt.Sprintf("ip-%x", random.Uint64())} },
		"racks": func(index int) config.BrokerRange {
			return config.BrokerRange{Names: fmt.Sprint("compute", index+1), Group: fmt.Sprint(index / rackSize)}
		},
		"dedicated relays": func(index int) config.BrokerRange {
			return config.BrokerRange{Names: fmt.Sprint("compute", index+1), IsDedicated: index < fanout}
		},
	} {
		var extended []config.BrokerRange
		for index := range brokerCount + rackSize {
			extended = append(extended, describeBroker(index))
		}
		brokers := extended[:brokerCount]
		original := listPreferredParents(t, fanout, brokers)
		for change, test := range map[string]struct {
			brokers      []config.BrokerRange
			maxMoveCount int
		}{
			"a leaf is retired":  {slices.Concat(brokers[:101], brokers[102:]), 10},
			"a relay is retired": {brokers[1:], 4 * fanout},
			"a rack is removed":  {slices.Concat(brokers[:5*rackSize], brokers[6*rackSize:]), 4 * fanout},
			"a rack is added":    {extended, 4 * fanout},
		} {
			moveCount := 0
			for name, parent := range listPreferredParents(t, fanout, test.brokers) {
				if original[name] != "" && original[name] != parent {
					moveCount++
				}
			}
			if moveCount > test.maxMoveCount {
				t.Errorf("%s: when %s, %d brokers move, expected at most %d", layout, change, moveCount, test.maxMoveCount)
			}
		}
	}
}

func TestRacksBeyondFanoutSpreadOverAllTopRelays(t *testing.T) {
	var racks []config.BrokerRange
	for index := range 300 {
		racks = append(racks, config.BrokerRange{Names: fmt.Sprintf("r%dn[1-40]", index), Group: fmt.Sprint(index)})
	}
	cluster, err := newFile(5, 110, racks...).Resolve()
	if err != nil {
		t.Fatal(err)
	}
	for _, broker := range cluster.Brokers {
		if broker.CountChildren() > 39+2 {
			t.Errorf("%s has %d children, expected its rack and at most two other relays", broker.Name, broker.CountChildren())
		}
	}
}
