// Command comparison measures the file engine against Pebble under a member's write load.
// journal/storage-engine.md has the results.
package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"
)

const (
	keyBytes      = 40
	recordBytes   = 190
	writesPerTick = 80
	tickInterval  = time.Millisecond
)

// engine is a Raft log and a checkpoint of keyCount records.
type engine interface {
	// appendEntry syncs one log entry, a concatenation of records, and starts any background work.
	appendEntry(data []byte) error
	// isCheckpointing reports whether a checkpoint, a flush or a compaction is running.
	isCheckpointing() bool
	close() error
	// loadRecords reopens the closed engine and reads the checkpoint and the log after it.
	loadRecords() (recordCount int, err error)
}

var (
	engineName = flag.String("engine", "files", "files or pebble")
	parentPath = flag.String("directory", os.TempDir(), "parent of the temporary data directory")
	keyCount   = flag.Int("keys", 10_000_000, "number of keys")
	duration   = flag.Duration("duration", time.Minute, "length of the timed run")
	prepares   = flag.Bool("prepare", true, "files: zero-fill segments ahead of use")
	paceMBs    = flag.Int("pace", 100, "files: checkpoint rate in MB/s")
	logPercent = flag.Int("log-percent", 25, "files: log size, relative to the checkpoint, that starts the next")
	fillsDisk  = flag.Bool("enospc", false, "fail every write with ENOSPC after half of the run")
)

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// appendRecord appends the key with keyIndex and an incompressible value.
func appendRecord(buffer []byte, keyIndex int, random *rand.Rand) []byte {
	end := len(buffer) + recordBytes
	buffer = binary.BigEndian.AppendUint64(append(buffer, "jobs/0123456789/attempt/1/ranks/"...), uint64(keyIndex))
	for len(buffer) < end {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
	}
	return buffer[:end]
}

func exportRecords(visit func([]byte) error) error {
	random := rand.New(rand.NewPCG(1, 1))
	var record []byte
	for keyIndex := range *keyCount {
		record = appendRecord(record[:0], keyIndex, random)
		if err := visit(record); err != nil {
			return err
		}
	}
	return nil
}

func main() {
	flag.Parse()
	path, err := os.MkdirTemp(*parentPath, "comparison")
	requireNoError(err)
	defer os.RemoveAll(path)
	var isFull atomic.Bool
	fs := vfs.Default
	if *fillsDisk {
		fs = errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	e, err := map[string]func(vfs.FS, string) (engine, error){"files": openFiles, "pebble": openPebble}[*engineName](fs, path)
	requireNoError(err)
	if *fillsDisk {
		time.AfterFunc(*duration/2, func() { isFull.Store(true) })
	}
	if err := runLoad(e); err != nil {
		fmt.Println("append returned:", err)
	}
	isFull.Store(false)
	requireNoError(e.close())
	diskBytes := evictFiles(path)
	start := time.Now()
	recordCount, err := e.loadRecords()
	requireNoError(err)
	fmt.Printf("  %d MB on disk; cold load of %d records: %.1f s\n", diskBytes/1e6, recordCount, time.Since(start).Seconds())
}

// runLoad is an open loop with group commit: one sync carries every tick that is due.
func runLoad(e engine) error {
	histograms := map[bool]*hdrhistogram.Histogram{false: hdrhistogram.New(1, 1e8, 3), true: hdrhistogram.New(1, 1e8, 3)}
	random, tickCount := rand.New(rand.NewPCG(2, 2)), int(*duration/tickInterval)
	initialBytes, initialCPU := readUsage()
	start := time.Now()
	for tick := 0; tick < tickCount; {
		// Oversleeping is the timer's delay, not the engine's.
		var wakeTime time.Duration
		if wait := time.Duration(tick)*tickInterval - time.Since(start); wait > 0 {
			time.Sleep(wait)
			wakeTime = time.Since(start)
		}
		end := int(time.Since(start)/tickInterval) + 1
		data := make([]byte, 0, (end-tick)*writesPerTick*recordBytes+8)
		for range (end - tick) * writesPerTick {
			data = appendRecord(data, random.IntN(*keyCount), random)
		}
		histogram := histograms[e.isCheckpointing()]
		if err := e.appendEntry(data); err != nil {
			return err
		}
		for now := time.Since(start); tick < end; tick++ {
			requireNoError(histogram.RecordValue((now - max(wakeTime, time.Duration(tick)*tickInterval)).Microseconds()))
		}
	}
	writtenBytes, cpuTime := readUsage()
	fmt.Printf("%s: %.1f bytes written per user byte, %.2f cores\n", *engineName,
		float64(writtenBytes-initialBytes)/float64(tickCount*writesPerTick*recordBytes), (cpuTime-initialCPU).Seconds()/duration.Seconds())
	for _, isCheckpointing := range []bool{false, true} {
		h := histograms[isCheckpointing]
		fmt.Printf("  checkpointing=%-5v ticks=%-6d p50=%d p99=%d p99.9=%d max=%d µs\n", isCheckpointing,
			h.TotalCount(), h.ValueAtQuantile(50), h.ValueAtQuantile(99), h.ValueAtQuantile(99.9), h.Max())
	}
	return nil
}

// readUsage counts the writes of the whole device. A process's own counter charges
// a whole page-cache folio, up to 256 KiB here, for each overwrite inside it.
func readUsage() (writtenBytes int64, cpuTime time.Duration) {
	var usage unix.Rusage
	requireNoError(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	var stat unix.Stat_t
	requireNoError(unix.Stat(*parentPath, &stat))
	content, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	requireNoError(err)
	sectorCount, err := strconv.ParseInt(strings.Fields(string(content))[6], 10, 64)
	requireNoError(err)
	return sectorCount * 512, time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// evictFiles drops the files under path from the page cache and returns their total size.
func evictFiles(path string) (totalBytes int64) {
	requireNoError(filepath.Walk(path, func(name string, info os.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		totalBytes += info.Size()
		file, err := os.Open(name)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	}))
	return totalBytes
}
