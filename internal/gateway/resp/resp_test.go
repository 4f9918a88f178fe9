package resp

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"holloway.example/rootcast/client"
)

// parseStream parses chunks that arrive in separate reads. A reservation above memoryBytes fails.
func parseStream(memoryBytes int, chunks ...[]byte) (commands [][]string, err error) {
	in := input{base: make([]byte, 0, minBufferBytes), reservation: reservation{account: openTestAccount(newTestPool(), 0)}}
	in.buffer = in.base
	var readers []io.Reader
	for _, chunk := range chunks {
		readers = append(readers, bytes.NewReader(chunk))
	}
	reserve := func(totalBytes int) error {
		if totalBytes > memoryBytes {
			return client.ErrOverloaded
		}
		return in.reservation.growTo(context.Background(), totalBytes)
	}
	for source := io.MultiReader(readers...); err == nil; {
		var arguments [][]byte
		if arguments, err = in.parseCommand(); arguments != nil {
			commands = append(commands, nil)
			for _, argument := range arguments {
				commands[len(commands)-1] = append(commands[len(commands)-1], string(argument))
			}
			if in.isSpilled {
				in.releaseBlocks()
			}
		} else if err == nil {
			if err = in.ensureFreeSpace(reserve); err == nil {
				var byteCount int
				byteCount, err = source.Read(in.getFreeSpace())
				in.buffer = in.buffer[:len(in.buffer)+byteCount]
			}
		}
	}
	return commands, err
}

func encodeCommands(commands ...[]string) []byte {
	var stream reply
	for _, arguments := range commands {
		stream.appendArrayHeader(len(arguments))
		for _, argument := range arguments {
			stream.appendString(argument)
		}
	}
	return stream.buffer
}

func TestParserIsIndependentOfReadBoundaries(t *testing.T) {
	argument := rapid.OneOf(rapid.StringOf(rapid.SampledFrom([]rune("*$\r\n1a"))),
		rapid.Map(rapid.OneOf(rapid.IntRange(0, 2*minBufferBytes), rapid.IntRange(0, 70_000)), func(size int) string {
			return strings.Repeat("1234567", size/7+1)[:size]
		}))
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfN(rapid.SliceOfN(argument, 1, 6), 1, 8).Draw(t, "commands")
		stream := encodeCommands(expected...)
		chunkBytes := rapid.IntRange(1+len(stream)/500, len(stream)).Draw(t, "chunkBytes")
		commands, err := parseStream(maxCommandBytes, slices.Collect(slices.Chunk(stream, chunkBytes))...)
		if !errors.Is(err, io.EOF) || !slices.EqualFunc(commands, expected, slices.Equal) {
			t.Fatalf("parsed %.64q, %v", commands, err)
		}
	})
}

func TestParserRejectsMalformedInput(t *testing.T) {
	for stream, expected := range map[string]string{
		"GET \"a\r\n":             "unbalanced quotes",
		"GET 'a'b\r\n":            "unbalanced quotes",
		"*0\r\n":                  "argument count is 0",
		"*-1\r\n":                 "expected '*'",
		"*200002\r\n":             "argument count is 200002",
		"*99999999999999999999":   "expected '*'",
		"*1\n$1\na\n":             "expected '*'",
		"*1\r\n:1\r\n":            "expected '$'",
		"*1\r\n$\r\n\r\n":         "expected '$'",
		"*1\r\n$-1\r\n":           "expected '$'",
		"*1\r\n$9999999999\r\n":   "the limit is",
		"*1\r\n$1\r\nab\r\n":      "expected CRLF",
		"*1\r\n*1\r\n$1\r\na\r\n": "expected '$'",
	} {
		if commands, err := parseStream(0, []byte(stream)); len(commands) > 0 || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave %q, %v; expected %q", stream, commands, err, expected)
		}
	}
}

func TestInlineCommands(t *testing.T) {
	long := strings.Repeat("v", 5*minBufferBytes)
	stream := "PING\r\n \r\n\tSET  a " + long + "\n*1\r\n$4\r\nPING\r\n" + `MSET "a b" "" k"\x00\xz\n\"" 'it\'s\n'` + "\r\n"
	expected := [][]string{{"PING"}, {"SET", "a", long}, {"PING"}, {"MSET", "a b", "", "k\x00xz\n\"", `it's\n`}}
	for _, chunkBytes := range []int{1, 7, minBufferBytes, len(stream)} {
		commands, err := parseStream(maxCommandBytes, slices.Collect(slices.Chunk([]byte(stream), chunkBytes))...)
		if !errors.Is(err, io.EOF) || !slices.EqualFunc(commands, expected, slices.Equal) {
			t.Errorf("chunks of %d bytes gave %.64q, %v", chunkBytes, commands, err)
		}
	}
	if _, err := parseStream(maxCommandBytes, bytes.Repeat([]byte("x"), maxInlineCommandBytes+1)); !strings.Contains(err.Error(), "the limit is 65536") {
		t.Errorf("a line above the limit gave %v", err)
	}
}

