package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	unicodeencoding "golang.org/x/text/encoding/unicode"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
)

func formatRecords(prefix string, count int) string {
	var records strings.Builder
	for index := range count {
		fmt.Fprintf(&records, `{"key":"%s%05d","value":"%d"}`+"\n", prefix, index, index)
	}
	return records.String()
}

func TestExportAndImport(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{BrokerCount: 1})
	endpoint := cluster.Brokers[0].Endpoint

	t.Run("any bytes round-trip", func(t *testing.T) {
		runner := commandRunner{t: t, endpoint: endpoint}
		var allBytes []byte
		for value := range 256 {
			allBytes = append(allBytes, byte(value))
		}
		values := map[string]string{
			"bytes/empty": "", "bytes/" + string(allBytes): string(allBytes), "bytes/text\n": "\ufeff\ufffd\U0001f600\\ud800\r\n\x7f\u0085<",
			"bytes/large": strings.Repeat("\xff", kv.MaxValueBytes), "bytes/escaped": strings.Repeat("\x00", 1<<20),
		}
		for key, value := range values {
			runner.withInput(value).expectToken("put", key, "--file", "-")
		}
		exported, message := runner.expectStatus(0, "export", "bytes/")
		if lineCount := strings.Count(exported, "\n"); lineCount != len(values) || message != "" {
			t.Fatalf("export has %d lines and the message %q, expected %d and none", lineCount, message, len(values))
		}
		path := filepath.Join(t.TempDir(), "export.jsonl")
		if err := os.WriteFile(path, []byte(exported), 0o600); err != nil {
			t.Fatal(err)
		}
		runner.expectToken("delete", "--prefix", "bytes/", "--force")
		runner.expectToken("import", path)
		for key, value := range values {
			runner.expectOutput(value, "get", key, "--output", "-")
		}
	})

	t.Run("an export has one snapshot", func(t *testing.T) {
		runner, records := commandRunner{t: t, endpoint: endpoint}, formatRecords("snapshot/", 60_000)
		token := runner.withInput(records).expectToken("import")
		output := &firstWriteHook{run: func() { runner.expectToken("delete", "--prefix", "snapshot/", "--force") }}
		var message bytes.Buffer
		status := Run(t.Context(), []string{"export", "snapshot/", "--endpoint", endpoint}, nil, output, &message)
		if status != 0 || output.written.String() != records {
			t.Errorf("exit status %d and %d bytes, expected 0 and %d: %s", status, output.written.Len(), len(records), &message)
		}
		runner.expectOutput("", "export", "snapshot/")
		runner.expectOutput(records, "export", "snapshot/", "--at", token.String())
	})

	t.Run("saved files", func(t *testing.T) {
		runner, records := commandRunner{t: t, endpoint: endpoint}, formatRecords("saved/", 3)
		windowsText := strings.ReplaceAll(records, "\n", " \r\n\r\n")
		utf16Text, _ := unicodeencoding.UTF16(unicodeencoding.LittleEndian, unicodeencoding.UseBOM).NewEncoder().String(windowsText)
		for _, input := range []string{"\ufeff" + windowsText + "\ufeff" + records, utf16Text, strings.TrimSpace(records)} {
			runner.expectToken("delete", "--prefix", "saved/", "--force")
			runner.withInput(input).expectToken("import", "-")
			runner.expectOutput(records, "export", "saved/")
		}
		runner.expectToken("import")
	})

	t.Run("a refused record is found in its commit", func(t *testing.T) {
		var message bytes.Buffer
		if Run(t.Context(), []string{"quota", "set", "quota/", "100KiB", "--cluster", cluster.ClusterFile}, nil, &message, &message) != 0 {
			t.Fatal(&message)
		}
		runner, records := commandRunner{t: t, endpoint: endpoint}, formatRecords("quota/a", 37)
		input := records + `{"key":"quota/large","value":"` + strings.Repeat("x", 200<<10) + "\"}\n" + formatRecords("quota/b", 50)
		runner.withInput(input).expectFailure(exitFinalError, "line 38: quota exceeded", "import")
		runner.expectOutput(records, "export", "quota/")
	})

	t.Run("an error reports the applied lines", func(t *testing.T) {
		runner, records := commandRunner{t: t, endpoint: endpoint}, formatRecords("error/a", 5000)
		rest := formatRecords("error/b", 2)
		runner.withInput(records+"\n{\"key\n"+rest).expectFailure(exitFinalError,
			"line 5002: incomplete JSON object: the input is truncated, or an object spans several lines, which jq -c joins; "+
				"lines 1 to 5001 were applied (key count 5000,", "import")
		runner.expectOutput(records, "export", "error/")
		runner.withInput(strings.Repeat("skipped\n", 5001)+rest).expectToken("import", "--start-line", "5002")
		runner.expectOutput(records+rest, "export", "error/")
		runner.withInput(rest).expectFailure(exitFinalError, "the input has 2 lines", "import", "--start-line", "4")
	})
}

