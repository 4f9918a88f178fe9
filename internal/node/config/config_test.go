package config_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
)

const sampleFile = `format = 1
store_id = "9f3a6c1e02b4d7a8"
fanout = 2
quota = "1.5GiB"

[[members]]
name = "kv1"
address = "10.0.0.1:7400"

[[members]]
name = "kv2"
address = "kv2.example:7400"

[[members]]
name = "kv3"
address = "[fd00::3]:7400"

[[brokers]]
names = "compute[008-010,7]"

[[brokers]]
names = "big-[1-2]"
host = "10.0.1.1"
port = 8000
group = "big"
`

func TestParseExpandsRanges(t *testing.T) {
	cluster, err := config.Parse([]byte(sampleFile))
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, broker := range cluster.Brokers {
		actual = append(actual, fmt.Sprint(broker.Name, " ", broker.Address, " ", broker.Depth, " ", broker.IsRelay))
	}
	expected := []string{
		"compute008 compute008:7401 1 true", "compute009 compute009:7401 1 true", "compute010 compute010:7401 2 false",
		"compute7 compute7:7401 2 false", "big-1 10.0.1.1:8000 2 true", "big-2 10.0.1.1:8001 3 false",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("brokers = %q, expected %q", actual, expected)
	}
	if cluster.StoreID != 0x9f3a6c1e02b4d7a8 || cluster.QuotaBytes != 3<<29 {
		t.Errorf("store ID = %s, quota = %d", cluster.StoreID, cluster.QuotaBytes)
	}
	fromWindows, err := config.Parse([]byte("\ufeff" + strings.ReplaceAll(sampleFile, "\n", "\r\n")))
	if err != nil || !reflect.DeepEqual(fromWindows, cluster) {
		t.Errorf("with BOM and CRLF: %+v, %v; expected %+v", fromWindows, err, cluster)
	}
}

func TestParseErrorNamesTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"format = 1", "", `"format" is missing`},
		{"format = 1", "format = 2\nshards = 4", "format is 2"},
		{"9f3a6c1e02b4d7a8", "9f3a", `store_id is "9f3a"`},
		{"fanout = 2", "# comment\rfanout = 2", "control character"},
		{"fanout = 2", "fanout = 0", "fanout is 0"},
		{"fanout = 2", `fanout = "two"`, "line 3"},
		{"fanout = 2", "fanout = 2\nfanout = 3", "line 4"},
		{"fanout = 2", "fan_out = 2", `unknown key "fan_out"`},
		{"group =", "rack =", `unknown key "brokers.rack"`},
		{"fanout = 2", "fanout = 2\nFanout = 3", `keys "fanout" and "Fanout" differ only in case`},
		{"[[brokers]]", "[[Brokers]]\nnames = \"extra\"\n[[brokers]]", `keys "Brokers" and "brokers"`},
		{"fanout = 2", "denials = []\n\"denial\u017f\" = []", `write both as "denials"`},
		{"fanout = 2", `denials = [{name = "kv2", Name = "kv3", min_generation = 1}]`, `write both as "denials.name"`},
		{"kv2.example:7400", "[::ffff:10.0.0.1]:07400", "have the same address"},
		{"1.5GiB", "1,5GiB", `quota is "1,5GiB"`},
		{`name = "kv2"`, `name = "KV1"`, `duplicate node name "KV1"`},
		{`name = "kv2"`, `name = "compute009"`, `duplicate node name "compute009"`},
		{`name = "kv2"`, `name = "../kv2"`, `node name "../kv2"`},
		{`name = "kv2"`, "", `"kv2.example:7400" has no name`},
		{`name = "kv2"`, `name = "admin"`, "reserved"},
		{"fanout = 2", `denials = [{name = "kv2"}]`, "min_generation is 0"},
		{"10.0.0.1:7400", "10.0.0.1", `address "10.0.0.1"`},
		{"10.0.0.1:7400", "10.0.0.256:7400", `address "10.0.0.256:7400"`},
		{"10.0.0.1:7400", "0.0.0.0:7400", `address "0.0.0.0:7400"`},
		{"10.0.0.1:7400", "10.0.1.1:8001", `"kv1" and "big-2" have the same address`},
		{"port = 8000", "port = 65535", `address "10.0.1.1:65536"`},
		{"[008-010,7]", "[010-008]", `range "010-008"`},
		{"[008-010,7]", "[1-4", "malformed range"},
		{"[008-010,7]", "[1-4000000000]", "limit of 100000 brokers"},
	} {
		_, err := config.Parse([]byte(strings.Replace(sampleFile, test.old, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q: error = %v, expected it to contain %q", test.replacement, err, test.expected)
		}
	}
}

func newFile(memberCount, fanout int, brokers ...config.BrokerRange) *config.File {
	file := &config.File{Format: config.Format, StoreID: config.NewStoreID().String(), Fanout: &fanout, Brokers: brokers}
	for index := range memberCount {
		file.Members = append(file.Members, config.Member{Name: fmt.Sprint("kv", index), Address: fmt.Sprintf("kv%d:7400", index)})
	}
	return file
}

func drawRanges(t *rapid.T, mayBeDedicated bool) []config.BrokerRange {
	var ranges []config.BrokerRange
	for index := range rapid.IntRange(1, 8).Draw(t, "range count") {
		ranges = append(ranges, config.BrokerRange{
			Names:       fmt.Sprintf("range%d-[1-%d]", index, rapid.IntRange(1, 40).Draw(t, "broker count")),
			Group:       rapid.SampledFrom([]string{"", "a", "b", "c"}).Draw(t, "group"),
			IsDedicated: mayBeDedicated && rapid.IntRange(0, 5).Draw(t, "dedicated if 5") == 5,
		})
	}
	return ranges
}

func TestEveryParentIsAListeningNodeOfLowerDepth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ranges := drawRanges(t, true)
		memberCount, fanout := rapid.SampledFrom([]int{1, 3, 5}).Draw(t, "member count"), rapid.IntRange(1, 9).Draw(t, "fanout")
		cluster, err := newFile(memberCount, fanout, ranges...).Resolve()
		if err != nil {
			t.Fatal(err)
		}
		childCounts := map[string]int{}
		for _, broker := range cluster.Brokers {
			parents, seen := cluster.ListParents(&broker), map[string]bool{}
			if preferred := cluster.GetPreferredParent(&broker); preferred != parents[0].Name {
				t.Fatalf("%s prefers %s, and has parents %v", broker.Name, preferred, parents)
			}
			if !broker.IsDedicated {
				childCounts[parents[0].Name]++
			} else if broker.Depth != 1 {
				t.Fatalf("the dedicated relay %s has depth %d", broker.Name, broker.Depth)
			}
			for index, endpoint := range parents {
				parent, err := cluster.FindBroker(endpoint.Name)
				isMember := err != nil
				if seen[endpoint.Name] || isMember != (index >= len(parents)-memberCount) ||
					!isMember && (!parent.IsRelay || parent.Depth >= broker.Depth) {
					t.Fatalf("%s at depth %d has parents %v", broker.Name, broker.Depth, parents)
				}
				seen[endpoint.Name] = true
			}
		}
		// The first broker of a group has children inside and outside its group.
		if count := slices.Max(append(slices.Collect(maps.Values(childCounts)), 0)); count > 2*fanout {
			t.Fatalf("a node has %d children at fanout %d", count, fanout)
		}
	})
}

