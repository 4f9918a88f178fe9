package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

const exportBufferBytes = 64 << 10

// recordJSON is one line of export and import. It has one field for the key and one for the value.
type recordJSON struct {
	Key         *string `json:"key,omitempty"`
	KeyBase64   []byte  `json:"key_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	// Version is that of the key's last write. An export has it only for an ordinary key that looks like a sequential one.
	Version *uint64 `json:"version,omitempty"`
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export PREFIX",
		Short: "Print the keys and values of a prefix as JSON Lines",
		Long: `Print the keys that start with PREFIX, in byte order and from one snapshot, for
"rootcast import". The prefix "" exports the whole store. Each line is
{"key": ..., "value": ...}, with key_base64 or value_base64 for bytes that are
not UTF-8. Versions, leases, TTLs, the keys of locks and those of the form
NAME/.rootcast-allgather/ID are not exported.

--timeout limits each wait for the store, not the whole export.`,
		Example: `  rootcast export job/42/ > job42.jsonl
  rootcast export "" | gzip > store.jsonl.gz`,
		Args: requireArguments(1, 1),
	}
	flags := addClientFlags(command, defaultTimeout)
	freshness := addFreshnessFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		choice, err := freshness.resolveChoice()
		if err != nil {
			return err
		}
		flags.isJSON = false // It would select the enclosing object of list.
		return flags.runInSession(func(ctx context.Context, current *invocation) error {
			return exportPrefix(ctx, flags, current, choice, arguments[0])
		})
	}
	return command
}

func exportPrefix(ctx context.Context, flags *clientFlags, current *invocation, choice snapshotChoice, prefix string) error {
	display := flags.command.ErrOrStderr()
	if isTerminal(flags.command.OutOrStdout()) {
		display = io.Discard // The progress line would overwrite records.
	}
	progress := startProgress(display, "exported")
	defer progress.finish()
	output := bufio.NewWriterSize(flags.command.OutOrStdout(), exportBufferBytes)
	list := listCommand{clientFlags: flags, includesValues: true, printRecord: func(entry client.Entry) error {
		// The values of an open allgather belong to its barrier, and a lock's keys to its contenders. Neither is exported.
		if _, _, isGathered := kv.ParseGatherKey(entry.Key); isGathered || kv.IsLockValue(entry.Value) {
			return nil
		}
		progress.addKeys(1, len(entry.Key)+len(entry.Value))
		return printJSONLine(output, convertRecord(entry))
	}}
	err := list.listPrefix(ctx, output, current, choice, prefix)
	if flushErr := output.Flush(); !errors.Is(err, flushErr) {
		err = errors.Join(err, flushErr)
	}
	if err != nil {
		return fmt.Errorf("the export is incomplete: %w", err)
	}
	return nil
}

func convertRecord(entry client.Entry) recordJSON {
	converted := convertEntry(entry, true)
	record := recordJSON{KeyBase64: converted.KeyBase64, Value: converted.Value, ValueBase64: converted.ValueBase64}
	if record.KeyBase64 == nil {
		record.Key = &entry.Key
	}
	if parseSequentialVersion(entry.Key) > entry.ModifiedVersion {
		record.Version = &converted.Version
	}
	return record
}
