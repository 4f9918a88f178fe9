package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// entryJSON is an entry in the output of get and list. Bytes that are not UTF-8 use the base64 fields.
type entryJSON struct {
	Key         string  `json:"key,omitempty"`
	KeyBase64   []byte  `json:"key_base64,omitempty"`
	Found       bool    `json:"found"`
	IsPrefix    bool    `json:"is_prefix,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	Version     uint64  `json:"version"`
}

func convertEntry(entry client.Entry, includesValue bool) entryJSON {
	converted := entryJSON{Found: entry.Found, IsPrefix: entry.IsPrefix, Version: entry.ModifiedVersion}
	converted.Key, converted.KeyBase64 = splitByEncoding(entry.Key)
	switch {
	case !includesValue || !entry.Found || entry.IsPrefix:
	case utf8.Valid(entry.Value):
		converted.Value = new(string(entry.Value))
	default:
		converted.ValueBase64 = entry.Value
	}
	return converted
}

// encodeJSON returns one line. It also escapes DEL and the C1 controls, which terminals interpret.
func encodeJSON[Value any](value Value) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if err != nil || !bytes.ContainsFunc(encoded, unicode.IsControl) {
		return encoded, err
	}
	var escaped []byte
	for _, character := range string(encoded) {
		if unicode.IsControl(character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, character)
		} else {
			escaped = utf8.AppendRune(escaped, character)
		}
	}
	return escaped, nil
}

func printJSONLine[Value any](output io.Writer, value Value) error {
	encoded, err := encodeJSON(value)
	if err == nil {
		_, err = output.Write(append(encoded, '\n'))
	}
	return err
}

// quoteIfNeeded returns text unchanged if it is printable, and otherwise as a Go string
// literal. Text that starts with a quote is quoted too, so the output is unambiguous.
func quoteIfNeeded(text string) string {
	isUnprintable := func(character rune) bool { return !strconv.IsPrint(character) }
	if strings.HasPrefix(text, `"`) || !utf8.ValidString(text) || strings.ContainsFunc(text, isUnprintable) {
		return strconv.Quote(text)
	}
	return text
}

// resultJSON is the output of the commands that commit, and of barrier.
type resultJSON struct {
	Token           client.Token  `json:"token"`
	Sums            []int64       `json:"sums,omitempty"`
	Applied         []bool        `json:"applied,omitempty"`
	Created         []createdJSON `json:"created,omitempty"`
	FailedCondition *int          `json:"failed_condition,omitempty"`
}

// printResult prints the token, or all of result with --json.
func (f *clientFlags) printResult(result resultJSON) error {
	return printSuccess(result.Token, func() error { return f.writeResult(f.command.OutOrStdout(), result) })
}

func (f *clientFlags) writeResult(output io.Writer, result resultJSON) error {
	if f.isJSON {
		return printJSONLine(output, result)
	}
	_, err := fmt.Fprintln(output, result.Token)
	return err
}

// printColumns aligns the tab-separated cells of text.
func printColumns(output io.Writer, text string) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text); err != nil {
		return err
	}
	return table.Flush()
}

func printToken(command *cobra.Command, token kv.Token) error {
	return printSuccessLine(command, token, token)
}

func printSuccessLine(command *cobra.Command, token kv.Token, fields ...any) error {
	return printSuccess(token, func() error {
		_, err := fmt.Fprintln(command.OutOrStdout(), fields...)
		return err
	})
}

// printSuccessMessage is for a command that has no token.
func printSuccessMessage(command *cobra.Command, format string, arguments ...any) error {
	return printSuccessLine(command, kv.Token{}, fmt.Sprintf(format, arguments...))
}

// printSuccess writes the output of a command that succeeded at token. A closed pipe then causes an error in place of a fatal SIGPIPE.
func printSuccess(token kv.Token, writeOutput func() error) error {
	catchSIGPIPE()
	return describeLateFailure(token, "its output was not written", writeOutput())
}

// printFailure writes the JSON output of a command that failed with err, and returns err. A closed pipe does not replace its exit status.
func printFailure(command *cobra.Command, err error, result any) error {
	catchSIGPIPE()
	return errors.Join(err, printJSONLine(command.OutOrStdout(), result))
}

// diagnosticWriter catches SIGPIPE during each write, so that a progress message cannot end a command between two steps.
type diagnosticWriter struct{ output io.Writer }

func (w diagnosticWriter) Write(data []byte) (int, error) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGPIPE)
	defer signal.Stop(signals)
	return w.output.Write(data)
}
