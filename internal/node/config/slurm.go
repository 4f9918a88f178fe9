package config

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// maxIncludeDepth ends a cycle of Include lines.
const maxIncludeDepth = 16

var (
	// A value may be empty, so one without quotes has no "=".
	slurmPairPattern    = regexp.MustCompile(`^(\w+)\s*=(?:\s*(?:"([^"]*)"|([^\s"=]+)))?(?:\s+|$)`)
	slurmIncludePattern = regexp.MustCompile(`(?i)^include\s+(\S+)$`)
	slurmKeys           = []string{
		"switchname", "switches", "nodes", "linkspeed", "blockname", "blocksizes", "ringname",
		"level", "blockindex", "blocksize", "aggregatedblock", "ringsize", "torusname", "dims", // only in the output of "scontrol show topology"
	}
)

// slurmTopology holds the lines of a topology.conf that have been read.
type slurmTopology struct {
	// directory is that of the first file. Slurm resolves every relative Include in its configuration directory.
	directory string
	racks     []Rack
	// definedNames holds every switch and block, and childSwitches the values of all Switches keys.
	definedNames  map[string]bool
	childSwitches []string
	hostCount     int
}

// ReadSlurmTopology returns a rack for each leaf switch, block, ring or torus in the topology.conf at path, in file order.
func ReadSlurmTopology(path string) ([]Rack, error) {
	topology := slurmTopology{directory: filepath.Dir(path), definedNames: map[string]bool{}}
	if err := topology.readFile(path, 0); err != nil {
		return nil, err
	}
	for _, name := range topology.childSwitches {
		if !topology.definedNames[name] {
			return nil, fmt.Errorf("%q: Switches lists %.300q, which no SwitchName defines", path, name)
		}
	}
	if len(topology.racks) == 0 {
		return nil, fmt.Errorf("%q has no switch or block with Nodes", path)
	}
	return topology.racks, nil
}

func (t *slurmTopology) readFile(path string, includeDepth int) error {
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	scanner := newLineScanner(input)
	var statement strings.Builder
	for lineNumber, hasLine := 1, true; hasLine; lineNumber++ {
		// An empty line follows the last one, which may end in a backslash.
		hasLine = scanner.Scan()
		line, _, _ := strings.Cut(scanner.Text(), "#")
		line, isContinued := strings.CutSuffix(strings.TrimRight(line, " \t"), `\`)
		if statement.WriteString(line); isContinued {
			continue
		}
		if err := t.addStatement(strings.TrimSpace(statement.String()), includeDepth); err != nil {
			return fmt.Errorf("%q, line %d: %w", path, lineNumber, err)
		}
		statement.Reset()
	}
	return scanner.Err()
}

func (t *slurmTopology) addStatement(statement string, includeDepth int) error {
	if match := slurmIncludePattern.FindStringSubmatch(statement); match != nil {
		if includeDepth == maxIncludeDepth {
			return fmt.Errorf("includes are nested more than %d deep", maxIncludeDepth)
		} else if filepath.IsAbs(match[1]) {
			return t.readFile(match[1], includeDepth+1)
		}
		return t.readFile(filepath.Join(t.directory, match[1]), includeDepth+1)
	}
	values, err := parseSlurmPairs(statement)
	if err != nil || len(values) == 0 || len(values) == 1 && values["blocksizes"] != "" || values["aggregatedblock"] != "" {
		return err
	}
	name := cmp.Or(values["switchname"], values["blockname"], values["ringname"], values["torusname"])
	// For an upper switch, scontrol also prints all nodes below it. For a switch or block without nodes, it may print "(null)".
	if values["nodes"] == "(null)" {
		values["nodes"] = ""
	}
	hosts, err := ExpandHostList(cmp.Or(values["switches"], values["nodes"]))
	switch t.hostCount += len(hosts); {
	case name == "":
		return errors.New(`expected SwitchName or BlockName; end the previous line with \ to continue it`)
	case t.definedNames[name]:
		return fmt.Errorf("duplicate switch or block %.300q", name)
	case err != nil:
		return err
	case t.hostCount > 10*MaxBrokerCount:
		return fmt.Errorf("the file exceeds the limit of %d names", 10*MaxBrokerCount)
	case values["switches"] != "":
		t.childSwitches = append(t.childSwitches, hosts...)
	case len(hosts) > 0:
		t.racks = append(t.racks, Rack{Name: name, Hosts: hosts})
	}
	t.definedNames[name] = true
	return nil
}

// parseSlurmPairs returns the values of statement by their lowercase keys.
func parseSlurmPairs(statement string) (map[string]string, error) {
	values := map[string]string{}
	for statement != "" {
		match := slurmPairPattern.FindStringSubmatch(statement)
		if match == nil {
			return nil, fmt.Errorf(`expected KEY=VALUE at %.64q, as in topology.conf or the output of "scontrol show topology"`, statement)
		}
		key := strings.ToLower(match[1])
		if _, isRepeated := values[key]; isRepeated {
			return nil, fmt.Errorf("duplicate key %q", match[1])
		} else if !slices.Contains(slurmKeys, key) {
			return nil, fmt.Errorf("unknown key %.64q", match[1])
		}
		values[key], statement = match[2]+match[3], statement[len(match[0]):]
	}
	return values, nil
}
