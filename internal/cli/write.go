package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// standardStreamPath stands for standard input or output where a flag takes a file.
const standardStreamPath = "-"

const fileFlagUsage = "read the value from `path`, byte for byte; - is standard input"

const forceFlagUsage = "allow a prefix of one component, such as job/"

var negativeIntegerPattern = regexp.MustCompile(`^-[0-9]+$`)

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY VALUE [KEY VALUE ...]",
		Short: "Write keys in one commit and print its token",
		Long: `Write keys in one commit and print its token. A read with that token, on any
broker, sees the commit. Put -- before a key or value that starts with a dash.`,
		Example: `  token=$(rootcast put job/42/1/address/0 node7:5000)
  rootcast put job/42/1/state running job/42/1/size 64
  rootcast put job/42/1/topology --file topology.bin
  key=$(rootcast put --sequential jobs/pending/ "./simulate --steps 9")`,
		Args: requireArguments(1, math.MaxInt),
	}
	flags := addClientFlags(command, defaultTimeout)
	path := command.Flags().String("file", "", fileFlagUsage)
	isSequential := command.Flags().Bool("sequential", false, "put each VALUE at a new key under the prefix KEY, and print those keys")
	applyLifetime := addLifetimeFlags(command.Flags(), flags)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		newOperation := client.PutOperation
		if *isSequential {
			newOperation = client.PutSequentialOperation
		}
		operations, err := buildValueOperations(command, arguments, *path, newOperation)
		for index := 0; index < len(operations) && err == nil; index++ {
			err = applyLifetime(&operations[index])
		}
		if err != nil {
			return err
		}
		if !*isSequential {
			return flags.commitAndPrint(client.Txn{Operations: operations})
		}
		result, err := flags.commitTxn(client.Txn{Operations: operations})
		if err != nil {
			return err
		}
		return flags.printKeys(result)
	}
	return command
}

// addLifetimeFlags adds the flags that limit the life of keys to settings. The result applies them to an operation.
func addLifetimeFlags(settings *pflag.FlagSet, flags *clientFlags) func(*client.Operation) error {
	leaseText := settings.String("lease", "", "delete the keys when this `lease` ends")
	ttl := settings.Duration("ttl", 0, "delete the keys after this long, unless they are put again")
	return func(operation *client.Operation) (err error) {
		switch {
		case settings.Changed("lease") && settings.Changed("ttl"):
			err = errors.New("--lease and --ttl exclude each other")
		case settings.Changed("lease"):
			operation.Lease, err = flags.parseLease("--lease", *leaseText)
		case settings.Changed("ttl"):
			operation.TTL = cmp.Or(*ttl, kv.UnsetLifetime)
		}
		return err
	}
}

func newAppendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "append KEY VALUE [KEY VALUE ...]",
		Short: "Append to values in one commit and print its token",
		Long: `Append to values in one commit and print its token. An absent key counts as
empty. No separator is added, and a retry never appends twice.`,
		Example: `  rootcast append job/42/1/hosts "node7,"
  echo "rank 3 started" | rootcast append job/42/1/log --file -`,
		Args: requireArguments(1, math.MaxInt),
	}
	flags := addClientFlags(command, defaultTimeout)
	path := command.Flags().String("file", "", fileFlagUsage)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		operations, err := buildValueOperations(command, arguments, *path, client.AppendOperation)
		if err != nil {
			return err
		}
		return flags.commitAndPrint(client.Txn{Operations: operations})
	}
	return command
}

// buildValueOperations converts KEY VALUE pairs, or one KEY and the --file at path.
func buildValueOperations(
	command *cobra.Command, arguments []string, path string, newOperation func(key string, value []byte) client.Operation,
) ([]client.Operation, error) {
	if command.Flags().Changed("file") {
		if len(arguments) != 1 {
			return nil, fmt.Errorf("--file takes one KEY and no VALUE, got %d arguments", len(arguments))
		}
		value, err := readValueFile(command, path)
		return []client.Operation{newOperation(arguments[0], value)}, err
	}
	if len(arguments)%2 != 0 {
		return nil, newUsageError(command, fmt.Sprintf("key %.64q has no VALUE or --file", arguments[len(arguments)-1]))
	}
	var operations []client.Operation
	for pair := range slices.Chunk(arguments, 2) {
		operations = append(operations, newOperation(pair[0], []byte(pair[1])))
	}
	return operations, nil
}

func openInputFile(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == standardStreamPath {
		return io.NopCloser(command.InOrStdin()), nil
	}
	return os.Open(path)
}

