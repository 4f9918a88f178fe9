package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestWrongArgumentCountPrintsUsage(t *testing.T) {
	for _, line := range []string{"backup", "restore", "cert deny", "dev /tmp/cluster", "init /tmp/cluster", "member run kv1", "broker node1"} {
		var output bytes.Buffer
		status := Run(t.Context(), strings.Fields(line), nil, &output, &output)
		if status != exitFinalError || !strings.Contains(output.String(), "; usage: rootcast ") {
			t.Errorf("%q: exit status %d and output %q, expected a usage error", line, status, &output)
		}
	}
}

func TestHelpOfUnlimitedWaitsNamesNoTimeout(t *testing.T) {
	for _, name := range []string{"lock", "watch"} {
		var output bytes.Buffer
		if Run(t.Context(), []string{name, "--help"}, nil, &output, &output); !strings.Contains(output.String(), "how long to wait and retry (default no limit)\n") {
			t.Errorf("the help of %s is %q, expected no default for --timeout", name, &output)
		}
	}
}

func checkWrongEndpoints(t *testing.T, respSocket string) {
	for endpoint, expected := range map[string]string{t.TempDir(): "not a socket", os.DevNull: "not a socket", respSocket: "another protocol"} {
		commandRunner{t: t, endpoint: endpoint}.expectFailure(exitFinalError, expected, "put", "key", "value")
	}
}

func checkTimeoutMessages(_ *testing.T, first, _ commandRunner) {
	first.expectFailure(exitRetryable, `wait for key "timeout/absent"`, "get", "timeout/absent", "--wait", "--timeout", "3s")
	first.expectFailure(exitRetryable, "--timeout 3s passed", "get", "timeout/absent", "--follow", "--timeout", "3s")
}

func checkTerminalOutput(t *testing.T, first, _ commandRunner) {
	first.expectToken("put", "terminal/text", "é\tb\nc", "terminal/escape", "\x1b[2J", "terminal/invalid", "\xff")
	screen, terminal := openPseudoterminal(t)
	for _, arguments := range []string{"terminal/escape --offset 1", "terminal/text terminal/escape terminal/invalid", "terminal/invalid --offset 0"} {
		command := append([]string{"get", "--timeout", "1m", "--endpoint", first.endpoint}, strings.Fields(arguments)...)
		if status := Run(t.Context(), command, nil, terminal, t.Output()); status != 0 {
			t.Fatalf("%q: exit status %d", command, status)
		}
	}
	if _, err := terminal.WriteString("$"); err != nil {
		t.Fatal(err)
	}
	output, err := bufio.NewReader(screen).ReadString('$')
	if expected := "[2Jé\tb\r\nc\r\n" + `"\x1b[2J"` + "\r\n" + `"\xff"` + "\r\n" + `"\xff"$`; err != nil || output != expected {
		t.Errorf("the terminal received %q with error %v, expected %q", output, err, expected)
	}
}

// openPseudoterminal returns a terminal, and the file from which its output is read.
func openPseudoterminal(t *testing.T) (screen, terminal *os.File) {
	openDevice := func(path string) *os.File {
		file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOCTTY, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = file.Close() })
		return file
	}
	screen = openDevice("/dev/ptmx")
	if err := unix.IoctlSetPointerInt(int(screen.Fd()), unix.TIOCSPTLCK, 0); err != nil {
		t.Fatal(err)
	}
	index, err := unix.IoctlGetUint32(int(screen.Fd()), unix.TIOCGPTN)
	if err != nil {
		t.Fatal(err)
	}
	return screen, openDevice(fmt.Sprintf("/dev/pts/%d", index))
}
