package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
)

func checkFullOutput(t *testing.T, first, second commandRunner) {
	output, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	testcluster.RequireNoError(t, err)
	defer output.Close()
	expectLateFailure := func(arguments ...string) {
		var message strings.Builder
		status := Run(t.Context(), append(arguments, "--endpoint", first.endpoint, "--timeout", "1m"), nil, output, &message)
		if status != exitOutcomeUnknown || !strings.Contains(message.String(), "succeeded at token") {
			t.Errorf("%q: exit status %d and message %q, expected %d and a report of the success", arguments, status, &message, exitOutcomeUnknown)
		}
	}
	expectLateFailure("add", "full/count", "1")
	expectLateFailure("add", "full/count", "1", "--json")
	expectLateFailure("put", "full/key", "value")

	barrier := []string{"barrier", "full/ready", "--size", "2", "--rank", "0", "--session", filepath.Join(t.TempDir(), "session")}
	var group sync.WaitGroup
	group.Go(func() { expectLateFailure(barrier...) })
	token := second.expectToken("barrier", "full/ready", "--size", "2", "--rank", "1")
	group.Wait()
	first.expectOutput(token.String()+"\n", barrier...)
	first.expectFailure(exitFinalError, "missing ranks: 1", append(barrier, "--timeout", "3s")...)
}

func checkFutureTokenIsNotSaved(t *testing.T, first, second commandRunner) {
	path := filepath.Join(t.TempDir(), "session")
	future := first.expectToken("put", "future/a", "1")
	future.Version += 1_000_000
	written := first.expectToken("put", "future/a", "2", "--token", future.String(), "--session", path)
	second.expectStatus(exitRetryable, "get", "future/a", "--token", future.String(), "--session", path, "--timeout", "1s")
	file, err := loadSessionFile(t.Context(), path)
	testcluster.RequireNoError(t, err)
	if saved := file.state.Token; saved.Version < written.Version || saved == future {
		t.Errorf("the saved token is %s, expected one from %s to below %s", saved, written, future)
	}
}

func checkFailedSaveKeepsStatus(t *testing.T, first, _ commandRunner) {
	for actionErr, expected := range map[error]int{nil: exitOutcomeUnknown, client.ErrLeaseExpired: exitNotFound, client.ErrLeaseUnconfirmed: exitFinalError} {
		command := new(cobra.Command)
		command.SetContext(t.Context())
		flags, path := addClientFlags(command, testcluster.Timeout), filepath.Join(t.TempDir(), "session")
		testcluster.RequireNoError(t, command.ParseFlags([]string{"--endpoint", first.endpoint, "--session", path}))
		err := flags.runInSession(func(ctx context.Context, current *invocation) error {
			_, err := current.session.Put(ctx, "save/a", nil)
			testcluster.RequireNoError(t, err)
			current.file.lockTimeout = 0
			return actionErr
		})
		if status := getExitStatus(err); status != expected {
			t.Errorf("error %q has exit status %d, expected %d", err, status, expected)
		}
		testcluster.RequireContains(t, err.Error(), "the session was not saved", kv.ErrUnavailable.Error())
	}
}
