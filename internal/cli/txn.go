package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// maxTxnLineBytes fits the largest key and value with every byte escaped as \xNN.
const maxTxnLineBytes = 4*(client.MaxKeyBytes+client.MaxValueBytes) + 64

// txnParameters maps each statement to its parameters.
var txnParameters = map[string]string{
	"if-absent": "KEY", "if-version": "KEY VERSION", "if-value": "KEY VALUE",
	"put": "KEY VALUE", "append": "KEY VALUE", "add": "KEY DELTA",
	"put-if-absent": "KEY VALUE", "put-if-present": "KEY VALUE",
	"delete": "KEY", "delete-prefix": "PREFIX", "delete-raw-prefix": "PREFIX",
}

func newTxnCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "txn [FILE]",
		Short: "Commit a conditional transaction and print its token",
		Long: `Commit the transaction in FILE, or on standard input, and print its token. If
every condition holds, the operations apply in order. Otherwise nothing applies
and the exit status is 1.

Each line is one statement. Blank lines and lines that start with # are ignored.

  if-absent KEY              put KEY VALUE        delete KEY
  if-version KEY VERSION     append KEY VALUE     delete-prefix PREFIX
  if-value KEY VALUE         add KEY DELTA        delete-raw-prefix PREFIX

  put-if-absent KEY VALUE    put-if-present KEY VALUE

The last two fail no transaction: each is applied or skipped, and --json tells which.

Put a field in double quotes if it is empty or contains spaces. Inside the quotes,
escapes such as \" \\ \n \t and \xff apply.`,
		Example: `  rootcast txn <<'END'
  if-absent job/42/1/leader
  put job/42/1/leader "node7 rank 0"
  add job/42/1/elections 1
  END`,
		Args: requireArguments(0, 1),
	}
	flags := addClientFlags(command, defaultTimeout)
	isForced := command.Flags().Bool("force", false, "allow deleting a prefix of one component, such as job/")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		input, err := openInputFile(command, append(arguments, standardStreamPath)[0])
		if err != nil {
			return err
		}
		defer input.Close()
		txn, err := parseTxn(input, *isForced)
		if err != nil {
			return err
		}
		return flags.commitAndPrint(txn)
	}
	return command
}

// txnParser accumulates statements, and stops at the limits of a commit so that its memory is bounded.
type txnParser struct {
	txn        client.Txn
	fieldBytes int
	isForced   bool
	isUTF16    bool
}

