package cli

import (
	"fmt"
	"strings"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

func TestQueueCommands(t *testing.T) {
	runner := commandRunner{t: t, endpoint: testcluster.Start(t, devcluster.Options{BrokerCount: 1}).Brokers[0].Endpoint}
	start := runner.expectToken("put", "start", "")
	first := client.FormatSequentialKey("", start.Version+1)
	runner.expectOutput("q/"+first+"\nq/"+first+".00001\n", "put", "--sequential", "q/", "a", "q/", "b")
	runner.expectOutput("w/"+first+"\n", "move", "q/", "w/", "--limit", "1")
	runner.expectOutput("q/"+first+"\n", "copy", "w/", "q/")
	runner.expectFailure(exitNotFound, "key exists", "move", "q/", "w/")
	runner.expectOutput("w/"+first+"\nw/"+first+".00001\n", "move", "q/", "w/", "--overwrite")
	runner.expectFailure(exitNotFound, `prefix "q/" has no keys`, "move", "q/", "w/")
	runner.expectFailure(exitFinalError, "overlaps", "move", "q/", "q/r/")
	runner.expectFailure(exitFinalError, "expected a positive number", "move", "q/", "w/", "--limit", "0")
	runner.withInput("if-prefix-unchanged-since q/ "+start.String()+"\nput k v").expectFailure(exitNotFound, "condition failed", "txn")

	output, _ := runner.expectStatus(0, "lease", "grant")
	lease := strings.TrimSpace(output)
	statements := fmt.Sprintf("if-prefix-unchanged-since w/ %[1]s\nif-unchanged-since q/x %[1]s\nput leased/k v --lease %[1]s\n"+
		"put-sequential log/ e --ttl 1h\nmove w/ leased/ --limit 1 --lease %[1]s\ndelete-range w/ w/9\n", lease)
	if output, _ = runner.withInput(statements).expectStatus(0, "txn", "--json"); !strings.Contains(output, `{"count":1,"entries":[{"key":"leased/`+first) {
		t.Errorf("output is %s, expected the moved key", output)
	}
	runner.expectOutput("leased/"+first+"\nleased/k\n", "list", "leased/")
	runner.expectToken("lease", "revoke", lease)
	runner.expectOutput("", "list", "leased/")
	runner.expectOutput("", "list", "w/")

	// These names exceed client.MaxResultNameBytes.
	runner.withInput(strings.Repeat("put-sequential many/ v\n", 2000)).expectToken("txn")
	runner.expectToken("put", "moved/0", "")
	if output, _ = runner.expectStatus(0, "move", "many/", "moved/"); strings.Count(output, "\n") != 2000 {
		t.Errorf("move printed %d keys, expected 2000", strings.Count(output, "\n"))
	}
}
