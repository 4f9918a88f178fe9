package wire

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
)

func TestStreamedCommitEqualsEncodedCommit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body := CommitBody{ID: CommitID{Sequence: 7}, RecentIndex: 300}
		for index, size := range rapid.SliceOfN(rapid.IntRange(0, 2*streamBufferBytes), 0, 2*minReservedElements).Draw(t, "sizes") {
			value := bytes.Repeat([]byte{byte(index)}, size)
			if index%5 == 0 {
				body.Txn.Conditions = append(body.Txn.Conditions, kv.Condition{Key: "condition", Value: value})
			}
			body.Txn.Operations = append(body.Txn.Operations, kv.Operation{Key: "key", Value: value, Delta: int64(size)})
		}
		request := Commit{Timeout: time.Second, MaxIndexAge: 1000}
		var streamed bytes.Buffer
		err := WriteCommit(&streamed, 200, &request, &body)
		request.Body = new(Codec).Append(nil, &body)
		frame := new(Codec).AppendFrame(nil, 200, &request)
		if expected := append(AppendLength(nil, len(frame)), frame...); err != nil || !bytes.Equal(streamed.Bytes(), expected) {
			t.Fatalf("wrote %d bytes, error %v; expected the %d of the frame", streamed.Len(), err, len(expected))
		}
	})
}
