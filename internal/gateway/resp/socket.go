package resp

import (
	"cmp"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/rawio"
	"holloway.example/rootcast/internal/platform/transport"
)

const (
	// maxRawReadCount bounds the consecutive raw reads of a connection that never has to wait.
	maxRawReadCount = 8
	// maxWriteSegments is below the kernel's IOV_MAX, and about fills a socket. Each write allocates a vector.
	maxWriteSegments = 256
)

// socket is a client's non-blocking descriptor. It is parked while no goroutine serves
// its connection, and the notifier then calls resume when input arrives or ends.
type socket struct {
	descriptor int
	notifier   *transport.Notifier
	// processID is the client's, or 0 if it is unknown.
	processID             int32
	resume, markAbandoned func()
	writable              chan struct{} // capacity 1
	// isAborted and isInputRefused end the input. hasInputEnded means that a short read does not precede another event.
	isAborted, isInputRefused, hasInputEnded atomic.Bool
	guard                                    pipelineGuard

	// Owned by the connection. readCount counts the reads since it was parked.
	mayHaveInput bool
	readCount    int

	mutex                         sync.Mutex
	isParked, hasEvent, hasHungUp bool
	isClosed                      bool
	onHangup                      func()
	// needsOpenInput makes the end of the input a hangup.
	needsOpenInput bool
	// resumesOnRead makes each read of the client an event. Only the connection writes it.
	resumesOnRead bool
	// needsOutputSpace is set while writeSegments waits.
	needsOutputSpace bool
}

// detachSocket takes the descriptor of accepted from the runtime's poller, which would wake for every read of the client.
func detachSocket(accepted *net.UnixConn, notifier *transport.Notifier) (*socket, error) {
	descriptor, err := transport.DuplicateDescriptor(accepted)
	if err != nil {
		return nil, err
	}
	_ = accepted.Close()
	s := &socket{descriptor: descriptor, notifier: notifier, writable: make(chan struct{}, 1), mayHaveInput: true}
	if peer, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
		s.processID = peer.Pid
	}
	return s, nil
}

func (s *socket) handleEvents(events uint32) {
	if events&(unix.EPOLLOUT|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		select {
		case s.writable <- struct{}{}:
		default:
		}
	}
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		s.hasInputEnded.Store(true)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordHangup(events)
	switch {
	case events == unix.EPOLLOUT && !s.resumesOnRead:
	case s.isParked:
		s.isParked = false
		s.resume()
	default:
		s.hasEvent = true
	}
}

// recordHangup takes events of epoll or poll, which have the same values. The caller holds mutex.
func (s *socket) recordHangup(events uint32) {
	s.hasHungUp = s.hasHungUp || events&(unix.EPOLLHUP|unix.EPOLLERR) != 0 || s.needsOpenInput && events&unix.EPOLLRDHUP != 0
	if !s.hasHungUp {
		return
	}
	s.markAbandoned()
	if s.onHangup != nil {
		s.onHangup()
	}
}

// pollHangup reports whether the client has disconnected. It asks the kernel, because the notifier's event can be late.
func (s *socket) pollHangup() bool {
	descriptors := [1]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLRDHUP}}
	for {
		if _, err := unix.Poll(descriptors[:], 0); !errors.Is(err, unix.EINTR) {
			break
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordHangup(uint32(descriptors[0].Revents))
	return s.hasHungUp
}

// requireOpenInput makes a half-close a hangup until the next setHangupCallback, as
// Redis does for a blocked client. It returns client.ErrClosed if the client has hung up.
func (s *socket) requireOpenInput() error {
	s.mutex.Lock()
	s.needsOpenInput = true
	s.mutex.Unlock()
	if s.pollHangup() {
		return client.ErrClosed
	}
	return nil
}

func (s *socket) hasUnreadInput() bool { return s.exceedsQueuedBytes(unix.SIOCINQ, 0) }

// hasUnreadOutput requires guard.mutex. The kernel counts 1 byte of a freed buffer while it reports the read, and hundreds for an unread one.
func (s *socket) hasUnreadOutput() bool {
	return s.guard.unwrittenBytes > 0 || s.exceedsQueuedBytes(unix.SIOCOUTQ, 1)
}

func (s *socket) exceedsQueuedBytes(ioctlRequest uint, limitBytes uint32) bool {
	byteCount, err := unix.IoctlGetUint32(s.descriptor, ioctlRequest)
	return err == nil && byteCount > limitBytes
}

func (s *socket) setResumeOnRead(isSet bool) {
	if s.resumesOnRead != isSet && s.setOutputInterest(&s.resumesOnRead, isSet) != nil {
		s.abort()
	}
}

// setOutputInterest assigns interest, which is resumesOnRead or needsOutputSpace. The notifier watches the output while either is set.
func (s *socket) setOutputInterest(interest *bool, isSet bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*interest = isSet
	return s.notifier.WatchOutput(s.descriptor, s.resumesOnRead || s.needsOutputSpace)
}

// setHangupCallback sets what is called once the client has disconnected or the socket is aborted. callback may be nil.
func (s *socket) setHangupCallback(callback func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.onHangup, s.needsOpenInput = callback, false
	if s.hasHungUp && callback != nil {
		callback()
	}
}

// hasHangupCallback reports whether a command is blocked. It is safe for concurrent use.
func (s *socket) hasHangupCallback() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.onHangup != nil
}

