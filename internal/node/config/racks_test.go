package config_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/node/config"
)

const slurmTopology = `# generated
switchname=s0 NODES=tux[000-009,015] LinkSpeed=100 # comment

SwitchName = s1 \
   Nodes=tux[010-014],\
tux[016-019]
SwitchName="s2" Nodes="gpu[1-2]n[9-10], login1" \ # comment
  LinkSpeed=1
	SwitchName=s3	Nodes=tux020,tux000
Include more.conf
SwitchName=middle Switches=s[0-1]
SwitchName=top Switches=middle,s[2-4]`

func readRacks(t *testing.T, contents string) (string, error) {
	directory := t.TempDir()
	for name, contents := range map[string]string{"topology.conf": contents, "more.conf": "SwitchName=s4 Nodes=n1-ib,n2-ib\\"} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	racks, err := config.ReadSlurmTopology(filepath.Join(directory, "topology.conf"))
	var descriptions []string
	for _, rack := range racks {
		descriptions = append(descriptions, rack.Name+"="+strings.Join(config.FoldNames(rack.Hosts), ","))
	}
	return strings.Join(descriptions, " "), err
}

func TestReadSlurmTopology(t *testing.T) {
	const switches = "s0=tux[000-009,015] s1=tux[010-014,016-019] s2=gpu1n[9-10],gpu2n[9-10],login1 s3=tux[020,000] s4=n[1-2]-ib"
	for _, test := range []struct{ name, contents, expected string }{
		{"switches", slurmTopology, switches},
		{"BOM and CRLF", "\ufeff" + strings.ReplaceAll(slurmTopology, "\n", "\r\n"), switches},
		{"CR", strings.ReplaceAll(slurmTopology, "\n", "\r"), switches},
		{"blocks", "BlockName=b1 Nodes=n[01-18]\nBlockName=empty\nBlockName=b2 Nodes=n[19-36]\nBlockSizes=18,36\n", "b1=n[01-18] b2=n[19-36]"},
		{"empty switch", "SwitchName=s0 Nodes=n0\nSwitchName=s1 Level=0 Nodes=(null)\nSwitchName=top Nodes=n0 Switches=s[0-1]\n", "s0=n0"},
		{"bare switch", "SwitchName=s0 Nodes = n0\nSwitchName=s1\nSwitchName=top Switches=s[0-1]\n", "s0=n0"},
		{"empty values", "SwitchName=s0 Nodes=n0\nSwitchName=s1 Level=0 Nodes=\nSwitchName=top Nodes= Switches=s1\n", "s0=n0"},
		{"aggregated block", "BlockName=b1 Nodes=n1\nBlockName=b2 Nodes=n2\nAggregatedBlock=b[1-2] BlockIndex=2 Nodes=n[1-2] BlockSize=2\n", "b1=n1 b2=n2"},
		{"ring and torus", "RingName=r1 Nodes=n[1-2] RingSize=2\nTorusName=t1 Dims=1x1x2 Nodes=n[3-4]\n", "r1=n[1-2] t1=n[3-4]"},
		{"scontrol", "SwitchName=s0 Level=0 LinkSpeed=1 Nodes=n[0-3]\nSwitchName=top Level=1 LinkSpeed=1 Nodes=n[0-3] Switches=s0\n", "s0=n[0-3]"},
	} {
		if actual, err := readRacks(t, test.contents); err != nil || actual != test.expected {
			t.Errorf("%s: racks are %q with error %v, expected %q", test.name, actual, err, test.expected)
		}
	}
}

func TestNestedIncludeIsRelativeToTheFirstFile(t *testing.T) {
	directory := t.TempDir()
	files := fstest.MapFS{
		"topology.conf": {Data: []byte("Include sub/a.conf")}, "sub/a.conf": {Data: []byte("Include sub/b.conf")},
		"sub/b.conf": {Data: []byte("SwitchName=s0 Nodes=n0")},
	}
	if err := os.CopyFS(directory, files); err != nil {
		t.Fatal(err)
	}
	if racks, err := config.ReadSlurmTopology(filepath.Join(directory, "topology.conf")); err != nil || len(racks) != 1 {
		t.Errorf("racks are %+v with error %v, expected one", racks, err)
	}
}

func TestSlurmTopologyErrorNamesTheCause(t *testing.T) {
	for contents, expected := range map[string]string{
		"# empty\n":                                      "no switch or block with Nodes",
		"SwitchName=s0\nNodes=n1":                        "line 2: expected SwitchName",
		"SwitchName=s0 Nodes=n1\nNodes=n2":               "line 2: expected SwitchName",
		"SwitchName=s0 Node=n1":                          `unknown key "Node"`,
		"SwitchName=s0 Nodes=n1 nodes=n2":                `duplicate key "nodes"`,
		"SwitchName=s0 Nodes=n1, n2":                     `expected KEY=VALUE at "n2"`,
		"SwitchName=s0 Nodes=n[1-":                       "malformed range",
		"SwitchName=s0 Nodes=n[1-999999]":                "limit of 100000",
		"SwitchName=s0 Nodes=n1\nSwitchName=s0 Nodes=n2": `duplicate switch or block "s0"`,
		"SwitchName=top Switches=s0":                     `"s0", which no SwitchName defines`,
		"Include topology.conf":                          "nested more than 16 deep",
		"Include absent.conf":                            "no such file",
		"- topology: first\n":                            "expected KEY=VALUE",
	} {
		if _, err := readRacks(t, contents); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error = %v, expected it to contain %q", contents, err, expected)
		}
	}
}

func TestAddRacks(t *testing.T) {
	file := newFile(1, 3, config.BrokerRange{Names: "login"}, config.BrokerRange{Names: "a[1-3]", Host: "machine", Port: 8000},
		config.BrokerRange{Names: "relay", IsDedicated: true})
	err := file.AddRacks([]config.Rack{
		{Name: "first", Hosts: []string{"KV0", "a2", "a3", "relay", "a4"}},
		{Name: "large", Hosts: []string{"a4", "b1", "b2", "b3", "b4", "b5", "b6"}},
	})
	expected := []config.BrokerRange{
		{Names: "relay", IsDedicated: true},
		{Names: "a[2-3]", Host: "machine", Port: 8001, Group: "first"},
		{Names: "a4", Group: "first"},
		{Names: "b[1-3]", Group: "large/1"},
		{Names: "b[4-6]", Group: "large/2"},
		{Names: "login"},
		{Names: "a1", Host: "machine", Port: 8000},
	}
	if err != nil || !slices.Equal(file.Brokers, expected) {
		t.Errorf("brokers are %+v with error %v, expected %+v", file.Brokers, err, expected)
	}
}

func TestFoldedNamesExpandToTheSame(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.SliceOf(rapid.Custom(func(t *rapid.T) string {
			number := rapid.SampledFrom([]int{0, 8, 9, 10, 11, 99, 100, 1 << 32, 1<<32 + 1}).Draw(t, "number")
			return fmt.Sprintf(rapid.SampledFrom([]string{"n%d", "n%02d", "n%03d", "r1n%d", "n%d-ib", "%dn", "n%x"}).Draw(t, "format"), number)
		})).Draw(t, "names")
		patterns := config.FoldNames(names)
		if actual, err := config.ExpandHostList(strings.Join(patterns, ",")); err != nil || !slices.Equal(actual, names) {
			t.Fatalf("%q expands to %q with error %v, expected %q", patterns, actual, err, names)
		}
	})
}
