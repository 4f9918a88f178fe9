package testcluster

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/poll"
)

const (
	// Timeout bounds everything that is expected to succeed.
	Timeout      = 3 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// NewContext returns a context that ends after timeout, or with the test.
func NewContext(tb testing.TB, timeout time.Duration) context.Context {
	tb.Helper()
	ctx, cancel := context.WithTimeout(tb.Context(), timeout)
	tb.Cleanup(cancel)
	return ctx
}

// RequireNoError fails the test unless err is nil.
func RequireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// RequireContains fails the test unless text contains each fragment.
func RequireContains(tb testing.TB, text string, fragments ...string) {
	tb.Helper()
	for _, fragment := range fragments {
		if !strings.Contains(text, fragment) {
			tb.Fatalf("%q does not contain %q", text, fragment)
		}
	}
}

// WaitUntil polls check until it returns nil, and fails the test if ctx ends first.
func WaitUntil(ctx context.Context, tb testing.TB, check func() error) {
	tb.Helper()
	if err := poll.Until(ctx, pollInterval, check); err != nil {
		tb.Fatalf("timeout: %v", err)
	}
}

// TryCommand runs argv to completion. It returns stdout and stderr, interleaved, and the exit status.
func TryCommand(tb testing.TB, argv ...string) (output string, status int) {
	tb.Helper()
	command := exec.CommandContext(NewContext(tb, Timeout), argv[0], argv[1:]...)
	command.Env = append(command.Environ(), "GORACE=atexit_sleep_ms=0")
	contents, err := command.CombinedOutput()
	if command.ProcessState == nil || strings.Contains(string(contents), "goroutine ") {
		tb.Fatalf("%.200q: %v; output:\n%s", argv, err, contents)
	}
	return strings.TrimSpace(string(contents)), command.ProcessState.ExitCode()
}

// RunCommand is TryCommand, and also checks the exit status.
func RunCommand(tb testing.TB, expectedStatus int, argv ...string) string {
	tb.Helper()
	output, status := TryCommand(tb, argv...)
	if status != expectedStatus {
		tb.Fatalf("%.200q: exit status %d, expected %d; output:\n%s", argv[1:], status, expectedStatus, output)
	}
	return output
}

// RunRootcast is RunCommand with the executable of BuildBinary.
func RunRootcast(tb testing.TB, expectedStatus int, arguments ...string) string {
	tb.Helper()
	return RunCommand(tb, expectedStatus, append([]string{BuildBinary(tb)}, arguments...)...)
}