// tryPark reports false if input may have arrived. After true, the caller no longer owns the connection.
func (s *socket) tryPark() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasEvent {
		s.readCount = 0
	}
	s.isParked, s.hasEvent, s.mayHaveInput = !s.hasEvent, false, true
	return s.isParked
}

// read does not block, and clears mayHaveInput once it has emptied the socket. Any failure is the end of the stream.
// The caller holds guard.mutex.
func (s *socket) read(buffer []byte) (byteCount int, hasEnded bool) {
	var errno syscall.Errno
	s.readCount++
	switch {
	case !s.resolveOrder():
		errno = syscall.EAGAIN
	case s.readCount <= maxRawReadCount:
		byteCount, errno = rawio.Read(uintptr(s.descriptor), buffer)
	default:
		// A leaf has one processor. Only the monitor thread can preempt this goroutine for the broker's loop.
		count, err := syscall.Read(s.descriptor, buffer)
		byteCount = max(count, 0)
		errno, _ = errors.AsType[syscall.Errno](err)
	}
	if errno == syscall.ECONNRESET { // the client has closed the socket with unread replies
		s.isAborted.Store(true)
	}
	s.mayHaveInput = byteCount == len(buffer) || s.hasInputEnded.Load()
	return byteCount, byteCount == 0 && errno != syscall.EAGAIN || s.isAborted.Load() || s.isInputRefused.Load()
}

// tryWrite does not block. Any error leaves bytes unwritten, and writeSegments then reports it.
func (s *socket) tryWrite(data []byte) (writtenBytes int) {
	s.prepareWrite()
	writtenBytes, _ = rawio.Write(uintptr(s.descriptor), data)
	return writtenBytes
}

// tryWriteSegments does not block. segments are from the output's queue, unless that is empty.
func (s *socket) tryWriteSegments(segments [][]byte) (writtenBytes int, err error) {
	s.prepareWrite()
	s.guard.mutex.Lock()
	defer s.guard.mutex.Unlock()
	if writtenBytes, err = unix.Writev(s.descriptor, segments); err == nil && s.guard.unwrittenBytes > 0 {
		s.guard.unwrittenBytes -= writtenBytes
	}
	return writtenBytes, err
}

// writeSegments writes the beginning of segments. It returns 0 if the socket has no space within timeout.
func (s *socket) writeSegments(segments [][]byte, timeout time.Duration) (writtenBytes int, err error) {
	segments = segments[:min(len(segments), maxWriteSegments)]
	if writtenBytes, err = s.tryWriteSegments(segments); !errors.Is(err, unix.EAGAIN) {
		return max(writtenBytes, 0), err
	}
	if err := s.setOutputInterest(&s.needsOutputSpace, true); err != nil {
		return 0, err
	}
	for deadline := time.After(timeout); errors.Is(err, unix.EAGAIN); {
		select {
		case <-s.writable:
			writtenBytes, err = s.tryWriteSegments(segments)
		case <-deadline:
			err = nil
		}
	}
	return max(writtenBytes, 0), cmp.Or(err, s.setOutputInterest(&s.needsOutputSpace, false))
}

// endInput closes the connection after the replies to the commands that it has read. It is safe for concurrent use.
func (s *socket) endInput() {
	s.isInputRefused.Store(true)
	s.handleEvents(unix.EPOLLIN)
}

// endOutput follows the last write. The client can still send. It is safe for concurrent use.
func (s *socket) endOutput() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		_ = unix.Shutdown(s.descriptor, unix.SHUT_WR)
	}
}

// abort fails all reads and writes, and causes a hangup event. It is safe for concurrent use.
func (s *socket) abort() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isAborted.Store(true)
	if !s.isClosed {
		_ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR)
	}
}

// close follows the last read and write.
func (s *socket) close() {
	s.notifier.Unwatch(s.descriptor)
	s.guard.order.stopRecording()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	_ = unix.Close(s.descriptor)
}
