package cli

import (
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/platform/logqueue"
)

// flushTimeout bounds how long a blocked output delays the exit of the process.
const flushTimeout = 2 * time.Second

// queueOutput keeps the destinations of root's standard output and standard error from stopping or blocking the process.
func queueOutput(root *cobra.Command) {
	// A write raises SIGPIPE on a pipe without a reader, and SIGTTOU in the background of a terminal with TOSTOP.
	signal.Ignore(syscall.SIGPIPE, syscall.SIGTTOU)
	reportDrops := func(droppedCount uint64) {
		slog.Error("dropped log records, because their destination blocked or failed", "count", droppedCount)
	}
	root.SetOut(logqueue.NewWriter(root.OutOrStdout(), reportDrops))
	root.SetErr(logqueue.NewWriter(root.ErrOrStderr(), reportDrops))
}

// flushOutput waits for the queues of queueOutput, if root has them.
func flushOutput(root *cobra.Command) {
	for _, output := range []io.Writer{root.OutOrStdout(), root.ErrOrStderr()} {
		if queue, isQueue := output.(*logqueue.Writer); isQueue {
			queue.Flush(flushTimeout)
		}
	}
}

// newLogHandler returns a handler that writes one line for each record. Both formats escape control characters.
func newLogHandler(output io.Writer, format string, level slog.Level) (slog.Handler, error) {
	switch format {
	case "text":
		return slog.NewTextHandler(output, &slog.HandlerOptions{Level: level}), nil
	case "json":
		return slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level, ReplaceAttr: formatStringer}), nil
	}
	return nil, fmt.Errorf("--log-format is %q: expected text or json", format)
}

// formatStringer gives addresses, IDs and durations the same form in JSON as in text.
func formatStringer(_ []string, attribute slog.Attr) slog.Attr {
	if stringer, isStringer := attribute.Value.Any().(fmt.Stringer); isStringer && attribute.Value.Kind() != slog.KindTime {
		return slog.String(attribute.Key, stringer.String())
	}
	return attribute
}
