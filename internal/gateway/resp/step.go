package resp

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

type stepKind uint8

// The kinds from stepSet on are writes.
const (
	stepToken   stepKind = iota
	stepPing             // PING and ECHO
	stepUnwatch          // has no effect: EXEC checks the watched keys first, and then drops them
	stepGet
	stepGetMany
	stepExists
	stepLength
	stepSet
	stepSetIfAbsent // SETNX, which differs from SET NX in its reply
	stepDelete
	stepDeletePrefix
	stepAdd
	stepAppend
)

type setCondition uint8

const (
	setAlways setCondition = iota
	setIfAbsent
	setIfPresent
)

var putKinds = [...]kv.OperationKind{setAlways: kv.OperationPut, setIfAbsent: kv.OperationPutIfAbsent, setIfPresent: kv.OperationPutIfPresent}

// stepOverheadBytes is charged for each key of a step, which also bounds their count.
const stepOverheadBytes = 64

// step is a parsed command that can be part of a transaction. It aliases the input until copyBytes.
type step struct {
	kind   stepKind
	keys   []string
	values [][]byte
	delta  int64

	// Options of SET.
	condition       setCondition
	ttl             time.Duration
	returnsOldValue bool
	// isDecidedByRead is set if the gateway, and not the store, evaluates condition.
	isDecidedByRead bool
}

func (s *step) isWrite() bool { return s.kind >= stepSet }

// needsValues reports whether the reply has the values of the step's keys.
func (s *step) needsValues() bool {
	return s.kind == stepGet || s.kind == stepGetMany || s.returnsOldValue
}

// needsState reports whether the step's reply or effect depends on the earlier state of its keys.
func (s *step) needsState() bool {
	return !s.isWrite() && s.kind != stepToken || s.returnsOldValue || s.isDecidedByRead
}

// overwritesState reports whether the step and the commit's result alone determine the later state of its keys.
func (s *step) overwritesState() bool {
	return s.kind == stepSet && s.condition == setAlways || s.kind == stepDelete || s.kind == stepAdd
}