// firstWriteHook calls run before its first write.
type firstWriteHook struct {
	written bytes.Buffer
	run     func()
}

func (w *firstWriteHook) Write(data []byte) (int, error) {
	if w.written.Len() == 0 {
		w.run()
	}
	return w.written.Write(data)
}

func TestParseRecordNamesTheCause(t *testing.T) {
	for line, expected := range map[string]string{
		`{"key":"a"}`:                                            `"value" and "value_base64"`,
		`{"key":"a","value":null}`:                               `"value" and "value_base64"`,
		`{"key":"a","key_base64":"YQ==","value":""}`:             `"key" and "key_base64"`,
		`{"key":"","value":""}`:                                  "key is empty",
		`{"key":"a","Key":"b","value":""}`:                       `unknown field "Key"`,
		`{"key":"a","value":"","value":"2"}`:                     `repeated field "value"`,
		`{"key":"a","value":""`:                                  "incomplete JSON object",
		`{"key":"a","value":1}`:                                  "JSON number",
		`{"key":"a","value":"","ttl":5}`:                         `unknown field "ttl"`,
		`{"key":"a","value_base64":"!"}`:                         "illegal base64",
		`{"key":"a","value":"\udc80"}`:                           "unpaired surrogate",
		`{"key":"a","value":"\\ud83d\ude00"}`:                    "unpaired surrogate",
		"{\"key\":\"a\",\"value\":\"\xe9\"}":                     "invalid UTF-8",
		`{"key":"a","value":""}{}`:                               "text follows",
		`[{"key":"a","value":""}]`:                               "JSON array",
		"\x1f\x8b\x08":                                           "gzip",
		"key,value":                                              "expected a JSON object",
		`{"key":"` + strings.Repeat("k", 1025) + `","value":""}`: "limit is 1024",
	} {
		if _, _, err := parseRecord([]byte(line), false); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.80q: error is %v, expected %q", line, err, expected)
		}
	}
	operation, _, err := parseRecord([]byte(`{"key":"\ud83d\uDE00","found":true,"value_base64":"","version":7}`), false)
	if err != nil || operation.Key != "\U0001f600" || len(operation.Value) != 0 {
		t.Errorf("operation is %+v and error is %v, expected a put of an empty value", operation, err)
	}
}

func TestImportRefusesLaterSequentialKey(t *testing.T) {
	runner := commandRunner{t: t, endpoint: testcluster.Start(t, devcluster.Options{MemberCount: 1, BrokerCount: 1}).Brokers[0].Endpoint}
	version := runner.expectToken("put", "log-start", "").Version
	past, future := kv.FormatSequentialKey("log/", version), kv.FormatSequentialKey("log/", version+1e9)+".00001"
	records := fmt.Sprintf("{\"key\":%q,\"value\":\"\"}\n{\"key\":%q,\"value\":\"\"}\n", past, future)
	runner.withInput(records).expectFailure(exitFinalError, "line 2: key \""+future+"\" is the sequential key", "import")
	runner.expectOutput(past+"\n", "list", "log/")
	// As list --json prints it for a key that was moved later.
	moved := fmt.Sprintf(`{"key":%q,"value":"","version":%d}`, future, version+2e9)
	runner.withInput(moved).expectFailure(exitFinalError, "is the sequential key", "import")

	sample := kv.FormatSequentialKey("samples/", version+1e9)
	record := fmt.Sprintf(`{"key":%q,"value":"0.5","version":%d}`+"\n", sample, runner.expectToken("put", sample, "0.5").Version)
	runner.expectOutput(record, "export", "samples/")
	runner.withInput(record).expectToken("import")
	runner.withInput(fmt.Sprintf(`{"key":%q,"value":"","version":0}`, sample)).expectToken("import")
}
