package cli

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"holloway.example/rootcast/client"
)

const sampleTxn = `# a comment
if-absent job/1/leader
if-version job/1/state 7
if-value job/1/empty ""
put job/1/leader "nœud 7\t\"a\"\xff"
append job/1/log C:\logs#1
add job/1/count -5
delete "job/1/a key"
delete-prefix job/1/tmp/
delete-raw-prefix job/1/tmp-
`

func TestParseTxnAcceptsFileVariants(t *testing.T) {
	expected := client.Txn{
		Conditions: []client.Condition{
			client.IfAbsent("job/1/leader"), client.IfVersion("job/1/state", 7), client.IfValue("job/1/empty", []byte{}),
		},
		Operations: []client.Operation{
			client.PutOperation("job/1/leader", []byte("nœud 7\t\"a\"\xff")), client.AppendOperation("job/1/log", []byte(`C:\logs#1`)),
			client.AddOperation("job/1/count", -5), client.DeleteOperation("job/1/a key"),
			client.DeletePrefixOperation("job/1/tmp/"), client.DeleteRawPrefixOperation("job/1/tmp-"),
		},
	}
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sampleTxn)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"plain":                   sampleTxn,
		"CRLF":                    strings.ReplaceAll(sampleTxn, "\n", "\r\n"),
		"byte order mark":         "\ufeff" + sampleTxn,
		"UTF-16":                  utf16Text,
		"blank lines and indents": strings.ReplaceAll(sampleTxn, "\n", " \n\n\t"),
		"no final newline":        strings.TrimSpace(sampleTxn),
		"upper case":              strings.ReplaceAll(sampleTxn, "put ", "PUT\t"),
	} {
		if txn, err := parseTxn(strings.NewReader(text), new(clientFlags), false); err != nil || !reflect.DeepEqual(txn, expected) {
			t.Errorf("%s: got %+v, error %v", name, txn, err)
		}
	}
}

func TestParseTxnRejectsAmbiguousLines(t *testing.T) {
	for line, expected := range map[string]string{
		"# comment\rif-absent key":  "carriage return",
		"get key":                   `unknown statement "get"`,
		"put key two words":         "expected put KEY VALUE, got 3",
		"put key":                   "expected put KEY VALUE, got 1",
		"put key 'quoted'":          "quotation mark",
		"put key “quoted”":          "quotation mark",
		`put key "open`:             "no closing quote",
		`put "key"value`:            "expected a space",
		"put key \"caf\xe9\"":       "not UTF-8",
		`put "" value`:              "key is empty",
		"add key 1.5":               `delta "1.5"`,
		"if-version key -1":         `version "-1"`,
		"put key v --limit 1":       "invalid for this statement",
		"if-absent key --ttl 1s":    "takes no flags",
		"put key v --lease 7":       "malformed token",
		"delete-range a a/5/":       "--force",
		"delete-range a/ b/":        "--force",
		"delete-prefix job/1":       `does not end in "/"`,
		"delete-prefix job/":        "--force",
		"delete-raw-prefix j":       "--force",
		"delete-prefix job//attic/": "empty component",
	} {
		_, err := parseTxn(strings.NewReader("\n"+line), new(clientFlags), false)
		if err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("line %q: error is %v, expected line 2 and %q", line, err, expected)
		}
	}
	_, err := parseTxn(strings.NewReader(strings.Repeat("delete key\n", client.MaxCommitOperations+1)), new(clientFlags), false)
	if !errors.Is(err, client.ErrTooLarge) {
		t.Errorf("error is %v, expected ErrTooLarge", err)
	}
}

func TestParseTxnRejectsInvalidUTF16(t *testing.T) {
	const validText = "\xff\xfep\x00u\x00t\x00 \x00k\x00 \x00v\x00"
	for name, suffix := range map[string]string{"odd length": "7", "unpaired surrogate": "\x00\xd8x\x00"} {
		if _, err := parseTxn(strings.NewReader(validText+suffix), new(clientFlags), false); err == nil || !strings.Contains(err.Error(), "UTF-16") {
			t.Errorf("%s: error is %v, expected one that names UTF-16", name, err)
		}
	}
	for _, text := range []string{validText, "put k \ufffd", `put k "\ufffd"`} {
		if _, err := parseTxn(strings.NewReader(text), new(clientFlags), false); err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}
