package config

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

const (
	// MaxBrokerCount bounds the brokers of a cluster file, and so the memory that parsing takes.
	MaxBrokerCount = 100_000

	maxHostNameBytes = 253
	maxPort          = 65535
)

var rangePattern = regexp.MustCompile(`^([^\[\]]*)\[(\d+(?:-\d+)?(?:,\d+(?:-\d+)?)*)\](.*)$`)

// expandNames expands "compute[01-03,7]" to compute01, compute02, compute03 and
// compute7. The width of a range's first number is the minimum width of the others.
// With several lists, the last varies fastest.
func expandNames(pattern string) ([]string, error) {
	if !strings.ContainsAny(pattern, "[]") {
		return []string{pattern}, nil
	}
	if count := strings.Count(pattern, "["); count > maxHostNameBytes {
		return nil, fmt.Errorf("%d lists in brackets exceed the limit of %d bytes in a name", count, maxHostNameBytes)
	}
	match := rangePattern.FindStringSubmatch(pattern)
	if match == nil {
		return nil, fmt.Errorf("malformed range: expected lists in brackets, such as %q", "rack[1-2]n[01-40,64]")
	}
	suffixes, err := expandNames(match[3])
	if err != nil {
		return nil, err
	}
	var names []string
	for interval := range strings.SplitSeq(match[2], ",") {
		firstText, lastText, hasLast := strings.Cut(interval, "-")
		if !hasLast {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(firstText, 10, 32)
		last, lastErr := strconv.ParseUint(lastText, 10, 32)
		if firstErr != nil || lastErr != nil || first > last {
			return nil, fmt.Errorf("range %q: expected ascending numbers below 2^32", interval)
		}
		if uint64(len(names))+(last-first+1)*uint64(len(suffixes)) > MaxBrokerCount {
			return nil, fmt.Errorf("range %q exceeds the limit of %d brokers", interval, MaxBrokerCount)
		}
		for number := first; number <= last; number++ {
			digits := strconv.FormatUint(number, 10)
			prefix := match[1] + strings.Repeat("0", max(0, len(firstText)-len(digits))) + digits
			for _, suffix := range suffixes {
				names = append(names, prefix+suffix)
			}
		}
	}
	return names, nil
}

// isHostName reports whether name can be a certificate's DNS name and a file name.
// Its last label is not numeric, which excludes IPv4 addresses, valid or mistyped.
func isHostName(name string) bool {
	isInvalidRune := func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && r != '-' && r != '_'
	}
	var lastLabel string
	for label := range strings.SplitSeq(name, ".") {
		if label == "" || label[0] == '-' || strings.ContainsFunc(label, isInvalidRune) {
			return false
		}
		lastLabel = label
	}
	return len(name) <= maxHostNameBytes && strings.Trim(lastLabel, "0123456789") != ""
}

// ValidateAddress checks that address is a HOST:PORT that other nodes can dial.
func ValidateAddress(address string) error {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("address %q: expected HOST:PORT", address)
	}
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return fmt.Errorf("address %q: expected a port from 1 to %d", address, maxPort)
	}
	if isHostName(host) {
		return nil
	}
	if ip, err := netip.ParseAddr(host); err != nil || ip.IsUnspecified() {
		return fmt.Errorf("address %q: expected a host name or an IP address that other nodes can dial", address)
	}
	return nil
}

// normalizeAddress returns the same lowercase text for all forms of a valid address. It resolves no host name.
func normalizeAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	}
	return net.JoinHostPort(strings.ToLower(host), strings.TrimLeft(port, "0"))
}
