package e2e

import (
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
)

func TestRedisCursorsOutlastCompletedScans(t *testing.T) {
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1}))
	connection := f.dialRESP(1)
	connection.runScript("MSET a 1 b 1 c 1 d 1 e 1 => +OK", "ROOTCAST.READMODE SESSION => +OK")
	// scanPages returns the command for the page after each of commands.
	scanPages := func(commands ...string) (nextCommands []string) {
		connection.sendCommands(commands...)
		for range commands {
			reply := connection.readReply()
			requireContains(t, reply, `["`)
			nextCommands = append(nextCommands, "SCAN "+strings.Split(reply, `"`)[1]+" COUNT 1")
		}
		return nextCommands
	}
	secondPage := scanPages("SCAN 0 COUNT 1")[0]
	for range 9 {
		scanPages(scanPages(slices.Repeat([]string{"SCAN 0 COUNT 4"}, 512)...)...)
	}
	scanPages(scanPages(scanPages(secondPage)...)...)
	requireContains(t, connection.runCommand(secondPage), `["b"]`)
}
