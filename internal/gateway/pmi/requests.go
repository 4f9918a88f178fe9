package pmi

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/proctree"
)

// rankSocket is the launcher's end of a PMI socket, which a rank's programs share in turn.
type rankSocket struct {
	*net.UnixConn
	// senderPID is the process that wrote the data of the latest Read, or 0.
	senderPID int
}

func createRankSocket() (socket *rankSocket, childSocket *os.File, err error) {
	file, childSocket, err := proctree.CreateSocketPair()
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	var connection net.Conn
	if err = unix.SetsockoptInt(int(file.Fd()), unix.SOL_SOCKET, unix.SO_PASSCRED, 1); err == nil {
		connection, err = net.FileConn(file)
	}
	if err != nil {
		return nil, nil, errors.Join(err, childSocket.Close())
	}
	unixConnection, _ := connection.(*net.UnixConn)
	return &rankSocket{UnixConn: unixConnection}, childSocket, nil
}

func (s *rankSocket) Read(buffer []byte) (int, error) {
	control := make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	byteCount, controlSize, _, _, err := s.ReadMsgUnix(buffer, control)
	if messages, _ := unix.ParseSocketControlMessage(control[:max(controlSize, 0)]); len(messages) > 0 {
		if credentials, err := unix.ParseUnixCredentials(&messages[0]); err == nil {
			s.senderPID = int(credentials.Pid)
		}
	}
	return max(byteCount, 0), err
}

func isInitRequest(request string) bool { return strings.HasPrefix(request, "cmd=init pmi_version=1 ") }

// serve returns nil when the stream ends. The rank's exit status tells whether that was a failure.
func (c *rankConnection) serve(socket *rankSocket) error {
	requests, stopped := make(chan string), make(chan struct{})
	defer close(stopped)
	var readErr error
	go func() {
		defer close(requests)
		readErr = c.readRequests(socket, requests, stopped)
	}()
	// SIGTERM may end a program whose init waits for previousEnd. The next program then reads that response as its own,
	// so its init gets no second one. A program that has read the response sends get_maxes next, never init.
	mayHaveUnreadInitResponse := false
	for request := range requests {
		if isInitRequest(request) && mayHaveUnreadInitResponse {
			continue
		}
		response, err := c.handleRequest(request)
		if err != nil {
			return err
		}
		mayHaveUnreadInitResponse = isInitRequest(request) && c.previousEnd != nil && c.isPreempted.Load()
		// After a failed write, the next read ends the stream.
		_, _ = io.WriteString(socket, response+"\n")
	}
	if mayHaveUnreadInitResponse {
		c.programCount.Add(-1) // No program took the place of the one that died waiting.
	}
	return readErr
}

// readRequests also reads while a request waits. Only an init request or the end of the stream shows that a program has died.
func (c *rankConnection) readRequests(socket *rankSocket, requests chan<- string, stopped <-chan struct{}) error {
	reader := bufio.NewReaderSize(socket, maxLineBytes)
	for {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) {
			return fmt.Errorf("rank %d sent a PMI request of more than %d bytes", c.rank, maxLineBytes)
		}
		request := strings.TrimSuffix(string(line), "\n")
		if c.isPreempted.Load() && (err != nil || isInitRequest(request)) {
			c.refusePrograms(c.checkAbandonedProgram())
		}
		if err != nil {
			return nil
		}
		if isInitRequest(request) && c.processes.HasSentSIGTERM() {
			if c.refusal.addLateProcess(c.rank, socket.senderPID); c.refusal.isRefused() {
				continue
			}
		}
		select {
		case requests <- request:
		case <-stopped:
			return nil
		}
	}
}

// checkAbandonedProgram returns an error if the rank's program, which has ended, leaves the ranks out of step:
// the next program of another rank would take it for its peer.
func (c *rankConnection) checkAbandonedProgram() error {
	switch programCount := c.programCount.Load(); {
	case c.hasOpenBarrier.Load():
		return fmt.Errorf("program %d of rank %d ended in a PMI barrier", programCount, c.rank)
	case c.isActive.Load() && c.refusal.wasSkipped(c.rank-c.firstRank, programCount):
		return fmt.Errorf("program %d of rank %d ended without finalizing PMI, and another rank had not started it", programCount, c.rank)
	default:
		return nil
	}
}
