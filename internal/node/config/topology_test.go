package config_test

import (
	"maps"
	"path/filepath"
	"testing"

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
	expectPreferredParents(t, "a1>ra1 a2>ra2 a3>ra1 b1>r1 b2>b1 c1>r2 c2>r3 ra1>kv0 ra2>kv1 r1>kv2 r2>kv0 r3>kv1", 4,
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
