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
	"github.com/spf13/pflag"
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
	"if-unchanged-since": "KEY VERSION", "if-prefix-unchanged-since": "PREFIX VERSION",
	"put": "KEY VALUE", "append": "KEY VALUE", "add": "KEY DELTA",
	"put-if-absent": "KEY VALUE", "put-if-present": "KEY VALUE", "put-sequential": "PREFIX VALUE",
	"move": "SOURCE DESTINATION", "copy": "SOURCE DESTINATION", "delete-range": "START END",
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

  if-unchanged-since KEY VERSION               put-if-absent KEY VALUE
  if-prefix-unchanged-since PREFIX VERSION     put-if-present KEY VALUE
  move SOURCE DESTINATION                      put-sequential PREFIX VALUE
  copy SOURCE DESTINATION                      delete-range START END

A conditional put fails no transaction: it is applied or skipped, and --json tells which.
A put, move or copy may end in --lease LEASE or --ttl DURATION, and a move or copy
in --limit N and --overwrite. A VERSION may be a token.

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
		txn, err := parseTxn(input, flags, *isForced)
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
	flags      *clientFlags
	fieldBytes int
	isForced   bool
	isUTF16    bool
}

func parseTxn(input io.Reader, flags *clientFlags, isForced bool) (client.Txn, error) {
	scanner, isUTF16, err := newTextScanner(input, maxTxnLineBytes)
	if err != nil {
		return client.Txn{}, err
	}
	parser := txnParser{flags: flags, isForced: isForced, isUTF16: isUTF16}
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

// newTextScanner returns a scanner of the lines of input, which is UTF-8, or UTF-16 with a byte order mark.
func newTextScanner(input io.Reader, maxLineBytes int) (scanner *bufio.Scanner, isUTF16 bool, err error) {
	buffered := bufio.NewReader(input)
	start, err := buffered.Peek(1)
	if errors.Is(err, io.EOF) {
		return bufio.NewScanner(strings.NewReader("")), false, nil // A terminal would block another read.
	} else if err != nil {
		return nil, false, err
	}
	scanner = bufio.NewScanner(transform.NewReader(buffered, unicodeencoding.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxLineBytes)
	scanner.Split(newLineSplitter())
	return scanner, start[0] >= 0xfe, nil // Both byte order marks start with a byte that UTF-8 never has.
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
	parameterCount := len(strings.Fields(parameters))
	if len(arguments) < parameterCount || len(arguments) > parameterCount && !strings.HasPrefix(arguments[parameterCount], "--") {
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
		p.addStatement(statement, arguments[0], arguments[parameterCount-1], arguments[parameterCount:]),
		kv.CheckLimit("commit size in bytes", p.fieldBytes, client.MaxCommitBytes),
		kv.CheckLimit("count of conditions and operations", len(p.txn.Conditions)+len(p.txn.Operations), client.MaxCommitOperations),
	)
}

func (p *txnParser) addStatement(statement, key, operand string, options []string) error {
	if strings.HasPrefix(statement, "if-") {
		condition, err := p.parseCondition(statement, key, operand)
		if len(options) > 0 {
			err = fmt.Errorf("%s takes no flags, got %.64q", statement, options[0])
		}
		p.txn.Conditions = append(p.txn.Conditions, condition)
		return err
	}
	operation, err := p.parseOperation(statement, key, operand)
	if err == nil && len(options) > 0 {
		err = p.applyOptions(&operation, options)
	}
	p.txn.Operations = append(p.txn.Operations, operation)
	return err
}

func (p *txnParser) parseCondition(statement, key, operand string) (client.Condition, error) {
	switch statement {
	case "if-absent":
		return client.IfAbsent(key), nil
	case "if-value":
		return client.IfValue(key, []byte(operand)), nil
	}
	version, err := strconv.ParseUint(operand, 10, 64)
	if strings.Contains(operand, ".") {
		version, err = p.flags.parseNamedToken("VERSION", operand)
	} else if err != nil {
		err = fmt.Errorf("version %.64q is not an unsigned decimal integer", operand)
	}
	switch statement {
	case "if-version":
		return client.IfVersion(key, version), err
	case "if-unchanged-since":
		return client.IfUnchangedSince(key, version), err
	default:
		return client.IfPrefixUnchangedSince(key, version), err
	}
}

func (p *txnParser) parseOperation(statement, key, operand string) (client.Operation, error) {
	switch statement {
	case "put":
		return client.PutOperation(key, []byte(operand)), nil
	case "put-if-absent":
		return client.PutIfAbsentOperation(key, []byte(operand)), nil
	case "put-if-present":
		return client.PutIfPresentOperation(key, []byte(operand)), nil
	case "put-sequential":
		return client.PutSequentialOperation(key, []byte(operand)), nil
	case "append":
		return client.AppendOperation(key, []byte(operand)), nil
	case "add":
		return parseAddition(key, operand)
	case "move":
		return client.MoveOperation(key, operand, client.AllKeys), nil
	case "copy":
		return client.CopyOperation(key, operand, client.AllKeys), nil
	case "delete":
		return client.DeleteOperation(key), nil
	case "delete-range":
		var err error
		if component, _, hasSlash := strings.Cut(key, "/"); !p.isForced && (!hasSlash || !strings.HasPrefix(operand, component+"/")) {
			err = fmt.Errorf("range from %.64q to %.64q is not within one directory: add --force to delete it", key, operand)
		}
		return client.DeleteRangeOperation(key, operand), err
	default:
		return buildPrefixDeletion(key, statement == "delete-raw-prefix", p.isForced)
	}
}

// applyOptions parses the flags that end a statement.
func (p *txnParser) applyOptions(operation *client.Operation, options []string) error {
	settings := pflag.NewFlagSet("", pflag.ContinueOnError)
	settings.SetOutput(io.Discard)
	applyLimit, applyLifetime := func(*client.Operation) {}, func(*client.Operation) error { return nil }
	if operation.Kind.IsTransfer() {
		applyLimit = addTransferFlags(settings)
	}
	if operation.Kind.IsTransfer() || operation.Kind.IsPut() {
		applyLifetime = addLifetimeFlags(settings, p.flags)
	}
	if err := settings.Parse(options); err != nil || settings.NArg() > 0 {
		return fmt.Errorf("flags %.64q are invalid for this statement: see rootcast txn --help", options[:min(len(options), 8)])
	}
	applyLimit(operation)
	return applyLifetime(operation)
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
