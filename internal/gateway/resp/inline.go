package resp

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"
)

// maxInlineCommandBytes is the limit that Redis has.
const maxInlineCommandBytes = 64 << 10

func isSpace(character byte) bool {
	return character == ' ' || '\t' <= character && character <= '\r'
}

// parseInlineCommand is parseCommand for a line of words. The input does not start with a space.
func (in *input) parseInlineCommand() ([][]byte, error) {
	line, _, isComplete := bytes.Cut(in.buffer[in.start:], []byte("\n"))
	if len(line) > maxInlineCommandBytes {
		return nil, fmt.Errorf("protocol error: inline command size in bytes is at least %d, and the limit is %d", len(line), maxInlineCommandBytes)
	}
	// The native protocol's first frame has a zero byte and no newline, so its client would wait for its whole timeout.
	if bytes.IndexByte(line, 0) >= 0 {
		return nil, fmt.Errorf("protocol error: inline command %.64q has a zero byte", line)
	}
	if !isComplete {
		in.awaitedBytes = 2 * len(line)
		return nil, nil
	}
	in.start, in.awaitedBytes, in.arguments = in.start+len(line)+1, 0, in.arguments[:0]
	for remaining := line; len(remaining) > 0; {
		if isSpace(remaining[0]) {
			remaining = remaining[1:]
			continue
		}
		word, size := parseWord(remaining)
		if size == 0 {
			return nil, fmt.Errorf("protocol error: unbalanced quotes in inline command %.64q", line)
		}
		in.arguments, remaining = append(in.arguments, word), remaining[size:]
	}
	return in.arguments, nil
}

// parseWord decodes the first word of text, with the quoting of redis-cli. size is 0 unless a quote closes at the word's end.
func parseWord(text []byte) (word []byte, size int) {
	for ; size < len(text) && text[size] != '"' && text[size] != '\'' && !isSpace(text[size]); size++ {
		continue
	}
	word = text[:size:size]
	if size == len(text) || isSpace(text[size]) {
		return word, size
	}
	quote := text[size]
	for size++; size < len(text) && text[size] != quote; {
		character, encodedSize := decodeQuotedByte(text[size:], quote)
		word, size = append(word, character), size+encodedSize
	}
	if size == len(text) || size+1 < len(text) && !isSpace(text[size+1]) {
		return nil, 0
	}
	return word, size + 1
}

func decodeQuotedByte(text []byte, quote byte) (character byte, size int) {
	if text[0] != '\\' || len(text) == 1 || quote == '\'' && text[1] != quote {
		return text[0], 1
	}
	if text[1] == 'x' && len(text) >= 4 {
		if decoded, err := hex.DecodeString(string(text[2:4])); err == nil {
			return decoded[0], 4
		}
	}
	if index := strings.IndexByte("nrtba", text[1]); index >= 0 {
		return "\n\r\t\b\a"[index], 2
	}
	return text[1], 2
}