func readValueFile(command *cobra.Command, path string) ([]byte, error) {
	input, err := openInputFile(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	value, err := io.ReadAll(io.LimitReader(input, client.MaxValueBytes+1))
	if err != nil || len(value) <= client.MaxValueBytes {
		return value, err
	}
	// Measure the excess for the message, but stop on an endless stream.
	const maxMeasuredBytes = 1 << 30
	excessBytes, err := io.CopyN(io.Discard, input, maxMeasuredBytes)
	quantity := "value size in bytes"
	if !errors.Is(err, io.EOF) {
		quantity = "lower bound on the value size in bytes"
	}
	return nil, kv.CheckLimit(quantity, len(value)+int(excessBytes), client.MaxValueBytes)
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete KEY ... | --prefix PREFIX",
		Short: "Delete keys or a prefix in one commit and print its token",
		Long: `Delete keys or a prefix in one commit and print its token. Deleting an absent
key succeeds. Deleting a prefix also aborts the barriers under it.

A prefix must end in "/" and have no empty component. A prefix of one component
needs --force, because that is what job/$UNSET becomes.`,
		Example: `  rootcast delete job/42/1/address/0 job/42/1/address/1
  rootcast delete --prefix job/42/1/
  rootcast delete --prefix job/42/tmp- --raw`,
	}
	flags := addClientFlags(command, defaultTimeout)
	prefixes := command.Flags().StringArray("prefix", nil, "delete every key under `prefix`")
	isRaw := command.Flags().Bool("raw", false, "accept any bytes as the prefix: job/1 then also deletes job/10")
	isForced := command.Flags().Bool("force", false, forceFlagUsage)
	command.RunE = func(_ *cobra.Command, keys []string) error {
		if (len(keys) == 0) == (len(*prefixes) == 0) {
			return newUsageError(command, "expected either keys or --prefix")
		}
		if *isRaw && len(keys) > 0 {
			return newUsageError(command, "--raw applies only to --prefix")
		}
		var txn client.Txn
		for _, key := range keys {
			txn.Operations = append(txn.Operations, client.DeleteOperation(key))
		}
		for _, prefix := range *prefixes {
			operation, err := buildPrefixDeletion(prefix, *isRaw, *isForced)
			if err != nil {
				return err
			}
			txn.Operations = append(txn.Operations, operation)
		}
		return flags.commitAndPrint(txn)
	}
	return command
}

func buildPrefixDeletion(prefix string, isRaw, isForced bool) (client.Operation, error) {
	operation := client.DeleteRawPrefixOperation(prefix)
	if prefix == "" {
		return operation, kv.Errorf(kv.CodeInvalidArgument, "prefix is empty")
	}
	if !isRaw {
		operation = client.DeletePrefixOperation(prefix)
		if err := kv.ValidatePrefix(prefix); err != nil {
			return operation, err
		}
	}
	return operation, checkPrefixDepth(prefix, "delete", isForced)
}

// checkPrefixDepth refuses to apply action to a prefix of one component, which is what job/$UNSET becomes, unless isForced.
func checkPrefixDepth(prefix, action string, isForced bool) error {
	if !isForced && !strings.Contains(strings.TrimSuffix(prefix, "/"), "/") {
		return kv.Errorf(kv.CodeInvalidArgument, "prefix %q has only one component: add --force to %s it", prefix, action)
	}
	return nil
}

func newAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add KEY DELTA",
		Short: "Add to a counter and print its new value",
		Long: `Add DELTA to the decimal 64-bit integer at KEY and print the new value. An absent
key counts as 0, and a retry never adds twice. --json also prints the token.`,
		Example: `  rank=$(($(rootcast add job/42/1/next-rank 1) - 1))
  rootcast add job/42/1/running -1`,
		// The flag parser would take a negative DELTA for a flag.
		DisableFlagParsing: true,
	}
	flags := addClientFlags(command, defaultTimeout)
	command.RunE = func(_ *cobra.Command, words []string) error {
		// The placeholder keeps the position of a negative integer. No real argument contains NUL.
		const placeholder = "\x00"
		var negativeDelta string
		if index := slices.IndexFunc(words, negativeIntegerPattern.MatchString); index >= 0 && !slices.Contains(words, "--") {
			negativeDelta, words = words[index], slices.Concat(words[:index], []string{placeholder}, words[index+1:])
		}
		if err := command.Flags().Parse(words); err != nil {
			if invalid, ok := errors.AsType[*pflag.InvalidValueError](err); ok && invalid.GetValue() == placeholder {
				err = fmt.Errorf("invalid argument %q for --%s", negativeDelta, invalid.GetFlag().Name)
			}
			return command.FlagErrorFunc()(command, err)
		}
		if command.Flags().Changed("help") {
			return command.Help()
		}
		arguments := command.Flags().Args()
		if err := requireArguments(2, 2)(command, arguments); err != nil {
			return err
		}
		if arguments[1] == placeholder {
			arguments[1] = negativeDelta
		} else if negativeDelta != "" {
			return newUsageError(command, negativeDelta+" is not in the position of DELTA: put -- before a key that starts with a dash")
		}
		operation, err := parseAddition(arguments[0], arguments[1])
		if err != nil {
			return err
		}
		result, err := flags.commitTxn(client.Txn{Operations: []client.Operation{operation}})
		if err != nil {
			return err
		}
		if flags.isJSON {
			return flags.printResult(resultJSON{Token: result.Token, Sums: result.Sums})
		}
		return printSuccessLine(command, result.Token, result.Sums[0])
	}
	return command
}

func parseAddition(key, deltaText string) (client.Operation, error) {
	delta, err := strconv.ParseInt(deltaText, 10, 64)
	if err != nil {
		return client.Operation{}, fmt.Errorf("delta %.64q is not a decimal 64-bit integer", deltaText)
	}
	return client.AddOperation(key, delta), nil
}

func (f *clientFlags) commitTxn(txn client.Txn) (client.CommitResult, error) {
	// Bad input fails at once, even if no broker is reachable.
	if err := txn.Validate(); err != nil {
		return client.CommitResult{}, err
	}
	return queryInSession(f, func(ctx context.Context, current *invocation) (client.CommitResult, error) {
		result, err := current.session.Commit(ctx, txn)
		if err != nil {
			return result, err
		}
		return result, describeLateFailure(result.Token, "its keys were not listed", completeKeys(ctx, current.session, txn, result))
	})
}

func (f *clientFlags) commitAndPrint(txn client.Txn) error {
	result, err := f.commitTxn(txn)
	if failure, ok := errors.AsType[*client.ConditionError](err); ok && f.isJSON {
		return printFailure(f.command, err, resultJSON{Token: failure.Token, FailedCondition: &failure.Index})
	}
	if err != nil {
		return err
	}
	return f.printResult(convertCommitResult(result))
}
