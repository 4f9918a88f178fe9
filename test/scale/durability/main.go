// Command durability writes unique keys through one broker while faults are injected, and then reads back every
// acknowledged write. It prints the counts and the longest pause between acknowledgments, and exits with status 1 after a loss.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"time"

	"holloway.example/rootcast/client"
)

const callTimeout = 3 * time.Minute

type acknowledgedWrite struct {
	key     string
	version uint64
}

func writeKeys(session *client.Session, duration time.Duration) (writes []acknowledgedWrite, longestPause time.Duration, err error) {
	prefix := "durability/" + rand.Text()
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		key, startTime := fmt.Sprintf("%s/%d", prefix, len(writes)), time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		token, err := session.Put(ctx, key, []byte(key))
		cancel()
		if err != nil {
			return nil, 0, fmt.Errorf("write %s: %w", key, err)
		}
		writes, longestPause = append(writes, acknowledgedWrite{key, token.Version}), max(longestPause, time.Since(startTime))
	}
	return writes, longestPause, nil
}

func checkWrite(session *client.Session, write acknowledgedWrite) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	entry, err := session.Get(ctx, write.key)
	if err != nil {
		return fmt.Errorf("read %s, acknowledged at version %d: %w", write.key, write.version, err)
	}
	if entry.ModifiedVersion != write.version || string(entry.Value) != write.key {
		return fmt.Errorf("%s has value %q of version %d, expected version %d", write.key, entry.Value, entry.ModifiedVersion, write.version)
	}
	return nil
}

func checkDurability(socket string, duration time.Duration) error {
	connection, err := client.Dial(context.Background(), socket)
	if err != nil {
		return err
	}
	defer connection.Close()
	session := connection.NewSession()
	writes, longestPause, err := writeKeys(session, duration)
	if err != nil {
		return err
	}
	var losses []error
	for _, write := range writes {
		if err := checkWrite(session, write); err != nil {
			losses = append(losses, err)
		}
	}
	fmt.Printf("%d acknowledged, %d lost, longest pause %.3f s\n", len(writes), len(losses), longestPause.Seconds())
	return errors.Join(losses...)
}

func main() {
	socket := flag.String("socket", "", "the broker's socket")
	duration := flag.Duration("duration", time.Minute, "the time for which to write")
	flag.Parse()
	if err := checkDurability(*socket, *duration); err != nil {
		log.Fatal(err)
	}
}
