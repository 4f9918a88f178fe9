package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// commandRunner runs client commands in the test's process, against one endpoint.
type commandRunner struct {
	t        *testing.T
	endpoint string
	stdin    string
}

func (r commandRunner) withInput(stdin string) commandRunner {
	r.stdin = stdin
	return r
}

// expectStatus runs a command and returns its standard output and standard error.
func (r commandRunner) expectStatus(expected int, arguments ...string) (output, message string) {
	r.t.Helper()
	if !slices.Contains(arguments, "--timeout") {
		arguments = slices.Insert(arguments, 1, "--timeout", "1m")
	}
	var stdout, stderr bytes.Buffer
	status := Run(r.t.Context(), slices.Insert(arguments, 1, "--endpoint", r.endpoint), strings.NewReader(r.stdin), &stdout, &stderr)
	if status != expected {
		r.t.Errorf("%.80q: exit status %d, expected %d: %s", arguments, status, expected, &stderr)
	}
	return stdout.String(), stderr.String()
}

func (r commandRunner) expectOutput(expected string, arguments ...string) {
	r.t.Helper()
	if output, _ := r.expectStatus(0, arguments...); output != expected {
		r.t.Errorf("%.80q: output is %.300q, expected %.300q", arguments, output, expected)
	}
}

func (r commandRunner) expectFailure(status int, fragment string, arguments ...string) {
	r.t.Helper()
	if output, message := r.expectStatus(status, arguments...); output != "" || !strings.Contains(message, fragment) {
		r.t.Errorf("%.80q: output %q and message %q, expected no output and %q", arguments, output, message, fragment)
	}
}

func (r commandRunner) expectToken(arguments ...string) client.Token {
	r.t.Helper()
	output, _ := r.expectStatus(0, arguments...)
	token, err := client.ParseToken(strings.TrimSuffix(output, "\n"))
	if err != nil {
		r.t.Errorf("%.80q: %v", arguments, err)
	}
	return token
}

func TestClientCommandsRejectBadInputBeforeDialing(t *testing.T) {
	runner := commandRunner{t: t, endpoint: filepath.Join(t.TempDir(), "absent")}
	for _, test := range [][]string{
		{`key "b" has no VALUE`, "put", "a", "1", "b"},
		{"key is empty", "put", "", "1"},
		{"1025, and the limit is 1024", "get", strings.Repeat("k", 1025)},
		{"--token is set but empty", "get", "key", "--token", ""},
		{"--session is set but empty", "get", "key", "--session", ""},
		{"malformed token", "get", "key", "--token", "42"},
		{"exclude each other", "get", "key", "--latest", "--eventual"},
		{"exactly one key", "get", "a", "b", "--output", "-"},
		{"positive duration", "get", "key", "--timeout", "0"},
		{"either keys or --prefix", "delete"},
		{"prefix is empty", "delete", "--prefix", "", "--raw", "--force"},
		{`does not end in "/"`, "delete", "--prefix", "job/1"},
		{"empty component", "delete", "--prefix", "job//", "--force"},
		{"--force", "delete", "--prefix", "job/"},
		{"--force", "delete", "--prefix", "job/", "--raw"},
		{`delta "x"`, "add", "key", "x"},
		{"unknown flag", "add", "key", "-1", "--unknown"},
		{"put -- before", "add", "-5", "3"},
		{`"-1" for --timeout`, "add", "key", "1", "--timeout", "-1"},
		{"no operations", "txn"},
		{"--rank is required", "barrier", "name", "--size", "2"},
		{`--rank is "x"`, "barrier", "name", "--rank", "x", "--size", "2"},
		{"put -- before", "put", "key", "-1"},
		{"rank 10 is not in the range", "barrier", "name", "--rank", "010", "--size", "9"},
	} {
		runner.expectFailure(exitFinalError, test[0], test[1:]...)
	}
	runner.withInput(strings.Repeat("v", client.MaxValueBytes+5)).expectFailure(exitFinalError, "16777221", "put", "key", "--file", "-")
	runner.expectFailure(exitRetryable, runner.endpoint, "put", "key", "value", "--timeout", "100ms")
	t.Setenv(tokenVariable, "")
	runner.expectFailure(exitFinalError, tokenVariable+" is set but empty", "get", "key")
}

