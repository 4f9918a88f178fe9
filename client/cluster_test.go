package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

func openTestSessions(t *testing.T) (ctx context.Context, writer, reader *client.Session) {
	brokers := testcluster.Start(t, devcluster.Options{BrokerCount: 2, AnnounceDelay: "50ms"}).Brokers
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx, testcluster.Dial(t, brokers[0]).NewSession(), testcluster.Dial(t, brokers[1]).NewSession()
}

func TestValueSizesAcrossBrokers(t *testing.T) {
	ctx, writer, reader := openTestSessions(t)
	var txn client.Txn
	var keys []string
	for _, size := range []int{0, 1, 2 << 10, 2<<10 + 1, 512 << 10, 512<<10 + 1, client.MaxValueBytes} {
		value := make([]byte, size)
		_, _ = rand.Read(value)
		keys = append(keys, fmt.Sprintf("sizes/%08d", size))
		txn.Operations = append(txn.Operations, client.PutOperation(keys[len(keys)-1], value))
	}
	result, err := writer.Commit(ctx, txn)
	if err != nil {
		t.Fatal(err)
	}
	entries, err := reader.GetMany(ctx, keys, client.AtLeast(result.Token))
	if err != nil {
		t.Fatal(err)
	}
	for entry, err := range reader.List(ctx, "sizes/") {
		if err != nil {
			t.Fatal(err)
		}
		entries = append(entries, entry)
	}
	pipeline, err := client.NewPipeline()
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range keys {
		pipeline.GetMany(ctx, reader, []string{key}, func(results []client.Entry, err error) {
			if err != nil {
				t.Fatal(err)
			}
			results[0].Value = bytes.Clone(results[0].Value)
			entries = append(entries, results[0])
		})
		for pipeline.Len() > 0 {
			pipeline.Poll(time.Second)
		}
	}
	pipeline.Close()
	isEqual := func(entry client.Entry, put client.Operation) bool {
		return entry.Found && entry.Key == put.Key && bytes.Equal(entry.Value, put.Value) && entry.ModifiedVersion == result.Token.Version
	}
	if !slices.EqualFunc(entries, slices.Concat(txn.Operations, txn.Operations, txn.Operations), isEqual) {
		t.Error("the entries from GetMany, List and a Pipeline differ from the commit")
	}
}

func TestListingIgnoresConcurrentDeletion(t *testing.T) {
	ctx, writer, reader := openTestSessions(t)
	var txn client.Txn
	var expectedKeys []string
	for index := range 10_000 {
		expectedKeys = append(expectedKeys, fmt.Sprintf("pages/%05d", index))
		txn.Operations = append(txn.Operations, client.PutOperation(expectedKeys[index], []byte("value")))
	}
	result, err := writer.Commit(ctx, txn)
	if err != nil {
		t.Fatal(err)
	}
	var keys []string
	for entry, err := range reader.List(ctx, "pages/", client.AtLeast(result.Token)) {
		if err != nil {
			t.Fatal(err)
		}
		if keys = append(keys, entry.Key); len(keys) > 1 {
			continue
		}
		token, err := writer.DeletePrefix(ctx, "pages/")
		if err != nil {
			t.Fatal(err)
		}
		if err := reader.WaitForVersion(ctx, token); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(keys, expectedKeys) {
		t.Errorf("listed %d keys, expected the %d of the snapshot", len(keys), len(expectedKeys))
	}
}
