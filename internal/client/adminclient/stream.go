package adminclient

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/platform/event"
)

const dialTimeout = 3 * time.Second

// callStream is the connection of one administrator's request. It closes when its context ends.
type callStream struct {
	// stallTimeout, unless zero, bounds the time to send or receive one frame.
	stallTimeout time.Duration
	// disconnectCode is the code of the error if the connection fails. It is retryable while the request can have no effect.
	disconnectCode kv.Code

	ctx         context.Context
	target      config.Member
	conn        net.Conn
	reader      *wire.FrameReader
	stopWatcher func() bool
}

// openStream sends the request of a backup or a restore to target. The caller closes the stream.
func (c *Client) openStream(ctx context.Context, target config.Member, request admin.Request) (*callStream, error) {
	frame, err := c.buildRequestFrame(request)
	if err != nil {
		return nil, err
	}
	stream, err := c.dialMember(ctx, target)
	if err == nil {
		stream.stallTimeout, stream.disconnectCode = admin.StallTimeout, kv.CodeUnavailable
		stream.sendFrame(encodeFrame(nil, frame))
	}
	return stream, err
}

func (c *Client) dialMember(ctx context.Context, target config.Member) (*callStream, error) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout, Control: disableLinger}, Config: c.tlsConfig.Clone()}
	dialer.Config.ServerName, dialer.Config.NextProtos = target.Name, []string{string(event.ServiceAdmin)}
	conn, err := dialer.DialContext(ctx, "tcp", target.Address)
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return nil, incompatibleError{fmt.Errorf("member %q at %s: %w", target.Name, target.Address, err)}
	} else if err != nil && hasEnded(ctx) {
		return nil, kv.Errorf(kv.CodeUnavailable, "the attempt ended before member %q had answered", target.Name)
	} else if err != nil {
		return nil, kv.Errorf(kv.CodeUnavailable, "%v", err)
	}
	return &callStream{
		disconnectCode: kv.CodeOutcomeUnknown, ctx: ctx, target: target, conn: conn, reader: wire.NewFrameReader(conn),
		stopWatcher: context.AfterFunc(ctx, func() { conn.Close() }),
	}, nil
}

// hasEnded reports whether ctx may have caused an error, which then says nothing about the member. A socket can meet the deadline before ctx does.
func hasEnded(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline)
}

// disableLinger makes a close discard unsent data. Otherwise the kernel could deliver an abandoned
// request after a partition has healed, and start a job again that has ended since.
func disableLinger(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptLinger(int(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
	return cmp.Or(err, optionErr)
}

func (s *callStream) close() {
	s.stopWatcher()
	s.conn.Close()
}

func (s *callStream) resetDeadline() {
	var deadline time.Time
	if s.stallTimeout > 0 {
		deadline = time.Now().Add(s.stallTimeout)
	}
	_ = s.conn.SetDeadline(deadline) // It fails only on a closed connection, as the next read does.
}

// encodeFrame returns message with its length prefix, and reuses the memory of buffer.
func encodeFrame(buffer []byte, message wire.Layout) []byte {
	buffer = new(wire.Codec).Append(wire.AppendLength(buffer[:0], 0), message)
	wire.AppendLength(buffer[:0], len(buffer)-wire.LengthBytes)
	return buffer
}

// sendFrame leaves a failure to receiveData, which can also read the member's reason for it.
func (s *callStream) sendFrame(frame []byte) {
	s.resetDeadline()
	_, _ = s.conn.Write(frame)
}

// waitForFirstByte must precede receiveData. It reports false after timeout, and can then be called again.
// It leaves any other failure to receiveData, since a TLS connection repeats it.
func (s *callStream) waitForFirstByte(timeout time.Duration) bool {
	buffered := bufio.NewReader(s.conn)
	s.reader = wire.NewFrameReader(buffered)
	_ = s.conn.SetReadDeadline(time.Now().Add(timeout))
	_, err := buffered.Peek(1)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

// receiveData returns the payload of the next data frame, which is valid until the next call, or io.EOF
// if the request has succeeded.
func (s *callStream) receiveData() ([]byte, error) {
	s.resetDeadline()
	frame, err := s.reader.ReadFrame()
	// In TLS 1.3 the client's handshake ends before the server has verified its certificate.
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "remote error" && strings.Contains(err.Error(), "certificate") {
		cause := "denied or of another CA"
		if strings.Contains(err.Error(), "expired") {
			cause = "expired or not yet valid by that member's clock"
		}
		return nil, incompatibleError{fmt.Errorf("member %q refused the certificate, which is %s: %w", s.target.Name, cause, err)}
	} else if err != nil {
		return nil, kv.Errorf(s.disconnectCode, `member %q did not finish its reply (%v); check "rootcast status" before trying again`,
			s.target.Name, cmp.Or(s.ctx.Err(), err))
	}
	if frame[0] == admin.FrameData {
		return frame[1:], nil
	}
	return nil, cmp.Or(parseFinalFrame(frame), io.EOF)
}

// receiveAll passes each data frame to receive, which may be nil, and returns the request's result.
func (s *callStream) receiveAll(receive dataReceiver) error {
	for {
		data, err := s.receiveData()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && receive != nil {
			err = receive(data)
		}
		if err != nil {
			return err
		}
	}
}

// receiveStamp follows the final frame. It returns the zero value if the member closes the connection instead.
func (s *callStream) receiveStamp() (stamp admin.RosterStamp) {
	_ = s.conn.SetReadDeadline(time.Now().Add(retryInterval))
	if frame, err := s.reader.ReadFrame(); err != nil || frame[0] != admin.FrameRosterStamp || json.Unmarshal(frame[1:], &stamp) != nil {
		return admin.RosterStamp{}
	}
	return stamp
}

func parseFinalFrame(frame []byte) error {
	var leader admin.Redirect
	var reply wire.Error
	switch {
	case frame[0] == admin.FrameRedirect && json.Unmarshal(frame[1:], &leader) == nil:
		return &redirectError{leader: config.Member{Name: leader.Name, Address: leader.Address}}
	case new(wire.Codec).Parse(frame, &reply) != nil:
		return kv.Errorf(kv.CodeOutcomeUnknown, "reply %.32q is not in administrator protocol %d", frame, admin.ProtocolVersion)
	case reply.Cause.Code != kv.CodeOK:
		return &reply.Cause
	}
	return nil
}
