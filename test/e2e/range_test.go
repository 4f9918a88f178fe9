package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/client"
)

func TestRanges(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	writer, reader := f.openSession(1), f.openSession(len(f.Brokers))
	var keys []string
	var puts []client.Operation
	for index := range 9000 {
		keys = append(keys, fmt.Sprintf("q/%04d", index))
		puts = append(puts, client.PutOperation(keys[index], []byte(strings.Repeat("v", 1+index%1000/999*5000))))
	}
	result, err := writer.Commit(f.Ctx, client.Txn{Operations: puts})
	requireNoError(t, err)
	snapshot, err := reader.SnapshotAt(f.Ctx, result.Token)
	requireNoError(t, err)
	defer snapshot.Close()
	pipeline, err := client.NewPipeline()
	requireNoError(t, err)
	defer pipeline.Close()

	reversed := slices.Clone(keys)
	slices.Reverse(reversed)
	for name, test := range map[string]struct {
		options  []client.ReadOption
		expected []string
	}{
		"head":     {[]client.ReadOption{client.Limit(1)}, keys[:1]},
		"newest":   {[]client.ReadOption{client.Reverse(), client.Limit(20), client.Latest()}, reversed[:20]},
		"pages":    {[]client.ReadOption{client.Start(keys[5]), client.Limit(5000), client.Eventual()}, keys[5:5005]},
		"reversed": {[]client.ReadOption{client.Start(keys[5]), client.End(keys[8990]), client.Reverse(), client.MaxStaleness(time.Second)}, reversed[10:8995]},
		"wider":    {[]client.ReadOption{client.Start("a"), client.End("z")}, keys},
		"inverted": {[]client.ReadOption{client.Start(keys[9]), client.End(keys[3])}, nil},
	} {
		checkEntries := func(entries []client.Entry, err error) {
			if err != nil || !slices.EqualFunc(entries, test.expected, func(entry client.Entry, key string) bool { return entry.Key == key && len(entry.Value) > 0 }) {
				t.Errorf("%s: %d entries and error %v, expected %d entries", name, len(entries), err, len(test.expected))
			}
		}
		checkCount := func(keyCount int, err error) {
			if err != nil || keyCount != len(test.expected) {
				t.Errorf("%s: count %d and error %v, expected %d", name, keyCount, err, len(test.expected))
			}
		}
		checkEntries(f.ListEntries(reader, "q/", test.options...), nil)
		checkCount(reader.Count(f.Ctx, "q/", test.options...))
		pipeline.List(f.Ctx, reader, "q/", checkEntries, test.options...)
		pipeline.Count(f.Ctx, reader, "q/", checkCount, test.options...)
		for pipeline.Len() > 0 {
			pipeline.Poll(time.Second)
		}
	}

	f.putValue(reader, "q/new", "value")
	if keyCount, err := snapshot.Count(f.Ctx, "q/", client.Start(keys[1000])); err != nil || keyCount != 8000 {
		t.Errorf("the snapshot has count %d and error %v, expected 8000", keyCount, err)
	}
	_, err = reader.Count(f.Ctx, "q/", client.OneLevel())
	requireError(t, err, client.ErrInvalidArgument, "one-level")
	_, err = reader.Count(f.Ctx, "q/", client.Limit(0))
	requireError(t, err, client.ErrInvalidArgument, "limit is 0")

	f.startProgram(1, "rootcast", "list", "q/", "--end", "q/0100", "--reverse", "--limit", "2").waitForOutput("q/0099\nq/0098\n")
	f.startProgram(1, "rootcast", "list", "q/", "--start", "q/1000", "--count", "--json").waitForOutput(`"count":8001}`)
}
