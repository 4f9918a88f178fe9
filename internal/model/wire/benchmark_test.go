package wire

import (
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

// BenchmarkReadRoundTrip encodes and decodes a read of 5 keys and its reply.
func BenchmarkReadRoundTrip(b *testing.B) {
	request, reply := &Read{Timeout: 2e9, Freshness: Freshness{Version: 1 << 20}}, &ReadReply{Version: 1 << 20}
	for index := range 5 {
		request.Keys = append(request.Keys, make([]byte, 26+index))
		reply.Items = append(reply.Items, kv.Item{Version: 1 << 19, Size: uint32(50 * (index + 1)), Data: make([]byte, 50*(index+1))})
	}
	var codec Codec
	var buffer []byte
	decodedRequest, decodedReply := new(Read), new(ReadReply)
	for b.Loop() {
		buffer = codec.Append(buffer[:0], request)
		requestErr := codec.Parse(buffer, decodedRequest)
		buffer = codec.Append(buffer[:0], reply)
		if replyErr := codec.Parse(buffer, decodedReply); requestErr != nil || replyErr != nil {
			b.Fatal(requestErr, replyErr)
		}
	}
}