func (s *step) measureBytes() int {
	byteCount := stepOverheadBytes
	for _, key := range s.keys {
		byteCount += len(key) + stepOverheadBytes
	}
	for _, value := range s.values {
		byteCount += len(value)
	}
	return byteCount
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func (s *step) copyBytes() {
	for index, key := range s.keys {
		s.keys[index] = strings.Clone(key)
	}
	s.copyValues()
}

func (s *step) copyValues() {
	for index, value := range s.values {
		s.values[index] = bytes.Clone(value)
	}
}

func (s *step) buildPut(index int) client.Operation {
	put := client.Operation{Kind: putKinds[s.condition], Key: s.keys[index], Value: s.values[index], TTL: s.ttl}
	if s.isDecidedByRead {
		put.Kind = kv.OperationPut
	}
	return put
}

// stepParser converts the arguments that follow a command's name.
type stepParser func(arguments [][]byte) (*step, error)

// newKeyParser returns the parser of a command whose arguments are all keys.
func newKeyParser(kind stepKind) stepParser {
	return func(arguments [][]byte) (*step, error) {
		s := &step{kind: kind, keys: make([]string, 0, len(arguments))}
		for _, key := range arguments {
			if err := kv.ValidateKey(key); err != nil {
				return nil, err
			}
			s.keys = append(s.keys, aliasString(key))
		}
		return s, nil
	}
}

// parsePairs parses alternating keys and values.
func parsePairs(kind stepKind, arguments ...[]byte) (*step, error) {
	if len(arguments)%2 != 0 {
		return nil, fmt.Errorf("wrong number of arguments (%d): expected pairs of a key and a value", len(arguments))
	}
	s := &step{kind: kind, keys: make([]string, 0, len(arguments)/2), values: make([][]byte, 0, len(arguments)/2)}
	for index := 0; index < len(arguments); index += 2 {
		key, value := arguments[index], arguments[index+1]
		if err := kv.ValidateKey(key); err != nil {
			return nil, err
		}
		if err := kv.CheckLimit("value size in bytes", len(value), kv.MaxValueBytes); err != nil {
			return nil, err
		}
		s.keys, s.values = append(s.keys, aliasString(key)), append(s.values, value)
	}
	return s, nil
}

func newPairParser(kind stepKind, condition setCondition) stepParser {
	return func(arguments [][]byte) (*step, error) {
		s, err := parsePairs(kind, arguments...)
		if err == nil {
			s.condition = condition
		}
		return s, err
	}
}

// parseInteger parses the argument called name, which must be in the range [minimum, maximum].
func parseInteger(name string, text []byte, minimum, maximum int64) (int64, error) {
	number, err := strconv.ParseInt(string(text[:min(len(text), 32)]), 10, 64)
	if err != nil || len(text) > 32 || number < minimum || number > maximum {
		return 0, fmt.Errorf("%s is %.64q: expected an integer from %d to %d", name, text, minimum, maximum)
	}
	return number, nil
}

// parseDuration parses a positive number of units.
func parseDuration(name string, text []byte, unit, maximum time.Duration) (time.Duration, error) {
	count, err := parseInteger(name, text, 1, int64(maximum/unit))
	return time.Duration(count) * unit, err
}

// parseKeyword returns a command's name or option in upper case. It folds only ASCII, and truncates.
func parseKeyword(text []byte) string {
	return strings.Map(func(character rune) rune {
		if 'a' <= character && character <= 'z' {
			return character - 'a' + 'A'
		}
		return character
	}, string(text[:min(len(text), 32)]))
}

func newOptionError(option []byte, supported string) error {
	return fmt.Errorf("option %.64q is unsupported, conflicts with another or lacks its argument: expected %s", option, supported)
}

var ttlUnits = map[string]time.Duration{"EX": time.Second, "PX": time.Millisecond}

func parseSet(arguments [][]byte) (*step, error) {
	s, err := parsePairs(stepSet, arguments[:2]...)
	var ttlOption string
	for options := arguments[2:]; len(options) > 0 && err == nil; options = options[1:] {
		switch option := parseKeyword(options[0]); {
		case option == "NX" && s.condition != setIfPresent:
			s.condition = setIfAbsent
		case option == "XX" && s.condition != setIfAbsent:
			s.condition = setIfPresent
		case option == "GET":
			s.returnsOldValue = true
		case ttlUnits[option] != 0 && (ttlOption == "" || ttlOption == option) && len(options) > 1:
			ttlOption, options = option, options[1:]
			s.ttl, err = parseDuration("the expiry", options[0], ttlUnits[option], client.MaxTTL)
		default:
			err = newOptionError(options[0], "[NX | XX] [GET] [EX seconds | PX milliseconds]")
		}
	}
	return s, err
}

// newExpiringSetParser returns the parser of "key ttl value".
func newExpiringSetParser(unitOption string) stepParser {
	return func(arguments [][]byte) (*step, error) {
		return parseSet([][]byte{arguments[0], arguments[2], []byte(unitOption), arguments[1]})
	}
}

// newAddParser returns the parser of "key [amount]", whose delta is sign times amount.
func newAddParser(sign int64) stepParser {
	return func(arguments [][]byte) (*step, error) {
		s, err := newKeyParser(stepAdd)(arguments[:1])
		if err != nil {
			return nil, err
		}
		amount := int64(1)
		if len(arguments) > 1 {
			amount, err = parseInteger("the amount", arguments[1], math.MinInt64+max(-sign, 0), math.MaxInt64)
		}
		s.delta = sign * amount
		return s, err
	}
}

func parsePing(arguments [][]byte) (*step, error) {
	s := &step{kind: stepPing}
	for _, message := range arguments {
		// The reply refers to the message. A larger one is in a block of the input, which is never overwritten.
		if len(message) <= standardBufferBytes {
			message = bytes.Clone(message)
		}
		s.values = append(s.values, message)
	}
	return s, nil
}

func parseDeletePrefix(arguments [][]byte) (*step, error) {
	prefix := string(arguments[0])
	if err := kv.ValidatePrefix(prefix); err != nil {
		return nil, err
	}
	isForced := len(arguments) > 1
	if isForced && parseKeyword(arguments[1]) != "FORCE" {
		return nil, newOptionError(arguments[1], "[FORCE]")
	}
	// The prefix job/$ID has one component if the variable is unset, and would delete every job.
	if !isForced && strings.Count(prefix, "/") == 1 {
		return nil, kv.Errorf(kv.CodeInvalidArgument, "prefix %q has only one component: add FORCE to delete it", prefix)
	}
	return &step{kind: stepDeletePrefix, keys: []string{prefix}}, nil
}
