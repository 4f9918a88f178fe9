package transport

import (
	"testing"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/event"
)

func TestSegmentsAreLimitedInBothDirections(t *testing.T) {
	issue := newIssuer(t)
	server, client := startLoop(t, nil, DefaultLimits()), startLoop(t, issue("client", event.RoleBroker), DefaultLimits())
	endpoint := startTCPListener(t, issue("server", event.RoleMember), event.ServiceStore, Route{server, acceptEcho})
	replies := newRecorder()
	client.PostAndWait(func() { client.Dial(endpoint, replies).Send([]byte{1}) })
	receiveValue(t, replies.frames)
	for name, loop := range map[string]*Loop{"client": client, "server": server} {
		var segmentBytes int
		var err error
		loop.PostAndWait(func() {
			for c := range loop.conns {
				segmentBytes, err = unix.GetsockoptInt(c.socket.descriptor, unix.IPPROTO_TCP, unix.TCP_MAXSEG)
			}
		})
		if err != nil || segmentBytes == 0 || segmentBytes > maxSegmentBytes {
			t.Errorf("the %s sends segments of %d bytes with error %v, expected 1 to %d", name, segmentBytes, err, maxSegmentBytes)
		}
	}
}
