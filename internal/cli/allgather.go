package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// allgatherJSON is the output of allgather. The entries are in rank order, and have only their values.
type allgatherJSON struct {
	Token   client.Token        `json:"token"`
	Entries []gatheredValueJSON `json:"entries"`
}

type gatheredValueJSON struct {
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
}

func newAllgatherCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "allgather NAME --rank R --size N VALUE",
		Short: "Exchange one value with all ranks and print all values",
		Long: `Wait like barrier until ranks 0 to N-1 have all passed a value to NAME, and print
the values in rank order, one a line. No keys remain. A value that is not printable,
or starts with a quote, is printed as a quoted string. --json also prints a token
that covers every participant's earlier writes.

With a session file, running the command again after a timeout or a crash resumes
its round. The store then retains a completed round's values, within its memory
limit, until the next round of NAME ends or a prefix of NAME is deleted.`,
		Example: `  mapfile -t addresses < <(rootcast allgather job/42/1/addresses --rank "$rank" --size 64 "$HOSTNAME:5000")`,
		Args:    requireArguments(1, 2),
	}
	flags := addClientFlags(command, defaultWaitTimeout)
	path := command.Flags().String("file", "", fileFlagUsage)
	return addBarrierAction(flags, func(arguments []string, rank, size int) (call barrierCall, err error) {
		var value []byte
		switch hasFile := command.Flags().Changed("file"); {
		case hasFile == (len(arguments) == 2):
			return call, newUsageError(command, "expected exactly one of VALUE and --file")
		case hasFile:
			value, err = readValueFile(command, *path)
		default:
			value = []byte(arguments[1])
		}
		name := arguments[0]
		return barrierCall{kv.FormatGatherBarrier(name), func(ctx context.Context, session *client.Session, output io.Writer) (client.Token, error) {
			values, err := session.Allgather(ctx, name, rank, size, value)
			if err == nil {
				err = flags.writeGatheredValues(output, values, session.Token())
			}
			return session.Token(), err
		}}, cmp.Or(err, kv.ValidateAllgather(name, rank, size))
	})
}

func (f *clientFlags) writeGatheredValues(output io.Writer, values [][]byte, token client.Token) error {
	if f.isJSON {
		result := allgatherJSON{Token: token}
		for _, value := range values {
			converted := convertEntry(client.Entry{Found: true, Value: value}, true)
			result.Entries = append(result.Entries, gatheredValueJSON{converted.Value, converted.ValueBase64})
		}
		return printJSONLine(output, result)
	}
	for _, value := range values {
		if _, err := fmt.Fprintln(output, quoteIfNeeded(string(value))); err != nil {
			return err
		}
	}
	return nil
}
