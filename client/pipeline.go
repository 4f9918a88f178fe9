package client

import (
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/rawio"
)

const (
	// sweepInterval is how often a Pipeline looks for ended contexts, overdue replies and closed clients.
	sweepInterval = 20 * time.Millisecond
	// sweepIntervalPerCall lengthens that interval for many calls in flight, each of which costs a sweep a cache miss.
	sweepIntervalPerCall, maxSweepInterval = 10 * time.Microsecond, 250 * time.Millisecond
)

// Pipeline keeps many calls in flight from one goroutine, for sessions of any
// clients. It is not safe for concurrent use. Each call has the guarantees, retries
// and errors of the Session method of the same name. Calls in flight are
// concurrent: a read is ordered after a commit only if it starts after the commit's callback began.
//
// Poll sends the calls that were started since the last Poll, in one write for
// each broker, and runs the callbacks of those that have completed. Every
// callback runs exactly once, inside Poll or Close. It may start calls, and must
// not call Poll or Close. Keys and transactions must not change until their callback runs.
type Pipeline struct {
	// A call's first attempt uses a link, which needs no lock and no goroutine. If that attempt
	// cannot start or does not succeed, a goroutine continues the call as a blocking one.
	links map[*endpoint]*link
	// activeLinks holds the open links that have output, a pending call or a failure. Poll ignores the others.
	activeLinks   []*link
	pollSet       []unix.PollFd
	inFlightCount int
	nextSweep     time.Time
	freeCalls     []*pipelinedCall

	// Scratch space.
	codec   wire.Codec
	buffers clientcore.ReadBuffers
	entries []Entry

	// goroutines counts dials and blocking calls, which hand their results over through posted.
	goroutines sync.WaitGroup
	mutex      sync.Mutex
	posted     []func()
	// The pipe holds one byte while posted is not empty, and is empty otherwise.
	wakeupReader, wakeupWriter *os.File
	wakeupDescriptor           uintptr
}

// NewPipeline returns a pipeline, which the caller must Close. It opens one
// more connection for each Client whose sessions use it.
func NewPipeline() (*Pipeline, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create the pipeline's wakeup pipe: %w", err)
	}
	return &Pipeline{links: map[*endpoint]*link{}, wakeupReader: reader, wakeupWriter: writer, wakeupDescriptor: reader.Fd()}, nil
}

// Len returns the number of calls whose callback has not begun. The caller bounds it.
func (p *Pipeline) Len() int { return p.inFlightCount }

// Poll sends requests, runs callbacks, and sends the requests that they start. If nothing is ready, it waits up to maxWait, rounded up
// to a millisecond. It may return early without having run a callback, so call it in a loop.
func (p *Pipeline) Poll(maxWait time.Duration) {
	if now := time.Now(); now.After(p.nextSweep) {
		p.nextSweep = now.Add(min(max(time.Duration(p.inFlightCount)*sweepIntervalPerCall, sweepInterval), maxSweepInterval))
		defer p.sweepLinks(now) // after input, so that a reply that has arrived is not overdue
	}
	p.pollSet = append(p.pollSet[:0], unix.PollFd{Fd: int32(p.wakeupDescriptor), Events: unix.POLLIN})
	for _, link := range p.activeLinks {
		events := int16(unix.POLLIN)
		link.writeOutput()
		if len(link.output) > 0 {
			events |= unix.POLLOUT
		}
		p.pollSet = append(p.pollSet, unix.PollFd{Fd: int32(link.descriptor), Events: events})
	}
	milliseconds := (min(max(maxWait, 0), sweepInterval) + time.Millisecond - 1) / time.Millisecond
	// After an interruption nothing is marked ready, and the next Poll repeats the call.
	_, _ = unix.Poll(p.pollSet, int(milliseconds))
	for index, link := range p.activeLinks {
		if p.pollSet[1+index].Revents&^unix.POLLOUT != 0 && link.failure == nil {
			link.failure = p.receiveReplies(link)
		}
	}
	if p.pollSet[0].Revents != 0 {
		p.runPosted()
	}
	for _, link := range p.activeLinks {
		link.writeOutput() // the calls that callbacks started
	}
	p.pruneActiveLinks()
}

// Close polls until every call has completed, and closes the pipeline's
// connections. To end the calls sooner, cancel their contexts. The pipeline must not be used afterwards.
func (p *Pipeline) Close() {
	for p.inFlightCount > 0 {
		p.Poll(sweepInterval)
	}
	for _, link := range p.links {
		link.cancelDial()
	}
	p.goroutines.Wait()
	if len(p.posted) > 0 {
		p.runPosted()
	}
	for _, link := range p.links {
		p.failLink(link, ErrClosed)
	}
	p.pruneActiveLinks()
	_, _ = p.wakeupReader.Close(), p.wakeupWriter.Close()
}

// runInBackground runs work on a new goroutine, and then the function that it returns inside Poll.
func (p *Pipeline) runInBackground(work func() (finish func())) {
	p.goroutines.Go(func() {
		finish := work()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.posted = append(p.posted, finish)
		if len(p.posted) == 1 {
			_, _ = p.wakeupWriter.Write([]byte{0}) // the pipe is open and empty
		}
	})
}

func (p *Pipeline) runPosted() {
	var wakeup [1]byte
	p.mutex.Lock()
	posted := p.posted
	p.posted = nil
	_, _ = rawio.Read(p.wakeupDescriptor, wakeup[:]) // the pipe holds that byte
	p.mutex.Unlock()
	for _, finish := range posted {
		finish()
	}
}
