package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/client"
)

// The values of --previous-output.
const (
	outputLost     = "lost"
	outputReceived = "received"
)

// outputMark orders the output of a completed barrier round and the round's removal from the session file, which cannot be atomic.
// Resuming a round whose token was received would pass the next barrier alone, and dropping one whose token was not would wait in it alone.
//
// The mark is a file beside the session file. It is locked while a command prints, has the token whenever output may have
// been written, and is removed after the round. So an unlocked mark with a token means that only the caller knows which case applies.
type outputMark struct {
	file  *sessionFile
	round client.BarrierRound
	path  string
	// locked is the mark's file, while this process holds its lock.
	locked *os.File
}

// findOutputMark returns nil if file has no round for name and rank. The mark's file may be absent.
func findOutputMark(file *sessionFile, name string, rank int) *outputMark {
	if file == nil {
		return nil
	}
	index := slices.IndexFunc(file.state.Barriers, func(round client.BarrierRound) bool { return string(round.Name) == name && round.Rank == rank })
	if index < 0 {
		return nil
	}
	// The ticket is random, so no other user of a shared directory can create the name first.
	round := file.state.Barriers[index]
	return &outputMark{file: file, round: round, path: fmt.Sprintf("%s.%x.output", file.path, round.Ticket)}
}

// resolvePreviousOutput waits for a command that is printing the round's token. If one was killed meanwhile, it applies previousOutput.
// The caller must load the session file again.
func (m *outputMark) resolvePreviousOutput(ctx context.Context, previousOutput string) (err error) {
	var token []byte
	if m.locked, err = lockFile(ctx, m.path, 0); err == nil {
		defer m.locked.Close()
		token, err = io.ReadAll(m.locked)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(token) == 0 && previousOutput != outputReceived {
		return nil
	}
	if err == nil {
		m.file, err = loadSessionFile(ctx, m.file.path)
	}
	switch {
	case err != nil:
		return err
	case previousOutput == outputReceived, len(subtractRounds([]client.BarrierRound{m.round}, m.file.state.Barriers)) > 0:
		return m.removeRound(ctx)
	case previousOutput == outputLost:
		return m.storeToken("")
	default:
		return fmt.Errorf("%w: the previous command of rank %d completed barrier %q at token %q, and may have ended before its output: "+
			"pass --previous-output=%s to print that token, or --previous-output=%s to join the next round",
			client.ErrOutcomeUnknown, m.round.Rank, m.round.Name, token, outputLost, outputReceived)
	}
}

// printAndRemoveRound writes line, which has token, to output.
func (m *outputMark) printAndRemoveRound(ctx context.Context, output io.Writer, line []byte, token client.Token) (err error) {
	lockCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), m.file.lockTimeout)
	defer cancel()
	if m.locked, err = lockFile(lockCtx, m.path, os.O_CREATE); err != nil {
		return describeLateFailure(token, "its output was not written", err)
	}
	defer m.locked.Close()
	err = printSuccess(token, func() error {
		byteCount, err := m.writeOutput(ctx, output, line, token)
		if err != nil && byteCount == 0 {
			return errors.Join(err, m.storeToken(""))
		}
		return err
	})
	if err != nil {
		return err
	}
	return describeLateFailure(token, "the session was not saved", m.removeRound(ctx))
}

// writeOutput returns the number of bytes written. It keeps the mark empty while it waits for a full pipe or socket
// before the first one, so that a kill during that wait is not ambiguous.
func (m *outputMark) writeOutput(ctx context.Context, output io.Writer, line []byte, token client.Token) (byteCount int, err error) {
	if err := errors.Join(syncDirectories(filepath.Dir(m.path)), m.storeToken(token.String())); err != nil {
		return 0, err
	}
	if file, isFile := output.(*os.File); isFile {
		// Only a write can tell that output is full: poll(2) also reports a pipe whose last page has room. The write below repeats any other error.
		byteCount, err = unix.Pwritev2(int(file.Fd()), [][]byte{line}, -1, unix.RWF_NOWAIT)
		byteCount = max(byteCount, 0)
		if errors.Is(err, unix.EAGAIN) {
			if err := m.storeToken(""); err != nil {
				return 0, err
			}
			if err := waitUntilWritable(ctx, file); err != nil {
				return 0, err
			}
			if err := m.storeToken(token.String()); err != nil {
				return 0, err
			}
		}
	}
	if byteCount == len(line) {
		return byteCount, nil
	}
	restCount, err := output.Write(line[byteCount:])
	return byteCount + restCount, err
}

func waitUntilWritable(ctx context.Context, file *os.File) error {
	const cancellationPollMilliseconds = 100
	for ctx.Err() == nil {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(file.Fd()), Events: unix.POLLOUT}}, cancellationPollMilliseconds)
		if readyCount > 0 || err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
	}
	return ctx.Err()
}

// storeToken replaces the mark's contents durably, and keeps the file and its lock.
func (m *outputMark) storeToken(token string) error {
	return overwriteContents(m.locked, []byte(token))
}

func (m *outputMark) removeRound(ctx context.Context) error {
	state := m.file.state
	state.Barriers = subtractRounds(state.Barriers, []client.BarrierRound{m.round})
	if err := m.file.save(ctx, state); err != nil {
		return err
	}
	return os.Remove(m.path)
}
