package tree

import (
	"math/rand/v2"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

// The keys have common prefixes of every length, suffixes that tie in their heads, and zero bytes, which equal a head's padding.
func TestGetManyFindsKeysOfEveryShape(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	parts := []string{"\x00", "a", "b", "\xff", "\x00\x00\x00", "aaaaaaa", "aaaaaaaab"}
	for prefixBytes := range maxInlinePrefixBytes + 2*headBytes {
		generateKey := func() string {
			key := strings.Repeat("p", prefixBytes)
			for range 1 + random.IntN(4) {
				key += parts[random.IntN(len(parts))]
			}
			return key
		}
		editor, versions := New(uint64(prefixBytes)).Edit(), map[string]uint64{}
		for version := range uint64(800) {
			key := generateKey()
			versions[key] = version + 1
			editor.Put(key, make([]byte, random.IntN(20+15*prefixBytes)), version+1)
		}
		tree, _ := editor.Finish()
		keys, items := make([][]byte, 3000), make([]kv.Item, 3000)
		for index := range keys {
			key := []byte(generateKey())
			switch offset := random.IntN(len(key)); random.IntN(4) {
			case 0:
				key[offset] ^= 1
			case 1:
				key = key[:offset+1]
			}
			keys[index] = key
		}
		tree.GetMany(keys, items, nil)
		for index, key := range keys {
			if expected := versions[string(key)]; items[index].Version != expected {
				t.Fatalf("key %q has version %d, expected %d", key, items[index].Version, expected)
			}
		}
	}
}