func TestClientCommands(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{BrokerCount: 2, AnnounceDelay: "100ms"})
	for _, test := range []struct {
		name string
		run  func(t *testing.T, first, second commandRunner)
	}{
		{"get", checkGet}, {"bytes", checkArbitraryBytes}, {"list and delete", checkListAndDelete},
		{"list without pin", checkListWithoutPin},
		{"transactions", checkTransactions}, {"session file", checkSessionFile}, {"barrier", checkBarrier}, {"status", checkStatus},
		{"barrier killed during output", checkBarrierKilledDuringOutput}, {"next barrier during output", checkNextBarrierDuringOutput},
		{"partial output", checkPartialOutput}, {"timeouts", checkTimeoutMessages}, {"terminal", checkTerminalOutput},
		{"full output", checkFullOutput}, {"future token", checkFutureTokenIsNotSaved}, {"failed save", checkFailedSaveKeepsStatus},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.run(t, commandRunner{t: t, endpoint: cluster.Brokers[0].Endpoint}, commandRunner{t: t, endpoint: cluster.Brokers[1].Endpoint})
		})
	}
	t.Run("wrong endpoints", func(t *testing.T) { checkWrongEndpoints(t, cluster.Brokers[0].RESPSocket) })
}

func checkGet(_ *testing.T, first, second commandRunner) {
	token := first.expectToken("put", "get/a", "1", "get/empty", "")
	second.expectOutput("1\n\n", "get", "get/a", "get/empty", "--token", token.String())
	second.expectFailure(exitNotFound, `"get/absent"`, "get", "get/absent")
	second.expectOutput(fmt.Sprintf(`{"token":"%s","entries":[{"key":"get/empty","found":true,"value":"","version":%d}]}`+"\n", token, token.Version),
		"get", "get/empty", "--json")

	first.expectToken("put", "get/a", "2")
	second.expectOutput("2\n", "get", "get/a")
	second.expectOutput("1\n", "get", "get/a", "--at", token.String())
	second.expectOutput("2\n", "get", "get/a", "--max-staleness", "1h")
	future := client.Token{Store: token.Store, Version: token.Version + 999999}
	second.expectFailure(exitRetryable, fmt.Sprint(future.Version), "get", "get/a", "--token", future.String(), "--timeout", "2s")
	second.expectFailure(exitFinalError, "wrong store", "get", "get/a", "--token", client.Token{Store: ^token.Store}.String())

	var group sync.WaitGroup
	group.Go(func() { second.expectOutput("x\ny\n", "get", "get/x", "get/y", "--wait") })
	second.expectStatus(exitRetryable, "get", "get/x", "--wait", "--timeout", "300ms")
	first.expectToken("put", "get/x", "x")
	first.expectToken("put", "get/y", "y")
	group.Wait()
}

func checkArbitraryBytes(t *testing.T, first, second commandRunner) {
	value := strings.Repeat("\x00\xff\r\n", 300_000)
	first.withInput(value).expectToken("put", "file/large", "--file", "-")
	second.expectOutput(value, "get", "file/large", "--output", "-")
	path := filepath.Join(t.TempDir(), "value")
	second.expectOutput("", "get", "file/large", "--output", path)
	first.expectToken("append", "file/large", "--file", path)
	second.expectOutput(value+value, "get", "file/large", "--output", "-")

	token := first.expectToken("put", "bytes/\x1b[2J\n\u009b", "a\tb", "bytes/\xff", "\xfe")
	second.expectOutput(`"bytes/\x1b[2J\n\u009b"`+"\t"+`"a\tb"`+"\n"+`"bytes/\xff"`+"\t"+`"\xfe"`+"\n", "list", "bytes/", "--values")
	second.expectOutput(fmt.Sprintf(`{"token":"%s","entries":[{"key":"bytes/\u001b[2J\n\u009b","found":true,"value":"a\tb","version":%d},`+
		`{"key_base64":"Ynl0ZXMv/w==","found":true,"value_base64":"/g==","version":%[2]d}]}`+"\n", token, token.Version),
		"list", "bytes/", "--values", "--json")
}

func checkListAndDelete(_ *testing.T, first, second commandRunner) {
	first.expectToken("put", "job/1/a", "", "job/1/b/c", "", "job/10/a", "", "job/2", "", "job/3", "")
	second.expectOutput("job/1/\njob/10/\njob/2\njob/3\n", "list", "job/", "--one-level")
	first.expectToken("delete", "--prefix", "job/1/")
	first.expectToken("delete", "job/2", "job/absent")
	second.expectOutput("job/10/a\njob/3\n", "list", "job/")
	first.expectToken("delete", "--prefix", "job/1", "--raw")
	second.expectOutput("job/3\n", "list", "job/")
	token := first.expectToken("delete", "--prefix", "job/", "--force")
	second.expectOutput(fmt.Sprintf(`{"token":"%s","entries":[]}`+"\n", token), "list", "job/", "--json")
}

