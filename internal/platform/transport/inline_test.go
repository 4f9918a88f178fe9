package transport

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/event"
)

func TestLoopContinuesWhileInlineTaskBlocks(t *testing.T) {
	loop := startLoop(t, nil, DefaultLimits())
	events, release := make(chan string, 4), make(chan struct{})
	report := func(name string) func() { return func() { events <- name } }
	loop.Post(func() {
		blocked, other := loop.NewWorker(), loop.NewWorker()
		event.DoInline(blocked, func() { <-release }, report("blocked task"))
		event.DoInline(blocked, report("next task"), nil)
		event.DoInline(other, func() {}, func() { loop.NewTimer(report("timer")).Reset(0) })
	})
	first := receiveValue(t, events)
	close(release)
	rest := []string{receiveValue(t, events), receiveValue(t, events)}
	if slices.Sort(rest); first != "timer" || !slices.Equal(rest, []string{"blocked task", "next task"}) {
		t.Errorf("the events were %q and %q, expected the timer first", first, rest)
	}
}

// fileWrite records the results that FinishWrite receives.
type fileWrite struct {
	event.DirectWrite
	onFinish func(isDurable bool)
}

func (w *fileWrite) PrepareWrite() (event.DirectWrite, bool) { return w.DirectWrite, w.Data != nil }
func (w *fileWrite) FinishWrite(isDurable bool)              { w.onFinish(isDurable) }

// createDirectFile returns a file of pageCount allocated pages that are not cached, and one aligned page.
func createDirectFile(t *testing.T, pageCount int) (path string, descriptor int, page []byte) {
	path = filepath.Join(t.TempDir(), "log")
	descriptor, err := unix.Open(path, unix.O_CREAT|unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0o600)
	if err != nil {
		t.Skipf("the temporary directory has no direct I/O: %v", err)
	}
	page, err = unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	requireNoError(t, err)
	t.Cleanup(func() { _, _ = unix.Close(descriptor), unix.Munmap(page) })
	for range pageCount {
		_, err = unix.Write(descriptor, page)
		requireNoError(t, err)
	}
	copy(page, bytes.Repeat([]byte{1}, len(page)))
	return path, descriptor, page
}

func TestTasksOfAllKindsRunInOrder(t *testing.T) {
	const taskCount, kindCount = 600, 5
	path, descriptor, page := createDirectFile(t, taskCount)
	loop := startLoop(t, nil, DefaultLimits())
	var worker event.Worker
	var worked, finished, durable []int
	isFinished, nextIndex := make(chan struct{}), 0
	var submitTask func()
	submitTask = func() {
		index := nextIndex
		nextIndex++
		work := func() { worked = append(worked, index) }
		done := func() {
			if finished = append(finished, index); len(finished) == taskCount {
				close(isFinished)
			}
			// Groups of three tasks start on the loop's goroutine and an idle worker, and continue on a busy one.
			if len(finished) == nextIndex && nextIndex < taskCount {
				loop.NewTimer(func() { submitTask(); submitTask(); submitTask() }).Reset(time.Millisecond)
			}
		}
		write := &fileWrite{event.DirectWrite{Descriptor: descriptor, Data: page, Offset: int64(index * len(page))}, func(isDurable bool) {
			if work(); isDurable {
				durable = append(durable, index)
			}
		}}
		switch index % kindCount {
		case 0:
			event.DoWrite(worker, write, done)
		case 1:
			write.Offset++ // The kernel refuses an unaligned write.
			event.DoWrite(worker, write, done)
		case 2:
			write.Data = nil
			event.DoWrite(worker, write, done)
		case 3:
			event.DoInline(worker, work, done)
		default:
			worker.Do(work, done)
		}
	}
	loop.Post(func() {
		worker = loop.NewWorker()
		submitTask()
		submitTask()
		submitTask()
	})
	receiveValue(t, isFinished)
	if len(worked) != taskCount || !slices.IsSorted(worked) || !slices.Equal(worked, finished) {
		t.Errorf("the tasks ran in the order %v, and finished in the order %v", worked, finished)
	}
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	for _, index := range durable {
		if index%kindCount != 0 || !bytes.HasPrefix(content[index*len(page):], page) {
			t.Errorf("task %d was reported as durable, and the file lacks its page", index)
		}
	}
	t.Logf("%d writes were asynchronous", len(durable))
}

func TestAsynchronousWriteReportsItsError(t *testing.T) {
	_, descriptor, page := createDirectFile(t, 1)
	loop := startLoop(t, nil, DefaultLimits())
	var worker event.Worker
	var writeError error
	isFinished := make(chan struct{})
	// The kernel refuses an unaligned write. A task that the loop does not start itself has no direct write, and is repeated.
	write := &fileWrite{event.DirectWrite{Descriptor: descriptor, Data: page, Offset: 1, Error: &writeError}, func(bool) {}}
	var submitTask func()
	submitTask = func() {
		event.DoWrite(worker, write, func() {
			if writeError == nil {
				loop.NewTimer(submitTask).Reset(time.Millisecond)
			} else {
				close(isFinished)
			}
		})
	}
	loop.Post(func() {
		worker = loop.NewWorker()
		submitTask()
	})
	receiveValue(t, isFinished)
	if !errors.Is(writeError, unix.EINVAL) {
		t.Errorf("the error is %v, expected EINVAL", writeError)
	}
}

func TestCloseWaitsForAsynchronousWrite(t *testing.T) {
	_, descriptor, page := createDirectFile(t, 1)
	loop := startLoop(t, nil, DefaultLimits())
	var order []string
	loop.PostAndWait(func() {
		worker := loop.NewWorker()
		write := &fileWrite{event.DirectWrite{Descriptor: descriptor, Data: page}, func(bool) { order = append(order, "write") }}
		event.DoWrite(worker, write, nil)
		worker.Do(func() { order = append(order, "work") }, nil)
		loop.isClosing = true
	})
	if loop.Close(); !slices.Equal(order, []string{"write", "work"}) {
		t.Errorf("Close returned after %q, expected the write and then the work", order)
	}
}
