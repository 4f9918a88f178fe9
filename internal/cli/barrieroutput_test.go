package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// hookWriter calls its function at each write, and discards the data.
type hookWriter func()

func (w hookWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

func buildBarrierArguments(name, directory string, extra ...string) []string {
	return append([]string{"barrier", name, "--size", "2", "--rank", "0", "--session", filepath.Join(directory, "session")}, extra...)
}

// completeRound runs arguments, whose standard output is output, and rank 1 of their barrier.
func (r commandRunner) completeRound(arguments []string, output io.Writer) client.Token {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		if status := Run(r.t.Context(), slices.Concat(arguments, []string{"--endpoint", r.endpoint}), nil, output, os.Stderr); status != 0 {
			r.t.Errorf("%q: exit status %d, expected 0", arguments, status)
		}
	})
	return r.expectToken("barrier", arguments[1], "--size", "2", "--rank", "1")
}

// checkBarrierKilledDuringOutput copies the files during the output, which gives the state that a kill would leave.
func checkBarrierKilledDuringOutput(t *testing.T, first, _ commandRunner) {
	const name = "killed/ready"
	directory, lostDirectory, receivedDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	token := first.completeRound(buildBarrierArguments(name, directory), hookWriter(func() {
		if err := errors.Join(os.CopyFS(lostDirectory, os.DirFS(directory)), os.CopyFS(receivedDirectory, os.DirFS(directory))); err != nil {
			t.Error(err)
		}
	}))
	for range 2 {
		first.expectFailure(exitOutcomeUnknown, token.String(), buildBarrierArguments(name, lostDirectory)...)
	}
	first.expectFailure(exitFinalError, `--previous-output is "yes"`, buildBarrierArguments(name, lostDirectory, "--previous-output=yes")...)
	first.expectOutput(token.String()+"\n", buildBarrierArguments(name, lostDirectory, "--previous-output=lost")...)
	for _, arguments := range [][]string{
		buildBarrierArguments(name, directory),
		buildBarrierArguments(name, lostDirectory, "--previous-output=lost"),
		buildBarrierArguments(name, receivedDirectory, "--previous-output=received"),
	} {
		previous := token
		if token = first.completeRound(arguments, io.Discard); token.Version <= previous.Version {
			t.Errorf("%q: the token is %s, expected that of a round after %s", arguments, token, previous)
		}
		if marks, _ := filepath.Glob(arguments[7] + ".*.output"); len(marks) > 0 {
			t.Errorf("%q left the marks %q", arguments, marks)
		}
	}
}

// checkNextBarrierDuringOutput starts the next command before the first has removed its round. It must not resume that round.
func checkNextBarrierDuringOutput(t *testing.T, first, _ commandRunner) {
	const name = "eager/ready"
	directory := t.TempDir()
	var next sync.WaitGroup
	first.completeRound(buildBarrierArguments(name, directory), hookWriter(func() {
		next.Go(func() {
			first.expectFailure(exitFinalError, "missing ranks: 1", buildBarrierArguments(name, directory, "--timeout", "5s")...)
		})
		first.expectFailure(exitRetryable, "holds the lock", buildBarrierArguments(name, directory, "--timeout", "1s")...)
	}))
	next.Wait()
}

// partialWriter accepts one byte, like a pipe whose reader exits early.
type partialWriter struct{}

func (partialWriter) Write([]byte) (int, error) { return 1, io.ErrClosedPipe }

// checkPartialOutput requires that the next command neither resumes nor drops a round whose output may have been received.
func checkPartialOutput(t *testing.T, first, _ commandRunner) {
	const name = "partial/ready"
	arguments := slices.Clip(buildBarrierArguments(name, t.TempDir(), "--endpoint", first.endpoint))
	var group sync.WaitGroup
	group.Go(func() { Run(t.Context(), arguments, nil, partialWriter{}, io.Discard) })
	token := first.expectToken("barrier", name, "--size", "2", "--rank", "1")
	group.Wait()
	first.expectFailure(exitOutcomeUnknown, "--previous-output", arguments...)
	if next := first.completeRound(append(arguments, "--previous-output=received"), io.Discard); next.Version <= token.Version {
		t.Errorf("the token is %s, expected that of a round after %s", next, token)
	}
}

// A pipe whose last page has room accepts a write, although poll(2) reports it as full.
func TestOutputDoesNotWaitForPartlyFilledPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	testcluster.RequireNoError(t, err)
	defer func() { _, _ = reader.Close(), writer.Close() }()
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	testcluster.RequireNoError(t, err)
	_, err = writer.Write(make([]byte, capacity-100))
	testcluster.RequireNoError(t, err)
	mark := outputMark{path: filepath.Join(t.TempDir(), "mark")}
	mark.locked, err = lockFile(t.Context(), mark.path, os.O_CREATE)
	testcluster.RequireNoError(t, err)
	defer mark.locked.Close()
	_, err = mark.writeOutput(testcluster.NewContext(t, testcluster.Timeout), writer, []byte("line\n"), client.Token{Store: 1})
	testcluster.RequireNoError(t, err)
}
