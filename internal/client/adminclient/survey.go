package adminclient

import (
	"context"
	"crypto/tls"
	"net"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/poll"
)

// surveyMember repeatedly passes the results of member, which has no name, and of the brokers below it to onResult, while member serves store.
// A broker answers only its parent, and a server closes all connections when its store changes.
func (c *Client) surveyMember(ctx context.Context, member config.Member, store kv.StoreID, onResult func(wire.SurveyResult)) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout}, Config: c.tlsConfig.Clone()}
	dialer.Config.ServerName, dialer.Config.NextProtos = member.Name, []string{string(event.ServiceStore)}
	conn, err := dialer.DialContext(ctx, "tcp", member.Address)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	sendMessage := func(id uint64, message wire.Message) error {
		_, err := conn.Write(wire.AppendWithLength(nil, new(wire.Codec).AppendFrame(nil, id, message)))
		return err
	}
	go func() {
		err := sendMessage(wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion})
		for id := uint64(1); err == nil; id++ {
			err = sendMessage(id, &wire.SurveyQuery{})
			if !poll.Sleep(ctx, retryInterval) {
				return
			}
		}
	}()
	for reader := wire.NewFrameReader(conn); ; {
		frame, err := reader.ReadFrame()
		if err != nil {
			return
		}
		var welcome wire.Welcome
		var report wire.SurveyReport
		messageType, _, body, err := wire.SplitFrame(frame)
		if err != nil || messageType == wire.TypeWelcome && (new(wire.Codec).Parse(body, &welcome) != nil || welcome.Store != store) ||
			messageType == wire.TypeSurveyReport && new(wire.Codec).Parse(body, &report) != nil {
			return
		}
		for _, result := range report.Results {
			onResult(result)
		}
	}
}
