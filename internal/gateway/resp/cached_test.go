package resp

import (
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

// absentKeyCache reports every key as absent in snapshot.
type absentKeyCache struct{ snapshot kv.Token }

func (c absentKeyCache) ReadCached(_ uint32, _ kv.Token, keys [][]byte) (kv.Token, []kv.Item, bool) {
	return c.snapshot, make([]kv.Item, len(keys)), true
}

func TestCachedGetRaisesSessionToken(t *testing.T) {
	c, snapshot := connectToFakeBroker(t, func() {}), kv.Token{Store: 1, Version: 7}
	c.gateway.broker = Broker{Cache: absentKeyCache{snapshot}, Post: func(callback func()) { callback() }}
	c.isEstablished, c.usesSessionReads = true, true
	if !c.tryDeferGet([][]byte{[]byte("GET"), []byte("key")}) || !c.tryCachedRead() {
		t.Fatal("the cache did not answer the GET")
	}
	if token := c.user.session.Token(); token != snapshot {
		t.Errorf("the session's token is %s, expected %s", token, snapshot)
	}
}
