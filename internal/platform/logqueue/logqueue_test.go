package logqueue

import (
	"fmt"
	"math"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// mockDisk blocks writes while mutex is held, and fails those that exceed freeBytes.
type mockDisk struct {
	mutex     sync.Mutex
	freeBytes int
	contents  strings.Builder
}

func (d *mockDisk) Write(data []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	writtenBytes, _ := d.contents.Write(data[:min(len(data), d.freeBytes)])
	d.freeBytes -= writtenBytes
	if writtenBytes < len(data) {
		return writtenBytes, syscall.ENOSPC
	}
	return writtenBytes, nil
}

func newReportingWriter(disk *mockDisk) (writer *Writer) {
	return NewWriter(disk, func(droppedCount uint64) { fmt.Fprintln(writer, "dropped", droppedCount) })
}

func TestBlockedDestinationDropsAndReportsTheExcess(t *testing.T) {
	const recordBytes, excessCount = 1024, 7
	disk := &mockDisk{freeBytes: math.MaxInt}
	writer, initialCount := newReportingWriter(disk), CountDroppedRecords()
	var records strings.Builder
	disk.mutex.Lock()
	for index := range maxQueuedBytes/recordBytes + excessCount {
		record := fmt.Sprintf("%*d\n", recordBytes-1, index)
		records.WriteString(record)
		fmt.Fprint(writer, record)
	}
	writer.Flush(time.Millisecond)
	if droppedCount := CountDroppedRecords() - initialCount; droppedCount != excessCount {
		t.Errorf("%d records were counted as dropped, expected %d", droppedCount, excessCount)
	}
	disk.mutex.Unlock()
	writer.Flush(time.Minute)
	if contents := disk.contents.String(); contents != records.String()[:maxQueuedBytes]+"dropped 7\n" {
		t.Errorf("the log has %d bytes, expected the first %d and the report", len(contents), maxQueuedBytes)
	}
}

func TestFullDestinationResumesOnANewLine(t *testing.T) {
	disk := &mockDisk{freeBytes: len("first\nsec")}
	writer := newReportingWriter(disk)
	for _, record := range []string{"first", "second", "third"} {
		fmt.Fprintln(writer, record)
	}
	writer.Flush(time.Minute)
	disk.freeBytes = math.MaxInt
	fmt.Fprintln(writer, "fourth")
	writer.Flush(time.Minute)
	if contents, expected := disk.contents.String(), "first\nsec\nfourth\ndropped 2\n"; contents != expected {
		t.Errorf("the log is %q, expected %q", contents, expected)
	}
}
