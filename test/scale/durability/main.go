// Command durability commits through brokers while faults are injected, and then compares the store with the acknowledged commits.
// It prints the counts and the longest commit, and exits with status 1 after a failed call or a difference.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
)

const (
	callTimeout = 3 * time.Minute
	// One commit in largeValuePeriod has a value of largeValueBytes, which the log writes through the page cache.
	largeValuePeriod = 500
	largeValueBytes  = 300 << 10
)

// writer has one commit in flight, so the expected state of its prefix is exact.
type writer struct {
	prefix string
	// versions holds the acknowledged version of each commit.
	versions      []uint64
	longestCommit time.Duration
}

func (w *writer) formatKey(kind string, index int) string {
	return fmt.Sprintf("%s%s/%d", w.prefix, kind, index)
}

// buildOperations returns commit index. Its first key is never changed again, so no later commit can hide its loss.
// Its other operations change keys of about half its age, which are mostly in a checkpoint.
func (w *writer) buildOperations(index int) []client.Operation {
	value := []byte(w.formatKey("value", index))
	if index%largeValuePeriod == largeValuePeriod-1 {
		value = bytes.Repeat(value, largeValueBytes/len(value))
	}
	change := client.DeleteOperation(w.formatKey("changed", index/2))
	if index%4 < 2 {
		change = client.PutOperation(change.Key, []byte(w.formatKey("overwritten", index)))
	}
	return []client.Operation{client.PutOperation(w.formatKey("unique", index), value), client.PutOperation(w.formatKey("changed", index), nil), change}
}

func (w *writer) commitUntil(session *client.Session, endTime time.Time, interval time.Duration) error {
	for startTime := time.Now(); startTime.Before(endTime); startTime = time.Now() {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		result, err := session.Commit(ctx, client.Txn{Operations: w.buildOperations(len(w.versions))})
		cancel()
		if err != nil {
			return fmt.Errorf("commit %d of %s: %w", len(w.versions), w.prefix, err)
		}
		w.versions, w.longestCommit = append(w.versions, result.Token.Version), max(w.longestCommit, time.Since(startTime))
		time.Sleep(time.Until(startTime.Add(interval)))
	}
	return nil
}

// checkEntries returns an error unless the prefix has exactly the keys, values and versions that the acknowledged commits leave.
func (w *writer) checkEntries(session *client.Session) error {
	expected := map[string]client.Entry{}
	for index, version := range w.versions {
		for _, operation := range w.buildOperations(index) {
			delete(expected, operation.Key)
			if operation.Kind.IsPut() {
				expected[operation.Key] = client.Entry{Value: operation.Value, ModifiedVersion: version}
			}
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	for entry, err := range session.List(ctx, w.prefix, client.Latest()) {
		if err != nil {
			return fmt.Errorf("list %s: %w", w.prefix, err)
		}
		if written := expected[entry.Key]; entry.ModifiedVersion != written.ModifiedVersion || !bytes.Equal(entry.Value, written.Value) {
			return fmt.Errorf("%s has value %.80q of version %d, expected %.80q of version %d (0 if deleted)",
				entry.Key, entry.Value, entry.ModifiedVersion, written.Value, written.ModifiedVersion)
		}
		delete(expected, entry.Key)
	}
	for key, written := range expected {
		return fmt.Errorf("%d keys are lost, such as %s of version %d", len(expected), key, written.ModifiedVersion)
	}
	return nil
}

func (w *writer) writeAndCheck(socket string, delay, interval time.Duration, endTime time.Time) error {
	connection, err := client.Dial(context.Background(), socket)
	if err != nil {
		return err
	}
	defer connection.Close()
	session := connection.NewSession()
	time.Sleep(delay)
	if err := w.commitUntil(session, endTime, interval); err != nil {
		return err
	}
	return w.checkEntries(session)
}

func main() {
	duration := flag.Duration("duration", time.Minute, "the time for which to write")
	interval := flag.Duration("interval", 0, "the least time between the commits through one socket")
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("the arguments must be the brokers' sockets, each of which gets one writer")
	}
	writers, endTime := make([]writer, flag.NArg()), time.Now().Add(*duration)
	var group errgroup.Group
	for index, socket := range flag.Args() {
		writers[index].prefix = "durability/" + rand.Text() + "/"
		group.Go(func() error {
			return writers[index].writeAndCheck(socket, *interval*time.Duration(index)/time.Duration(len(writers)), *interval, endTime)
		})
	}
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
	commitCount, longestCommits := 0, []time.Duration{}
	for _, finished := range writers {
		commitCount, longestCommits = commitCount+len(finished.versions), append(longestCommits, finished.longestCommit)
	}
	fmt.Printf("%d commits acknowledged, none lost, the longest %.3f s\n", commitCount, slices.Max(longestCommits).Seconds())
}
