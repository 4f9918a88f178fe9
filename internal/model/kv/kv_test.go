package kv

import (
	"errors"
	"strings"
	"testing"
)

func FuzzParseToken(f *testing.F) {
	f.Add("9f3a6c1e02b4d7a8.1042")
	f.Add("9f3a6c1e02b4d7a8.")
	f.Fuzz(func(t *testing.T, text string) {
		token, err := ParseToken(text)
		if err != nil {
			if !errors.Is(err, ErrInvalidArgument) {
				t.Fatalf("ParseToken(%q) returned %v, expected ErrInvalidArgument", text, err)
			}
			return
		}
		if reparsed, err := ParseToken(token.String()); err != nil || reparsed != token || token.IsZero() {
			t.Fatalf("ParseToken(%q) returned %v, which reparses as %v, %v", text, token, reparsed, err)
		}
	})
}

func TestMalformedTokensAreRefused(t *testing.T) {
	for _, text := range []string{
		"", "1042", "9f3a.1", "9f3a6c1e02b4d7a8", "9f3a6c1e02b4d7a8.-1", "9f3a6c1e02b4d7ag.1", "0000000000000000.1",
		"9f3a6c1e02b4d7a8.18446744073709551616", "9f3a6c1e02b4d7a8.1.2",
	} {
		if token, err := ParseToken(text); err == nil {
			t.Errorf("ParseToken(%q) returned %v, expected an error", text, token)
		}
	}
}

func TestMergeKeepsNewerTokenOfOneStore(t *testing.T) {
	older, newer := Token{1, 5}, Token{1, 9}
	for _, pair := range [][2]Token{{older, newer}, {newer, older}, {{}, newer}, {newer, {}}} {
		if merged, err := pair[0].Merge(pair[1]); merged != newer || err != nil {
			t.Errorf("merging %v returned %v, %v", pair, merged, err)
		}
	}
	if _, err := older.Merge(Token{2, 1}); !errors.Is(err, ErrWrongStore) {
		t.Errorf("merging two stores returned %v, expected ErrWrongStore", err)
	}
}

func TestValidateTxn(t *testing.T) {
	largest := Operation{Kind: OperationPut, Key: "key", Value: make([]byte, MaxValueBytes)}
	for name, test := range map[string]struct {
		operations []Operation
		expected   Code
	}{
		"largest value":   {[]Operation{largest}, CodeOK},
		"raw prefix":      {[]Operation{{Kind: OperationDeleteRawPrefix, Key: "job/1"}}, CodeOK},
		"no operations":   {nil, CodeInvalidArgument},
		"unknown kind":    {[]Operation{{Key: "key"}}, CodeInvalidArgument},
		"empty key":       {[]Operation{{Kind: OperationPut}}, CodeInvalidArgument},
		"partial prefix":  {[]Operation{{Kind: OperationDeletePrefix, Key: "job/1"}}, CodeInvalidArgument},
		"empty component": {[]Operation{{Kind: OperationDeletePrefix, Key: "job//"}}, CodeInvalidArgument},
		"long key":        {[]Operation{{Kind: OperationPut, Key: strings.Repeat("k", MaxKeyBytes+1)}}, CodeTooLarge},
		"large commit":    {[]Operation{largest, largest}, CodeTooLarge},
		"many operations": {make([]Operation, MaxCommitOperations+1), CodeTooLarge},
	} {
		if err := (&Txn{Operations: test.operations}).Validate(); CodeOf(err) != test.expected {
			t.Errorf("%s: got %v, expected %s", name, err, test.expected)
		}
	}
}

func TestPrefixEnd(t *testing.T) {
	for prefix, expected := range map[string]string{"a/": "a0", "a\xff\xff": "b", "\xff": "", "": ""} {
		if actual := PrefixEnd([]byte(prefix)); string(actual) != expected {
			t.Errorf("PrefixEnd(%q) is %q, expected %q", prefix, actual, expected)
		}
	}
}
