package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Put the keys and values of a JSON Lines file, and print a token",
		Long: `Put the records of "rootcast export" from FILE or standard input, and print a
token that covers them. Existing keys are overwritten, and other keys stay.

Lines are applied in order, in many commits. An error names its line, and the
lines that were applied before it. Run the command again, or continue with
--start-line. --timeout limits each commit, not the whole import.`,
		Example: `  rootcast import job42.jsonl
  zcat store.jsonl.gz | rootcast import`,
		Args: requireArguments(0, 1),
	}
	flags := addClientFlags(command, defaultTimeout)
	var startLine int
	command.Flags().Var(newDecimalFlag(&startLine, 1), "start-line", "skip the lines before line `N`")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if startLine < 1 {
			return newUsageError(command, fmt.Sprintf("--start-line is %d: expected at least 1", startLine))
		}
		input := command.InOrStdin()
		if len(arguments) > 0 && arguments[0] != standardStreamPath {
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			input = file
		}
		token, err := queryInSession(flags, func(_ context.Context, current *invocation) (client.Token, error) {
			run := importer{flags: flags, session: current.session, startLine: startLine, nextLine: startLine}
			err := run.importRecords(input)
			return current.session.Token(), err
		})
		if err != nil {
			return err
		}
		return flags.printResult(resultJSON{Token: token})
	}
	return command
}

// importer has one commit in flight, so the applied lines are always those from startLine up to, but excluding, nextLine.
type importer struct {
	flags               *clientFlags
	session             *client.Session
	progress            *progressLine
	startLine, nextLine int
}

// importRecords parses the next batch during each commit. A stop signal takes effect between commits, whose outcomes are then known.
func (i *importer) importRecords(input io.Reader) error {
	ctx, stop := notifyOnStopSignalOrHangup(i.flags.command.Context())
	defer stop()
	i.progress = startProgress(i.flags.command.ErrOrStderr(), "imported")
	defer i.progress.finish()
	batches := make(chan importBatch)
	go func() {
		defer close(batches)
		readImportBatches(input, i.startLine, func(batch importBatch) bool {
			select {
			case batches <- batch:
				return true
			case <-ctx.Done():
				return false
			}
		})
	}()
	for {
		var batch importBatch
		var isOpen bool
		select {
		case batch, isOpen = <-batches:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return i.describeFailure(i.nextLine, errors.New("the import was interrupted"))
		}
		if !isOpen {
			return i.confirmToken(ctx)
		}
		if err := i.limitToOrderedKeys(ctx, &batch); err != nil {
			return i.describeFailure(i.nextLine, err)
		}
		if err := i.commitRecords(batch.operations, batch.lineNumbers); err != nil {
			return err
		}
		if batch.err != nil {
			return i.describeFailure(batch.errorLine, batch.err)
		}
	}
}

// limitToOrderedKeys ends batch before a sequential key of a version that the store has not reached.
// The store's later sequential keys would sort before it, so followers would miss them.
func (i *importer) limitToOrderedKeys(ctx context.Context, batch *importBatch) error {
	ctx, cancel := context.WithTimeout(ctx, i.flags.timeout)
	defer cancel()
	for index, version := range batch.sequentialVersions {
		if version <= i.session.Token().Version {
			continue
		}
		if _, err := i.session.GetMany(ctx, nil, client.Latest()); err != nil {
			return err
		}
		if latest := i.session.Token().Version; version > latest {
			batch.err = fmt.Errorf("key %.128q is the sequential key of version %d, and this store is at version %d, so later keys would sort before it: "+
				`write the values in order with put --sequential, or give the record of an ordinary key the field "version":0`, batch.operations[index].Key, version, latest)
			batch.operations, batch.errorLine = batch.operations[:index], batch.lineNumbers[index]
			batch.lineNumbers = batch.lineNumbers[:index]
			break
		}
	}
	return nil
}

// sequentialNamePattern matches the last component of a sequential key. A version starts at a time in microseconds, so it has at most 16 digits.
var sequentialNamePattern = regexp.MustCompile(`^(0000\d{16})(?:\.\d+)?$`)

// parseSequentialVersion returns 0 unless key has the form of a sequential key.
func parseSequentialVersion(key string) (version uint64) {
	if index := strings.LastIndexByte(key, '/'); index >= 0 {
		if match := sequentialNamePattern.FindStringSubmatch(key[index+1:]); match != nil {
			version, _ = strconv.ParseUint(match[1], 10, 64)
		}
	}
	return version
}

// confirmToken gives the session a token after an input without records.
func (i *importer) confirmToken(ctx context.Context) error {
	if i.progress.keyCount > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, i.flags.timeout)
	defer cancel()
	_, err := i.session.GetMany(ctx, nil)
	return err
}

// commitRecords bisects a refused commit, to apply the records before the first refused one and to name its line.
func (i *importer) commitRecords(operations []client.Operation, lineNumbers []int) error {
	if len(operations) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(i.flags.command.Context(), i.flags.timeout)
	defer cancel()
	_, err := i.session.Commit(ctx, client.Txn{Operations: operations})
	lastLine := lineNumbers[len(lineNumbers)-1]
	switch {
	case err == nil:
		i.nextLine = lastLine + 1
		for _, operation := range operations {
			i.progress.addKeys(1, len(operation.Key)+len(operation.Value))
		}
		return nil
	case errors.Is(err, client.ErrOutcomeUnknown):
		return i.describeFailure(lineNumbers[0], fmt.Errorf("lines %d to %d were applied together or not at all: %w", lineNumbers[0], lastLine, err))
	case len(operations) == 1 || getExitStatus(err) != exitFinalError:
		return i.describeFailure(lineNumbers[0], err)
	}
	middle := len(operations) / 2
	if err := i.commitRecords(operations[:middle], lineNumbers[:middle]); err != nil {
		return err
	}
	return i.commitRecords(operations[middle:], lineNumbers[middle:])
}

// describeFailure reports that the import stopped at lineNumber, after it had applied every record before that line.
func (i *importer) describeFailure(lineNumber int, err error) error {
	if i.progress.keyCount == 0 {
		return fmt.Errorf("line %d: %w; no earlier line was applied", lineNumber, err)
	}
	return fmt.Errorf("line %d: %w; lines %d to %d were applied (key count %d, token %s): run the import again, or continue with --start-line %d",
		lineNumber, err, i.startLine, lineNumber-1, i.progress.keyCount, i.session.Token(), lineNumber)
}