func checkTransactions(t *testing.T, first, second commandRunner) {
	first.expectOutput("5\n", "add", "txn/count", "5")
	second.expectOutput("-2\n", "add", "txn/count", "-7")
	election := first.withInput("if-absent txn/leader\nput txn/leader node1\nadd txn/count 1\n")
	token := election.expectToken("txn")
	election.expectFailure(exitNotFound, `"txn/leader" is absent`, "txn")
	if output, _ := election.expectStatus(exitNotFound, "txn", "--json"); output != fmt.Sprintf(`{"token":"%s","failed_condition":0}`+"\n", token) {
		t.Errorf("output of a failed condition is %q", output)
	}
	second.expectStatus(exitFinalError, "add", "txn/leader", "1")
	second.expectOutput("node1\n-1\n", "get", "txn/leader", "txn/count")

	puts := first.withInput("put-if-absent txn/leader node2\nput-if-present txn/count 7\nadd txn/count 1\n")
	if output, _ := puts.expectStatus(0, "txn", "--json"); !strings.HasSuffix(output, `"sums":[8],"applied":[false,true]}`+"\n") {
		t.Errorf("output of conditional puts is %q", output)
	}
	second.expectOutput("node1\n8\n", "get", "txn/leader", "txn/count")
}

func checkSessionFile(t *testing.T, first, second commandRunner) {
	path := filepath.Join(t.TempDir(), "session")
	// The token of an eventual read must not end the session's reading at Latest.
	second.expectStatus(exitNotFound, "get", "session/a", "--eventual", "--session", path)
	oldToken := first.expectToken("put", "session/a", "1")
	second.expectOutput("1\n", "get", "session/a", "--session", path)
	first.expectToken("put", "session/a", "2", "--session", path)
	second.expectOutput("2\n", "get", "session/a", "--session", path, "--token", oldToken.String())
}

func checkBarrier(t *testing.T, first, second commandRunner) {
	path := filepath.Join(t.TempDir(), "session")
	buildArguments := func(rank int, extra ...string) []string {
		return append([]string{"barrier", "barrier/a", "--size", "2", "--rank", strconv.Itoa(rank), "--session", path}, extra...)
	}
	first.expectFailure(exitFinalError, "missing ranks: 1", buildArguments(0, "--timeout", "3s")...)
	var previous client.Token
	for range 2 {
		var group sync.WaitGroup
		var tokens [2]client.Token
		for rank, runner := range []commandRunner{first, second} {
			group.Go(func() { tokens[rank] = runner.expectToken(buildArguments(rank)...) })
		}
		group.Wait()
		if tokens[0] != tokens[1] || tokens[0].Version <= previous.Version {
			t.Errorf("tokens are %v after a round at %v", tokens, previous)
		}
		previous = tokens[0]
	}
}

func checkStatus(t *testing.T, first, _ commandRunner) {
	output, _ := first.expectStatus(0, "status", "--json")
	var status client.Status
	if err := json.Unmarshal([]byte(output), &status); err != nil || len(status.Members) != 3 {
		t.Fatalf("status is %s, error %v", output, err)
	}
	if table, _ := first.expectStatus(0, "status"); !strings.Contains(table, status.StoreID) || !strings.Contains(table, status.Members[2].Name) {
		t.Errorf("status table is:\n%s", table)
	}
}

func TestDemoRunsAndRemovesItsFiles(t *testing.T) {
	directory := testcluster.CreateDirectory(t)
	command := exec.CommandContext(t.Context(), testcluster.BuildBinary(t), "demo")
	command.Env = append(os.Environ(), "TMPDIR="+directory, "GORACE=atexit_sleep_ms=0")
	output, err := command.CombinedOutput()
	if err != nil || strings.Count(string(output), "read all 6 addresses") != demoRankCount {
		t.Errorf("demo: error %v, output:\n%s", err, output)
	}
	if files, err := os.ReadDir(directory); err != nil || len(files) > 0 {
		t.Errorf("temporary directory has %v, error %v", files, err)
	}
}