func parseTxn(input io.Reader, isForced bool) (client.Txn, error) {
	parser := txnParser{isForced: isForced}
	buffered := bufio.NewReader(input)
	start, err := buffered.Peek(1)
	if errors.Is(err, io.EOF) {
		return client.Txn{}, nil
	} else if err != nil {
		return client.Txn{}, err
	}
	parser.isUTF16 = start[0] >= 0xfe // Both byte order marks start with a byte that UTF-8 never has.
	scanner := bufio.NewScanner(transform.NewReader(buffered, unicodeencoding.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxTxnLineBytes)
	scanner.Split(newLineSplitter())
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if err := parser.parseLine(strings.TrimSpace(scanner.Text())); err != nil {
			return client.Txn{}, fmt.Errorf("transaction line %d: %w", lineNumber, err)
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return client.Txn{}, kv.Errorf(kv.CodeTooLarge, "transaction line %d exceeds the limit of %d bytes", lineNumber, maxTxnLineBytes)
	}
	return parser.txn, scanner.Err()
}

// newLineSplitter returns bufio.ScanLines, except that it does not search a long line again after each read.
func newLineSplitter() bufio.SplitFunc {
	searchedBytes := 0
	return func(data []byte, atEOF bool) (int, []byte, error) {
		if !atEOF && bytes.IndexByte(data[searchedBytes:], '\n') < 0 {
			searchedBytes = len(data)
			return 0, nil, nil
		}
		searchedBytes = 0
		return bufio.ScanLines(data, atEOF)
	}
}

func (p *txnParser) parseLine(line string) error {
	// Checked first, because a comment would hide the statements after it.
	if strings.Contains(line, "\r") {
		return errors.New("carriage return inside the line: expected LF or CRLF line endings")
	}
	// The decoder puts U+FFFD in place of what it cannot decode.
	if p.isUTF16 && strings.Contains(line, "\ufffd") {
		return errors.New(`invalid or truncated UTF-16: if U+FFFD is intended, write \ufffd in double quotes`)
	}
	if line == "" || line[0] == '#' {
		return nil
	}
	fields, err := splitFields(line)
	if err != nil {
		return err
	}
	statement, arguments := strings.ToLower(fields[0]), fields[1:]
	parameters, isKnown := txnParameters[statement]
	if !isKnown {
		return fmt.Errorf("unknown statement %.64q: see rootcast txn --help", fields[0])
	}
	if len(arguments) != len(strings.Fields(parameters)) {
		return fmt.Errorf("expected %s %s, got %d arguments: put a field in double quotes if it is empty or contains spaces",
			statement, parameters, len(arguments))
	}
	if err := kv.ValidateKey(arguments[0]); err != nil {
		return err
	}
	p.fieldBytes += len(arguments[0])
	if strings.HasSuffix(parameters, "VALUE") {
		p.fieldBytes += len(arguments[1])
	}
	return errors.Join(
		p.addStatement(statement, arguments[0], arguments[len(arguments)-1]),
		kv.CheckLimit("commit size in bytes", p.fieldBytes, client.MaxCommitBytes),
		kv.CheckLimit("count of conditions and operations", len(p.txn.Conditions)+len(p.txn.Operations), client.MaxCommitOperations),
	)
}

func (p *txnParser) addStatement(statement, key, operand string) (err error) {
	var condition client.Condition
	var operation client.Operation
	switch statement {
	case "if-absent":
		condition = client.IfAbsent(key)
	case "if-value":
		condition = client.IfValue(key, []byte(operand))
	case "if-version":
		version, err := strconv.ParseUint(operand, 10, 64)
		if err != nil {
			return fmt.Errorf("version %.64q is not an unsigned decimal integer", operand)
		}
		condition = client.IfVersion(key, version)
	case "put":
		operation = client.PutOperation(key, []byte(operand))
	case "put-if-absent":
		operation = client.PutIfAbsentOperation(key, []byte(operand))
	case "put-if-present":
		operation = client.PutIfPresentOperation(key, []byte(operand))
	case "append":
		operation = client.AppendOperation(key, []byte(operand))
	case "add":
		operation, err = parseAddition(key, operand)
	case "delete":
		operation = client.DeleteOperation(key)
	default:
		operation, err = buildPrefixDeletion(key, statement == "delete-raw-prefix", p.isForced)
	}
	if condition.Kind != 0 {
		p.txn.Conditions = append(p.txn.Conditions, condition)
	} else {
		p.txn.Operations = append(p.txn.Operations, operation)
	}
	return err
}

// splitFields splits a trimmed line at white space outside double quotes.
func splitFields(line string) ([]string, error) {
	// strconv.Unquote would silently replace invalid bytes.
	if !utf8.ValidString(line) {
		return nil, errors.New(`the line is not UTF-8: write other bytes as \xNN in double quotes`)
	}
	var fields []string
	for line != "" {
		field, rest, err := cutField(line)
		if err != nil {
			return nil, err
		}
		fields, line = append(fields, field), strings.TrimLeftFunc(rest, unicode.IsSpace)
	}
	return fields, nil
}

func cutField(line string) (field, rest string, err error) {
	first, _ := utf8.DecodeRuneInString(line)
	if first != '"' {
		field = line
		if end := strings.IndexFunc(line, unicode.IsSpace); end >= 0 {
			field, rest = line[:end], line[end:]
		}
		// It is ambiguous whether other quotation marks are meant as data.
		if unicode.Is(unicode.Quotation_Mark, first) {
			err = fmt.Errorf(`field %.64q starts with the quotation mark %q: only " quotes a field`, field, first)
		}
		return field, rest, err
	}
	quoted, err := strconv.QuotedPrefix(line)
	if err != nil {
		return "", "", fmt.Errorf("field %.64q has no closing quote, or has an invalid escape", line)
	}
	rest = line[len(quoted):]
	if next, _ := utf8.DecodeRuneInString(rest); rest != "" && !unicode.IsSpace(next) {
		return "", "", fmt.Errorf("expected a space after the quoted field %.64q", quoted)
	}
	field, err = strconv.Unquote(quoted)
	return field, rest, err
}
