package config

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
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
	scanner := bufio.NewScanner(transform.NewReader(input, unicodeencoding.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, MaxBrokerCount*maxHostNameBytes)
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
