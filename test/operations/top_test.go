package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/platform/release"
)

// waitForOutput repeats runCommand until its output has all fragments. Runs of spaces count as one.
func (d *deployment) waitForOutput(runCommand func() string, fragments ...string) {
	d.T.Helper()
	waitUntil(d.Ctx, d.T, func() error {
		output := runCommand()
		for _, fragment := range fragments {
			if !strings.Contains(strings.Join(strings.Fields(output), " "), fragment) {
				return fmt.Errorf("the output lacks %q:\n%s", fragment, output)
			}
		}
		return nil
	})
}

func TestTopNamesBusyPrefixAndUnmeasuredNodes(t *testing.T) {
	const prefix = "busy/\x1b[2J\xff\t/"
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 4, fanout: 2})
	d.startLoad(d.Brokers[:3]...)
	var reader sync.WaitGroup
	ctx, cancel := context.WithCancel(d.Ctx)
	defer reader.Wait()
	defer cancel()
	session := d.openSession(d.Brokers[2])
	reader.Go(func() {
		for ctx.Err() == nil {
			if _, err := session.Get(ctx, prefix+"key", client.Eventual()); !errors.Is(err, client.ErrNotFound) && ctx.Err() == nil {
				t.Errorf("the read of an absent key returned %v", err)
				return
			}
		}
	})
	runTop := func() string { return d.runAdminCommand(0, "top", "--duration", "200ms") }
	d.waitForOutput(runTop, "measured 4 of 4 brokers", `BROKERS "busy/\x1b[2J\xff\t/" `, "load/")
	waitUntil(d.Ctx, t, func() error {
		var output struct {
			Prefixes []struct {
				Prefix        []byte `json:"prefix_base64"`
				BusiestBroker string `json:"busiest_broker"`
			}
		}
		text := d.runAdminCommand(0, "top", "--duration", "200ms", "--json", "--prefix", "busy/")
		requireNoError(t, json.Unmarshal([]byte(text), &output))
		if rows := output.Prefixes; len(rows) != 1 || string(rows[0].Prefix) != prefix || rows[0].BusiestBroker != "compute3" {
			return fmt.Errorf("unexpected output: %s", text)
		}
		return nil
	})
	d.waitForOutput(func() string { return d.runClientCommand(d.Brokers[0], 0, "status", "--brokers") }, "release "+release.Number, ": 4 ")

	requireContains(t, d.runAdminCommand(2, "top", "--credentials", d.getCredentialsPath("compute1")), `expected "admin"`)
	requireContains(t, d.runAdminCommand(2, "top", "--sort", "keys"), `--sort is "keys"`)
	d.stopNodes(d.Brokers[3], d.Members[2])
	d.waitForOutput(runTop, "measured 3 of 4 brokers", "no answer 1: compute4", "no answer member kv3: ")
}

// The brokers have no parent, and replace their links to the members during the measurement.
func TestTopMeasuresBrokersWhileMembersRecover(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 3, fanout: 2})
	d.waitForEqualRoots()
	d.KillNodes(d.Members...)
	for _, member := range d.Members[:2] {
		requireNoError(t, os.RemoveAll(member.WitnessDirectory))
	}
	d.StartNodes(d.Members[:2]...)
	d.waitForLog(d.Members[0], "member started", 2)
	d.waitForOutput(func() string { return d.runAdminCommand(0, "top", "--duration", "3s") }, "measured 3 of 3 brokers")
}

func TestTopFailsWithoutMembers(t *testing.T) {
	d := initDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	requireContains(t, d.runAdminCommand(75, "top"), "no member answered", "kv1")
}

// startMixedTree starts six brokers, of which compute2 and compute3 run the previous release.
func startMixedTree(t *testing.T) *deployment {
	if *previousBinary == "" {
		t.Skip("needs -previous-binary")
	}
	// compute1 relays to compute3 and compute5, and compute2 to compute4 and compute6.
	d := initDeployment(t, layout{memberCount: 1, brokerCount: 6, fanout: 2})
	for _, node := range []*devcluster.Node{d.Brokers[1], d.Brokers[2]} {
		node.Argv = slices.Concat([]string{*previousBinary}, node.Argv[1:], []string{devcluster.MetricsOffArgument})
	}
	d.bootstrapMembers()
	d.StartNodes(d.Nodes()...)
	d.waitForBrokers(d.Brokers...)
	return d
}

func TestTopAndSurveyDuringUpgrade(t *testing.T) {
	d := startMixedTree(t)
	background := d.startLoad(d.Brokers...)
	d.waitForOutput(func() string { return d.runAdminCommand(0, "top", "--duration", "200ms") },
		"measured 6 of 6 brokers", "load/")
	d.waitForOutput(func() string { return d.runClientCommand(d.Brokers[4], 0, "status", "--brokers") }, "release 0.9.0", ": 2 ", ": 4 ")
	requireContains(t, testcluster.RunCommand(t, 0, *previousBinary, "status", "--brokers", "--endpoint", d.Brokers[2].Endpoint), "6 ok")
	for _, broker := range d.Brokers[2:5] {
		requireContains(t, d.runClientCommand(broker, 0, "job", "inspect"), "Awaited keys: 0\n")
	}
	background.waitForProgress()
}
