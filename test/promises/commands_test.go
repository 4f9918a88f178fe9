package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/poll"
)

// commandOutput is the union of the JSON outputs that the audit reads.
type commandOutput struct {
	Token   client.Token `json:"token"`
	Entries []struct {
		Key     string `json:"key"`
		Value   string `json:"value"`
		Version uint64 `json:"version"`
	} `json:"entries"`
}

// runCommands is one session that is kept in a session file. Each command uses a random broker.
func (w *worker) runCommands(load context.Context) {
	sessionPath := filepath.Join(w.T.TempDir(), "session")
	for poll.Sleep(load, 20*time.Millisecond) {
		if w.random.IntN(3) == 0 {
			record := &commitRecord{id: w.lastCommitID.Add(1), writes: []write{{putKind, w.pickKey(), 30}}}
			input := fmt.Sprintf("put %s %s\nappend %s%d .\n", record.writes[0].key, generateValue(record.id, 30), markerPrefix, record.id)
			record.call, _ = w.runCommand(sessionPath, input, "txn")
			w.addCommit(record)
			continue
		}
		record := &readRecord{keys: map[string]keyState{}}
		arguments := []string{"get", w.pickKey(), w.pickKey()}
		if w.random.IntN(8) == 0 {
			record.prefix = w.pickDirectory()
			arguments = []string{"list", record.prefix, "--values"}
		}
		isLatest := !w.isEstablished || w.random.IntN(4) == 0
		if isLatest && w.isEstablished {
			arguments = append(arguments, "--latest")
		}
		var output commandOutput
		if record.call, output = w.runCommand(sessionPath, "", arguments...); isLatest {
			record.coveredTime = record.start
		}
		for _, entry := range output.Entries {
			record.keys[entry.Key] = describeValue(entry.Version, []byte(entry.Value))
		}
		w.addRead(record)
	}
}

// runCommand converts the exit status to the error that it stands for.
func (w *worker) runCommand(sessionPath, input string, arguments ...string) (finished call, output commandOutput) {
	command := exec.CommandContext(w.Ctx, w.Brokers[0].Argv[0], append(arguments,
		"--json", "--timeout=1s", "--session", sessionPath, "--endpoint", pickElement(w.random, w.Brokers).Endpoint)...)
	var stderr strings.Builder
	command.Stdin, command.Stderr = strings.NewReader(input), &stderr
	finished = call{label: "rootcast " + arguments[0], start: time.Now(), stop: time.Now().Add(time.Second), minVersion: w.minVersion}
	stdout, err := command.Output()
	switch command.ProcessState.ExitCode() {
	case 0, 1:
		finished.err = json.Unmarshal(stdout, &output)
		finished.version, w.minVersion, w.isEstablished = output.Token.Version, max(w.minVersion, output.Token.Version), true
	case 3:
		finished.err = fmt.Errorf("%w: %s", client.ErrOutcomeUnknown, &stderr)
	case 75:
		finished.err = fmt.Errorf("%w: %s", client.ErrUnavailable, &stderr)
	default:
		finished.err = fmt.Errorf("%w: %s", err, &stderr)
	}
	return finished, output
}
