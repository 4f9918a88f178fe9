package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"unicode/utf8"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// maxImportLineBytes admits the largest key and value with every byte escaped as \u00XX.
	maxImportLineBytes = 6*(kv.MaxKeyBytes+kv.MaxValueBytes) + 1<<10
	// A batch ends at either limit. Commits are applied in order, so a larger one would delay other clients.
	importBatchKeys  = 4096
	importBatchBytes = 1 << 20
)

// escapePattern matches each escape of a JSON text. Its group matches only an unpaired surrogate.
var escapePattern = regexp.MustCompile(`\\u(?i:d[89ab]..)\\u(?i:d[c-f]..)|(\\u(?i:d[89a-f]..))|\\.`)

// importBatch holds the puts of consecutive records, and the line of each.
type importBatch struct {
	operations  []client.Operation
	lineNumbers []int
	// sequentialVersions has the version that names each operation's key, or 0 for an ordinary key.
	sequentialVersions []uint64
	// err ends the input. It concerns errorLine, which follows the operations.
	err       error
	errorLine int
}

// readImportBatches passes the records from startLine on to yield, until it returns false. The last batch may be empty.
func readImportBatches(input io.Reader, startLine int, yield func(importBatch) bool) {
	scanner, isUTF16, err := newTextScanner(input, maxImportLineBytes)
	var batch importBatch
	lineNumber := 1
	for byteCount := 0; err == nil && scanner.Scan(); lineNumber++ {
		// Concatenated files have a byte order mark at the start of each part.
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(line) == 0 || lineNumber < startLine {
			continue
		}
		var operation client.Operation
		var sequentialVersion uint64
		if operation, sequentialVersion, err = parseRecord(line, isUTF16); err != nil {
			break
		}
		batch.sequentialVersions = append(batch.sequentialVersions, sequentialVersion)
		batch.operations, batch.lineNumbers = append(batch.operations, operation), append(batch.lineNumbers, lineNumber)
		byteCount += len(operation.Key) + len(operation.Value)
		if len(batch.operations) == importBatchKeys || byteCount >= importBatchBytes {
			if !yield(batch) {
				return
			}
			batch, byteCount = importBatch{}, 0
		}
	}
	if scanner != nil && scanner.Err() != nil {
		err = scanner.Err() // It also explains a truncated last line.
	}
	if errors.Is(err, bufio.ErrTooLong) {
		err = kv.Errorf(kv.CodeTooLarge, "the line exceeds the limit of %d bytes", maxImportLineBytes)
	} else if err == nil && startLine > lineNumber {
		err, lineNumber = fmt.Errorf("--start-line is %d, and the input has %d lines", startLine, lineNumber-1), startLine
	}
	batch.err, batch.errorLine = err, lineNumber
	yield(batch)
}

// parseRecord returns the put of a line that is not empty, and the version that names its key if that may be a sequential one.
func parseRecord(line []byte, isUTF16 bool) (operation client.Operation, sequentialVersion uint64, err error) {
	if err := checkRecordText(line, isUTF16); err != nil {
		return operation, 0, err
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	record, err := decodeRecord(decoder)
	if err != nil {
		return operation, 0, describeJSONError(err)
	}
	if decoder.InputOffset() < int64(len(line)) {
		return operation, 0, errors.New("text follows the JSON object: expected one object on each line, and LF or CRLF line endings")
	}
	key, err := selectRecordField("key", record.Key, record.KeyBase64)
	if err != nil {
		return operation, 0, err
	}
	value, err := selectRecordField("value", record.Value, record.ValueBase64)
	if err != nil {
		return operation, 0, err
	}
	operation = client.PutOperation(string(key), value)
	// No sequential key is written before the version that names it.
	if version := parseSequentialVersion(operation.Key); record.Version == nil || version <= *record.Version {
		sequentialVersion = version
	}
	return operation, sequentialVersion, kv.ValidateOperation(&operation, 1, kv.OperationPut)
}

// decodeRecord reads the fields one by one, because decoding into a struct ignores the case of their names, and keeps the last of repeated ones.
func decodeRecord(decoder *json.Decoder) (record recordJSON, err error) {
	// The entries of list --json have the last two too. Any other field, such as a TTL, would be lost silently.
	names := [...]string{"key", "value", "key_base64", "value_base64", "found", "version"}
	targets := [len(names)]any{&record.Key, &record.Value, &record.KeyBase64, &record.ValueBase64, new(bool), &record.Version}
	for _, err = decoder.Token(); err == nil; {
		var token json.Token
		if token, err = decoder.Token(); err != nil || token == json.Delim('}') {
			break
		}
		name, _ := token.(string)
		switch index := slices.Index(names[:], name); {
		case index < 0:
			err = fmt.Errorf("unknown field %.64q", name)
		case targets[index] == nil:
			err = fmt.Errorf("repeated field %q", name)
		default:
			err, targets[index] = decoder.Decode(targets[index]), nil
		}
	}
	return record, err
}

// checkRecordText refuses what is no JSON object, and what a decoder would replace with U+FFFD.
func checkRecordText(line []byte, isUTF16 bool) error {
	switch {
	case bytes.HasPrefix(line, []byte("\x1f\x8b")):
		return errors.New("the input is compressed with gzip: expected JSON Lines, as from zcat")
	case line[0] == '[':
		return errors.New("the input is a JSON array: expected one object on each line, as from jq -c '.[]'")
	case line[0] != '{':
		return fmt.Errorf("the line starts with %.32q: expected a JSON object", line)
	case !utf8.Valid(line):
		return errors.New("invalid UTF-8: convert the file, or use key_base64 and value_base64 for other bytes")
	case isUTF16 && bytes.ContainsRune(line, utf8.RuneError):
		return errors.New(`invalid or truncated UTF-16: if U+FFFD is intended, write \ufffd`)
	case !bytes.Contains(line, []byte(`\ud`)) && !bytes.Contains(line, []byte(`\uD`)):
		return nil
	}
	for rest := line; ; {
		match := escapePattern.FindSubmatchIndex(rest)
		if match == nil {
			return nil
		}
		if match[2] >= 0 {
			return fmt.Errorf("unpaired surrogate %q: use key_base64 and value_base64 for bytes that are not UTF-8", rest[match[2]:match[3]])
		}
		rest = rest[match[1]:]
	}
}

func describeJSONError(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		return errors.New("incomplete JSON object: the input is truncated, or an object spans several lines, which jq -c joins")
	}
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("a field is a JSON %s: expected strings for the key and the value", mismatch.Value)
	}
	return fmt.Errorf("invalid record: %.200s", err.Error())
}

func selectRecordField(name string, text *string, decoded []byte) ([]byte, error) {
	if (text == nil) == (decoded == nil) {
		return nil, fmt.Errorf("expected exactly one of the fields %q and %q", name, name+"_base64")
	}
	if text != nil {
		return []byte(*text), nil
	}
	return decoded, nil
}
