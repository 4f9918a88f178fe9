package cli

import (
	"bytes"
	"io"
	"os"
	"strconv"
	"unicode"
	"unicode/utf8"

	"golang.org/x/sys/unix"
)

// selectValueFormat returns the conversion of the values that get writes to output.
// Files and pipes get the exact bytes. A terminal would execute another user's escape sequences.
func selectValueFormat(output io.Writer) func(value []byte) []byte {
	if isTerminal(output) {
		return quoteIfBinary
	}
	return func(value []byte) []byte { return value }
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	_, err := unix.IoctlGetTermios(int(file.Fd()), unix.TCGETS)
	return err == nil
}

// quoteIfBinary returns value as a Go string literal, unless it is UTF-8 whose only control characters are tabs and newlines.
func quoteIfBinary(value []byte) []byte {
	isUnsafe := func(character rune) bool {
		return unicode.IsControl(character) && character != '\t' && character != '\n'
	}
	if !utf8.Valid(value) || bytes.ContainsFunc(value, isUnsafe) {
		return strconv.AppendQuote(nil, string(value))
	}
	return value
}
