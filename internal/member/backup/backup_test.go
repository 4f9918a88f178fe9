package backup

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

func buildState(value string) *statemachine.State {
	machine := statemachine.New(1, 1, statemachine.DefaultLimits())
	body := wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: "key", Value: []byte(value)}}}}
	machine.Apply(1, statemachine.EncodeEntry(0, statemachine.AppendCommit(nil, 1, new(wire.Codec).Append(nil, &body))))
	machine.Publish()
	return machine.State()
}

// encodeBackup returns the header of described, followed by the records of exported.
func encodeBackup(t *testing.T, described, exported *statemachine.State) []byte {
	t.Helper()
	var output bytes.Buffer
	writer, err := NewWriter(&output, described, 7)
	if err := errors.Join(err, exported.Export(writer.Add), writer.Finish()); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func verifyBackup(contents []byte) error {
	reader, err := NewReader(bytes.NewReader(contents))
	if err != nil {
		return err
	}
	return reader.Verify()
}

func TestEveryTruncationAndChangedByteIsRefused(t *testing.T) {
	state := buildState("value")
	contents := encodeBackup(t, state, state)
	if err := verifyBackup(contents); err != nil {
		t.Fatal(err)
	}
	for offset := range contents {
		changed := bytes.Clone(contents)
		changed[offset] ^= 1
		if verifyBackup(contents[:offset]) == nil || verifyBackup(changed) == nil {
			t.Errorf("a backup that is truncated or changed at offset %d of %d was accepted", offset, len(contents))
		}
	}
	for name, invalid := range map[string][]byte{
		"a trailing byte":          append(bytes.Clone(contents), 0),
		"the header of other data": encodeBackup(t, buildState("other"), state),
	} {
		if err := verifyBackup(invalid); !errors.Is(err, storage.ErrCorrupt) {
			t.Errorf("a backup with %s: error = %v, expected %v", name, err, storage.ErrCorrupt)
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	output := bytes.NewBufferString(magic)
	if _, err := storage.NewStreamWriter(output, storage.CheckpointInfo{Extra: []byte(`{"format": 2, "key_count": []}`)}); err != nil {
		t.Fatal(err)
	}
	if err := verifyBackup(output.Bytes()); !errors.Is(err, storage.ErrNewerFormat) || !strings.Contains(err.Error(), "format 2") {
		t.Fatalf("error = %v, expected %v with the format", err, storage.ErrNewerFormat)
	}
}
