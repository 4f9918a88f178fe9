// Usage: program ENDPOINT,... COPY_COUNT
//
// The program commits COPY_COUNT copies that each return 16 KiB of names, and passes five barriers with names of 1 kB after each.
// Unless COPY_COUNT is zero, it also opens 130 rounds of 4,194,304 ranks, and fills the quota of keys with a TTL.
// It fills the store to its quota, and overwrites scattered keys for 20 s beside snapshot handles.
// Then two callers on each broker send commits of 31 MiB for 25 s. Those do not grow the store.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"holloway.example/rootcast/client"
)

const copierCount, barriersPerCopy = 300, 5

func require[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

func buildPuts(keyFormat string, firstIndex, count int, value []byte) (txn client.Txn) {
	for index := range count {
		txn.Operations = append(txn.Operations, client.PutOperation(fmt.Sprintf(keyFormat, firstIndex+index), value))
	}
	return txn
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 150*time.Second)
	defer cancel()
	var clients []*client.Client
	for endpoint := range strings.SplitSeq(os.Args[1], ",") {
		clients = append(clients, require(client.Dial(ctx, endpoint)))
	}
	session, value := clients[0].NewSession(), make([]byte, 31<<19)
	require(rand.NewChaCha8([32]byte{}).Read(value))

	require(session.Commit(ctx, buildPuts("source/%0990d", 0, 16, nil)))
	copyTxn := client.Txn{Operations: []client.Operation{client.CopyOperation("source/", "target/", 16).AllowOverwrite()}}
	var callers sync.WaitGroup
	for caller := range copierCount {
		callers.Go(func() {
			copier := clients[caller%len(clients)].NewSession()
			for index := range require(strconv.Atoi(os.Args[2])) / copierCount {
				require(copier.Commit(ctx, copyTxn))
				for round := range barriersPerCopy {
					require(copier.Barrier(ctx, fmt.Sprintf("round/%d/%d/%0990d", caller, round, index), 0, 1))
				}
			}
		})
	}
	callers.Wait()

	fillQuota := func(keyFormat string, value []byte, ttl time.Duration) (keyCount int) {
		for ; ; keyCount += 5000 {
			txn := buildPuts(keyFormat, keyCount, 5000, value)
			for index := range txn.Operations {
				txn.Operations[index].TTL = ttl
			}
			_, err := session.Commit(ctx, txn)
			if errors.Is(err, client.ErrQuotaExceeded) {
				return keyCount
			}
			require(0, err)
		}
	}
	if os.Args[2] != "0" {
		fillQuota("ttl/%08d", nil, time.Hour)
		for index := range 130 {
			go func() {
				_, _ = clients[index%len(clients)].NewSession().Barrier(ctx, fmt.Sprint("open/", index), 1<<22-1, 1<<22)
			}()
		}
	}
	keyCount := fillQuota("data/%035d", value[:110], 0)

	overwriteCtx, endOverwrites := context.WithTimeout(ctx, 20*time.Second)
	defer endOverwrites()
	for caller := range 8 {
		callers.Go(func() {
			writer := clients[caller%len(clients)].NewSession()
			for commitCount := 0; overwriteCtx.Err() == nil; commitCount++ {
				if caller == 0 && commitCount%25 == 0 {
					_, _ = writer.Snapshot(ctx)
				}
				var txn client.Txn
				for range 2000 {
					txn.Operations = append(txn.Operations, client.PutOperation(fmt.Sprintf("data/%035d", rand.IntN(keyCount)), value[:110]))
				}
				_, _ = writer.Commit(overwriteCtx, txn)
			}
		})
	}
	callers.Wait()

	largeTxn := buildPuts("large/%d", 0, 2, value)
	largeTxn.Operations = append(largeTxn.Operations, client.DeleteRawPrefixOperation("large/"))
	loadCtx, endLoad := context.WithTimeout(ctx, 25*time.Second)
	defer endLoad()
	for caller := range 2 * len(clients) {
		callers.Go(func() {
			for ; loadCtx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_, _ = clients[caller%len(clients)].NewSession().Commit(loadCtx, largeTxn)
			}
		})
	}
	callers.Wait()
}
