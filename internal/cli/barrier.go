package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// abortedBarrierJSON is the output of an aborted barrier with --json.
type abortedBarrierJSON struct {
	MissingCount     int   `json:"missing_count"`
	MissingRanks     []int `json:"missing_ranks"`
	AreWritesApplied bool  `json:"are_writes_applied,omitempty"`
}

func newBarrierCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "barrier NAME --rank R --size N",
		Short: "Wait until all ranks have arrived and print a token",
		Long: `Wait until ranks 0 to N-1 have all arrived at NAME, and print a token that covers
every participant's earlier writes. A name can be used again for the next round.

A rank counts only while its command waits. A timeout names the missing ranks and
exits with status 2. With a session file, running the command again after a timeout
or a crash prints the token of a round that completed with the first command. If that
was killed while it printed, the status is 3 until --previous-output is given.`,
		Example: `  rootcast put "job/42/1/address/$rank" "$HOSTNAME:5000"
  token=$(rootcast barrier job/42/1/published --rank "$rank" --size 64)
  rootcast list job/42/1/address/ --values --token "$token"`,
		Args: requireArguments(1, 1),
	}
	flags := addClientFlags(command, defaultWaitTimeout)
	return addBarrierAction(flags, func(arguments []string, rank, size int) (barrierCall, error) {
		return flags.newFenceCall(arguments[0], rank, size, nil)
	})
}

func newFenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fence NAME --rank R --size N [KEY VALUE ...]",
		Short: "Write keys, wait until all ranks have arrived and print a token",
		Long: `Write keys in one commit, and then wait like barrier. The token covers every
participant's keys. A broker merges the commits of its ranks, so this is much
cheaper than put and barrier, unless there is a session file.

The keys were written if the error says so, may have been if the status is 3, and
otherwise were not. Running fence again writes again; barrier only resumes the round.`,
		Example: `  token=$(rootcast fence job/42/1/published --rank "$rank" --size 64 "job/42/1/address/$rank" "$HOSTNAME:5000")
  rootcast list job/42/1/address/ --values --token "$token"`,
		Args: requireArguments(1, math.MaxInt),
	}
	flags := addClientFlags(command, defaultWaitTimeout)
	path := command.Flags().String("file", "", fileFlagUsage)
	applyLifetime := addLifetimeFlags(command.Flags(), flags)
	return addBarrierAction(flags, func(arguments []string, rank, size int) (barrierCall, error) {
		operations, err := buildValueOperations(command, arguments[1:], *path, client.PutOperation)
		for index := 0; index < len(operations) && err == nil; index++ {
			err = applyLifetime(&operations[index])
		}
		if err == nil && len(operations) == 0 {
			err = checkUnusedLifetime(applyLifetime)
		}
		if err != nil {
			return barrierCall{}, err
		}
		return flags.newFenceCall(arguments[0], rank, size, operations)
	})
}

// checkUnusedLifetime validates --lease and --ttl for a rank without keys, which may share its flags with ranks that have some.
func checkUnusedLifetime(applyLifetime func(*client.Operation) error) error {
	txn := client.Txn{Operations: []client.Operation{client.PutOperation("KEY", nil)}}
	if err := applyLifetime(&txn.Operations[0]); err != nil {
		return err
	}
	return txn.Validate()
}

// barrierCall is the call of a command that waits at the barrier name. run also writes the command's output.
type barrierCall struct {
	name string
	run  func(ctx context.Context, session *client.Session, output io.Writer) (client.Token, error)
}

func (f *clientFlags) newFenceCall(name string, rank, size int, operations []client.Operation) (barrierCall, error) {
	return barrierCall{name, func(ctx context.Context, session *client.Session, output io.Writer) (client.Token, error) {
		token, err := session.Fence(ctx, name, rank, size, operations...)
		if err == nil {
			err = f.writeResult(output, resultJSON{Token: token})
		}
		return token, err
	}}, kv.ValidateBarrier(name, rank, size)
}

// addBarrierAction completes the command of flags. buildCall converts and validates its arguments.
func addBarrierAction(flags *clientFlags, buildCall func(arguments []string, rank, size int) (barrierCall, error)) *cobra.Command {
	command := flags.command
	// Strings, because the integer flags would read a zero-padded rank such as 010 as octal.
	rankText := command.Flags().String("rank", "", "this process's `rank`, from 0 to size-1")
	sizeText := command.Flags().String("size", "", "the `count` of ranks")
	previousOutput := command.Flags().String("previous-output", "",
		"`outcome` of the output of a command that was killed while it printed: \"lost\" prints it again, and \"received\" joins the next round")
	requireFlags(command, "rank", "size")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		rank, err := parseCountFlag("--rank", *rankText)
		if err != nil {
			return err
		}
		size, err := parseCountFlag("--size", *sizeText)
		if err != nil {
			return err
		}
		call, err := buildCall(arguments, rank, size)
		if err != nil {
			return err
		}
		return flags.runBarrierCall(call, rank, size, *previousOutput)
	}
	return command
}

func (f *clientFlags) runBarrierCall(call barrierCall, rank, size int, previousOutput string) error {
	name := call.name
	if err := validateTimeout(f.timeout); err != nil {
		return err
	}
	if err := f.resolvePreviousOutput(name, rank, previousOutput); err != nil {
		return err
	}
	var mark *outputMark
	var output bytes.Buffer
	token, err := queryInSession(f, func(ctx context.Context, current *invocation) (client.Token, error) {
		if current.file == nil {
			return call.run(ctx, current.session, &output)
		}
		if err := current.session.PrepareBarrier(ctx, name, rank, size); err != nil {
			return client.Token{}, err
		}
		if err := current.saveSession(ctx); err != nil {
			return client.Token{}, err
		}
		mark = findOutputMark(current.file, name, rank)
		token, err := call.run(ctx, current.session, &output)
		if err != nil || mark == nil {
			return token, err
		}
		// The round stays in the session file until its token is printed.
		return token, current.session.Restore(client.SessionState{Token: token, Barriers: []client.BarrierRound{mark.round}})
	})
	if aborted, ok := errors.AsType[*client.BarrierError](err); ok && f.isJSON {
		result := abortedBarrierJSON{MissingCount: aborted.MissingCount, MissingRanks: append([]int{}, aborted.Missing...)}
		result.AreWritesApplied = errors.Is(err, client.ErrWritesApplied)
		return printFailure(f.command, err, result)
	}
	if err != nil {
		return err
	}
	if mark == nil {
		return printSuccess(token, func() error {
			_, err := output.WriteTo(f.command.OutOrStdout())
			return err
		})
	}
	return mark.printAndRemoveRound(f.command.Context(), f.command.OutOrStdout(), output.Bytes(), token)
}

func (f *clientFlags) resolvePreviousOutput(name string, rank int, previousOutput string) error {
	if !slices.Contains([]string{"", outputLost, outputReceived}, previousOutput) {
		return fmt.Errorf("--previous-output is %q: expected %q or %q", previousOutput, outputLost, outputReceived)
	}
	ctx, cancel := context.WithTimeout(f.command.Context(), f.timeout)
	defer cancel()
	file, err := f.openSessionFile(ctx)
	if err != nil {
		return err
	}
	if mark := findOutputMark(file, name, rank); mark != nil {
		return mark.resolvePreviousOutput(ctx, previousOutput)
	}
	return nil
}