func TestLargeInputNeedsReservation(t *testing.T) {
	command := encodeCommands([]string{strings.Repeat("x", 100_000)})
	if _, err := parseStream(100_000, command); !errors.Is(err, client.ErrOverloaded) {
		t.Errorf("error = %v, expected ErrOverloaded", err)
	}
	// The memory suffices only if each command releases it.
	if commands, err := parseStream(2*standardBufferBytes, command, command, command); len(commands) != 3 {
		t.Errorf("parsed %d of 3 commands: %v", len(commands), err)
	}
}

func TestWhiteSpaceAfterLargeCommandNeedsNoReservation(t *testing.T) {
	command := encodeCommands(slices.Repeat([]string{strings.Repeat("x", 1000)}, 100))
	if commands, err := parseStream(1<<20, slices.Concat(command, bytes.Repeat([]byte(" "), 2<<20), command)); len(commands) != 2 {
		t.Errorf("parsed %d of 2 commands: %v", len(commands), err)
	}
}

func TestErrorIsOneLine(t *testing.T) {
	var output reply
	output.appendError(errors.New("key\r\n+OK"))
	if string(output.buffer) != "-ERR key  +OK\r\n" {
		t.Errorf("reply = %q", output.buffer)
	}
}

func TestRestrictedUserLeavesConnectionsForOthers(t *testing.T) {
	g, owner := &Gateway{connectionCounts: map[uint32]int{}}, uint32(os.Geteuid())
	for g.reserveConnection(owner+1) == nil {
	}
	if g.connectionCount != maxConnectionCount/2 || g.reserveConnection(owner+2) != nil || g.reserveConnection(owner) != nil {
		t.Errorf("the users have %v connections, expected half of %d for the first, and one for each other", g.connectionCounts, maxConnectionCount)
	}
}

// Without "/", the standard library's patterns have the same meaning.
func TestGlobAgreesWithPathMatch(t *testing.T) {
	element := rapid.SampledFrom([]string{"a", "b", "*", "?", `\*`, "[a-b]", "[^a]", "[ac]"})
	rapid.Check(t, func(t *rapid.T) {
		pattern := strings.Join(rapid.SliceOfN(element, 0, 5).Draw(t, "pattern"), "")
		parsed := parseGlob([]byte(pattern))
		for _, key := range rapid.SliceOfN(rapid.StringOfN(rapid.SampledFrom([]rune("abc*")), 0, 5, -1), 30, 30).Draw(t, "keys") {
			expected, _ := path.Match(pattern, key)
			if parsed.matchKey(key) != expected || expected && !strings.HasPrefix(key, parsed.extractPrefix()) {
				t.Fatalf("pattern %q with prefix %q, key %q: expected %t", pattern, parsed.extractPrefix(), key, expected)
			}
		}
	})
}

func TestCursorSurvivesResendAndOtherScans(t *testing.T) {
	table := newCursorTable(newTestPool().memoryBudget)
	pausedID := table.advanceCursor(0, 0, "paused")
	id := table.advanceCursor(0, 0, "key")
	for range 2 * maxCursorCount {
		_, firstErr := table.findStartKey(0, id)
		nextID := table.advanceCursor(0, id, "key")
		if _, resendErr := table.findStartKey(0, id); firstErr != nil || resendErr != nil {
			t.Fatal(firstErr, resendErr)
		}
		id = nextID
	}
	if key, err := table.findStartKey(0, pausedID); key != "paused" {
		t.Fatalf("one long scan evicted another's cursor: %v", err)
	}
	for range maxCursorCount {
		table.advanceCursor(0, 0, "abandoned")
	}
	if _, err := table.findStartKey(0, pausedID); err == nil || table.open[0].Len() != maxCursorCount {
		t.Fatalf("the table has %d open cursors, and the oldest gave error %v", table.open[0].Len(), err)
	}
	// An evicted cursor leaves the table too. The long scan's used cursors stay valid, within their own limit.
	if expected := 3 * maxCursorCount; len(table.cursors) != expected {
		t.Fatalf("the table has %d cursors, expected %d", len(table.cursors), expected)
	}
	for range 2 * maxCursorCount {
		id = table.advanceCursor(0, id, "key")
	}
	if expected := maxCursorCount + maxUsedCursorBytes/(cursorOverheadBytes+len("key")); len(table.cursors) != expected {
		t.Fatalf("the table has %d cursors at both limits, expected %d", len(table.cursors), expected)
	}
}
