package config

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadHostList parses brokers in the syntax of Slurm's host lists, such as "compute[01-64,70],login1". Commas, spaces
// and newlines separate items, and "#" starts a comment. An item is PATTERN, or PATTERN=HOST:PORT for brokers
// that share a machine or are not named after it.
func ReadHostList(input io.Reader) ([]BrokerRange, error) {
	var ranges []BrokerRange
	scanner := newLineScanner(input)
	for lineNumber := 1; scanner.Scan() && len(ranges) <= MaxBrokerCount; lineNumber++ {
		line, _, _ := strings.Cut(scanner.Text(), "#")
		for _, item := range splitHostList(line) {
			brokerRange, err := parseBrokerRange(item)
			if err != nil {
				return nil, fmt.Errorf("line %d: %.300q: %w", lineNumber, item, err)
			}
			ranges = append(ranges, brokerRange)
		}
	}
	if scanner.Err() == nil && len(ranges) == 0 {
		return nil, errors.New("the list has no hosts")
	}
	return ranges, scanner.Err()
}

// newLineScanner accepts LF, CRLF and CR as line endings, and UTF-8 or UTF-16 with a byte order mark.
func newLineScanner(input io.Reader) *bufio.Scanner {
	scanner := bufio.NewScanner(transform.NewReader(input, unicodeencoding.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, MaxBrokerCount*maxHostNameBytes)
	scanner.Split(splitLine)
	return scanner
}

// splitLine is bufio.ScanLines, except that a single CR also ends a line. Otherwise a comment would hide the lines after it.
func splitLine(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if index := bytes.IndexAny(data, "\r\n"); index >= 0 && index+1 < len(data) && data[index] == '\r' && data[index+1] != '\n' {
		return index + 1, data[:index], nil
	}
	return bufio.ScanLines(data, atEOF)
}

// ExpandHostList returns the names of a list such as "compute[01-64,70],login1".
func ExpandHostList(text string) (names []string, err error) {
	for _, item := range splitHostList(text) {
		expanded, err := expandNames(item)
		if err != nil {
			return nil, fmt.Errorf("%.300q: %w", item, err)
		}
		if names = append(names, expanded...); len(names) > MaxBrokerCount {
			return nil, fmt.Errorf("the list exceeds the limit of %d names", MaxBrokerCount)
		}
	}
	return names, nil
}

// FoldNames returns patterns that expand to names, in the same order.
func FoldNames(names []string) (patterns []string) {
	for len(names) > 0 {
		prefix, digits, suffix := splitLastNumber(names[0])
		numbers := []string{digits}
		for _, name := range names[1:] {
			nextPrefix, nextDigits, nextSuffix := splitLastNumber(name)
			if digits == "" || nextDigits == "" || nextPrefix != prefix || nextSuffix != suffix {
				break
			}
			numbers = append(numbers, nextDigits)
		}
		pattern := names[0]
		if len(numbers) > 1 {
			pattern = prefix + "[" + foldNumbers(numbers) + "]" + suffix
		}
		patterns, names = append(patterns, pattern), names[len(numbers):]
	}
	return patterns
}

// lastNumberPattern matches at most nine digits, since a range's numbers are below 2^32.
var lastNumberPattern = regexp.MustCompile(`^(.*?)(\d{1,9})(\D*)$`)

func splitLastNumber(name string) (prefix, digits, suffix string) {
	if match := lastNumberPattern.FindStringSubmatch(name); match != nil {
		return match[1], match[2], match[3]
	}
	return name, "", ""
}

func foldNumbers(numbers []string) string {
	var intervals []string
	for len(numbers) > 0 {
		first, _ := strconv.Atoi(numbers[0])
		count := 1
		for count < len(numbers) && numbers[count] == fmt.Sprintf("%0*d", len(numbers[0]), first+count) {
			count++
		}
		interval := numbers[0]
		if count > 1 {
			interval += "-" + numbers[count-1]
		}
		intervals, numbers = append(intervals, interval), numbers[count:]
	}
	return strings.Join(intervals, ",")
}

// splitHostList splits at the commas and spaces that are outside brackets.
func splitHostList(line string) (items []string) {
	start, isInBrackets := 0, false
	for index, character := range line + "\n" {
		switch {
		case character == '[' || character == ']':
			isInBrackets = character == '['
		case character == '\n' || !isInBrackets && (character == ',' || unicode.IsSpace(character)):
			if item := strings.TrimSpace(strings.TrimPrefix(line[start:index], ",")); item != "" {
				items = append(items, item)
			}
			start = index
		}
	}
	return items
}

func parseBrokerRange(item string) (BrokerRange, error) {
	names, address, hasAddress := strings.Cut(item, "=")
	if _, err := expandNames(names); err != nil || !hasAddress {
		return BrokerRange{Names: names}, err
	}
	if err := ValidateAddress(address); err != nil {
		return BrokerRange{}, err
	}
	host, portText, _ := net.SplitHostPort(address)
	port, err := strconv.Atoi(portText)
	return BrokerRange{Names: names, Host: host, Port: port}, err
}