func TestFullScaleTreeIsBalanced(t *testing.T) {
	cluster, err := newFile(5, 64, config.BrokerRange{Names: "compute[0001-4000]"}).Resolve()
	if err != nil {
		t.Fatal(err)
	}
	childCounts, fallbackCounts := map[string]int{}, map[[2]string]int{}
	for _, broker := range cluster.Brokers {
		if broker.Depth > 2 {
			t.Fatalf("%s has depth %d", broker.Name, broker.Depth)
		}
		parents := cluster.ListParents(&broker)
		childCounts[parents[0].Name]++
		fallbackCounts[[2]string{parents[0].Name, parents[1].Name}]++
	}
	for name, count := range childCounts {
		if isMember := strings.HasPrefix(name, "kv"); count > 64 || isMember && count > 13 {
			t.Errorf("%s has %d children", name, count)
		}
	}
	for names, count := range fallbackCounts {
		if count > 4 {
			t.Errorf("a failure of %s moves %d children to %s", names[0], count, names[1])
		}
	}
}

func expectPreferredParents(t *testing.T, expected string, fanout int, brokers ...config.BrokerRange) {
	t.Helper()
	cluster, err := newFile(3, fanout, brokers...).Resolve()
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, broker := range cluster.Brokers {
		actual = append(actual, broker.Name+">"+cluster.ListParents(&broker)[0].Name)
	}
	if strings.Join(actual, " ") != expected {
		t.Errorf("parents = %q, expected %q", actual, expected)
	}
}

func TestGroupIsTheSubtreeOfItsFirstBroker(t *testing.T) {
	expectPreferredParents(t, "a1>kv1 a2>a1 a3>a1 a4>a2 a5>a3 b1>kv2 b2>b1 c1>a1 c2>c1 b3>b1", 2,
		config.BrokerRange{Names: "a[1-5]", Group: "a"}, config.BrokerRange{Names: "b[1-2]", Group: "b"},
		config.BrokerRange{Names: "c[1-2]", Group: "c"}, config.BrokerRange{Names: "b3", Group: "b"})
}

func TestInitializeNeverOverwrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "cluster.toml")
	if _, err := config.Initialize(path, newFile(2, 64), config.IssueOptions{}); err == nil {
		t.Error("accepted 2 members")
	}
	if _, err := os.Stat(filepath.Dir(path)); err == nil {
		t.Error("an invalid file created the output directory")
	}
	created, err := config.Initialize(path, newFile(3, 64, config.BrokerRange{Names: "compute[1-2]"}), config.IssueOptions{})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := config.Initialize(path, newFile(3, 64), config.IssueOptions{}); err == nil || !strings.Contains(err.Error(), "already exists") {
		t.Errorf("second Initialize = %v", err)
	}
	if loaded, err := config.Load(path); err != nil || !reflect.DeepEqual(loaded, created) {
		t.Errorf("Load = %+v, %v; expected %+v", loaded, err, created)
	}
	for name, role := range map[string]event.Role{"admin": event.RoleAdmin, "kv2": event.RoleMember, "compute2": event.RoleBroker} {
		loaded, err := credentials.Load(credentials.Path(config.CredentialsDirectory(path), name))
		if err != nil || loaded.Identity.Role != role {
			t.Errorf("credentials of %s: %v; expected role %s", name, err, role)
		}
	}
}

// BenchmarkFindOwnParents times what a broker does at each start and reload.
func BenchmarkFindOwnParents(b *testing.B) {
	for _, brokerCount := range []int{4000, 12000, 20000, config.MaxBrokerCount - 2} {
		text := strings.Replace(sampleFile, "fanout = 2", fmt.Sprint("fanout = ", config.ChooseFanout(brokerCount)), 1)
		contents := []byte(strings.Replace(text, "[008-010,7]", fmt.Sprintf("[00001-%d]", brokerCount), 1))
		b.Run(fmt.Sprint(brokerCount), func(b *testing.B) {
			for b.Loop() {
				cluster, err := config.Parse(contents)
				if err != nil {
					b.Fatal(err)
				}
				cluster.ListParents(&cluster.Brokers[brokerCount-1])
			}
		})
	}
}
