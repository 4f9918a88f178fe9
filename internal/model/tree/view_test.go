package tree

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
)

// partialSource is a broker's cache in miniature: it fetches from a tree only what a read missed.
type partialSource struct {
	t              rapid.TB
	tree           Tree
	readAheadBytes int
	nodes          map[Hash][]byte
}

func newPartialSource(t rapid.TB, tree Tree, readAheadBytes int) *partialSource {
	return &partialSource{t: t, tree: tree, readAheadBytes: readAheadBytes, nodes: map[Hash][]byte{}}
}

func (s *partialSource) Node(hash Hash) []byte { return s.nodes[hash] }

func (s *partialSource) fetch(miss Miss) {
	view, found := s.tree.Locate(miss.Hash, miss.Key)
	if !found {
		s.t.Fatalf("node %x is not on the path to key %.20q", miss.Hash, miss.Key)
	}
	_, isComplete := view.Collect(miss.Key, s.readAheadBytes, func(hash Hash, node []byte) {
		if actual, err := Verify(node); err != nil || actual != hash {
			s.t.Fatalf("Verify returned %x and error %v, expected %x", actual, err, hash)
		}
		s.nodes[hash] = slices.Clone(node)
	})
	if !isComplete || s.nodes[miss.Hash] == nil {
		s.t.Fatalf("Collect did not supply node %x", miss.Hash)
	}
}

// readValue reads item's value in pieces of pieceBytes.
func (s *partialSource) readValue(key []byte, item kv.Item, pieceBytes int) []byte {
	if !item.IsChunked() {
		return item.Data
	}
	var value []byte
	for len(value) < int(item.Size) {
		extended, missing, err := NewView(Hash(item.Data), s).ReadValue(value, len(value), pieceBytes)
		if expected := min(len(value)+pieceBytes, int(item.Size)); err != nil || missing == nil && len(extended) != expected {
			s.t.Fatalf("ReadValue returned %d bytes and error %v, expected %d bytes", len(extended), err, expected)
		}
		for _, hash := range missing {
			s.fetch(Miss{Hash: hash, Key: key})
		}
		value = extended
	}
	return value
}

func drawPartialSource(t *rapid.T, tree Tree) *partialSource {
	return newPartialSource(t, tree, rapid.SampledFrom([]int{0, RootOnly + 1, 20_000}).Draw(t, "readAheadBytes"))
}

func TestGetNeedsOneFetch(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorkload(t)
		tree := w.drawTree(t)
		source := drawPartialSource(t, tree)
		view := NewView(tree.Root(), source)
		keys, items := make([][]byte, 100), make([]kv.Item, 100)
		for index := range keys {
			keys[index] = []byte(w.generateKey())
		}
		tree.GetMany(keys, items, nil)
		for index, key := range keys {
			if _, miss, isComplete := view.Get(key); !isComplete {
				source.fetch(miss)
			}
			item, miss, isComplete := view.Get(key)
			if !isComplete {
				t.Fatalf("Get(%.20q) missed node %x after a fetch", key, miss.Hash)
			}
			value := source.readValue(key, item, 1000+w.random.IntN(2*ChunkBytes))
			w.model.checkValue(t, string(key), value, item)
			w.model.checkValue(t, string(key), value, items[index])
		}
	})
}

func TestGetManyOfNearbyKeys(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorkload(t)
		tree := w.drawTree(t)
		sorted := make([][]byte, 200)
		for index := range sorted {
			sorted[index] = []byte(w.generateKey())
		}
		slices.SortFunc(sorted, bytes.Compare)
		for keys := range slices.Chunk(sorted, rapid.IntRange(1, lookupWidth+1).Draw(t, "keyCount")) {
			w.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
			items := make([]kv.Item, len(keys))
			tree.GetMany(keys, items, nil)
			for index, key := range keys {
				if expected, _, _ := tree.View().Get(key); items[index].Version != expected.Version || !bytes.Equal(items[index].Data, expected.Data) {
					t.Fatalf("GetMany returned %.20q from version %d, expected version %d", key, items[index].Version, expected.Version)
				}
			}
		}
	})
}

func TestScanResumesAfterMisses(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorkload(t)
		tree := w.drawTree(t)
		source := drawPartialSource(t, tree)
		for _, start := range [][]byte{[]byte(w.generateKey()), nil, {}, []byte(w.generateKey())} {
			expected := w.model.sortKeys()
			first, _ := slices.BinarySearch(expected, string(start))
			limit := 1 + w.random.IntN(w.keySpace)
			expected = expected[first:min(first+limit, len(expected))]
			var actual []string
			for {
				miss, isComplete := NewView(tree.Root(), source).Scan(start, func(key []byte, _ kv.Item) bool {
					actual = append(actual, string(key))
					return len(actual) < limit
				})
				if isComplete {
					break
				}
				source.fetch(miss)
				start = miss.Key
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("Scan visited %d keys that differ from the %d expected", len(actual), len(expected))
			}
		}
	})
}

func TestCollectReadsAhead(t *testing.T) {
	t.Parallel()
	tree, key := loadTree(5000), appendBenchmarkKey(nil, 1000)
	measure := func(view View, readAheadBytes int) (byteCount int, isComplete bool) {
		_, isComplete = view.Collect(key, readAheadBytes, func(_ Hash, node []byte) { byteCount += len(node) })
		return byteCount, isComplete
	}
	const readAheadBytes = 50_000
	pathBytes, _ := measure(tree.View(), 0)
	totalBytes, _ := measure(tree.View(), readAheadBytes)
	if excess := totalBytes - pathBytes - readAheadBytes; excess < 0 || excess > 2*maxLeafWeight {
		t.Errorf("Collect read ahead %d bytes, expected about %d", totalBytes-pathBytes, readAheadBytes)
	}

	source := newPartialSource(t, tree, readAheadBytes)
	view := NewView(tree.Root(), source)
	if _, isComplete := measure(view, 0); isComplete {
		t.Error("Collect is complete on an empty source")
	}
	source.fetch(Miss{Hash: tree.Root(), Key: key})
	if byteCount, isComplete := measure(view, 10*readAheadBytes); !isComplete || byteCount != totalBytes {
		t.Errorf("Collect on a partial source returned %t after %d bytes, expected true after %d", isComplete, byteCount, totalBytes)
	}
	if _, found := tree.Locate(Hash{1}, key); found {
		t.Error("Locate found an unknown hash")
	}
}

func TestReadValueRejectsInvalidArguments(t *testing.T) {
	t.Parallel()
	editor := New(1).Edit()
	editor.Put("large", generateBytes(1, 5000), 1)
	tree, _ := editor.Finish()
	manifest, _ := tree.Locate(Hash(editor.Item("large").Data), []byte("large"))
	for _, arguments := range []struct {
		view         View
		offset, size int
	}{{tree.View(), 0, 1}, {manifest, 5001, 1}, {manifest, -1, 1}, {manifest, 0, -1}} {
		if _, _, err := arguments.view.ReadValue(nil, arguments.offset, arguments.size); !errors.Is(err, kv.ErrInvalidArgument) {
			t.Errorf("ReadValue(offset %d, size %d) returned error %v", arguments.offset, arguments.size, err)
		}
	}
	if _, _, isComplete := manifest.Get([]byte("large")); isComplete {
		t.Error("Get on a manifest reported an absent key, expected a miss")
	}
}

// chainSource answers its nth request with its nth node, whatever the hash, so any node can be the child of any other.
type chainSource struct{ nodes [][]byte }

func (s *chainSource) Node(Hash) []byte {
	if len(s.nodes) == 0 {
		return nil
	}
	node := s.nodes[0]
	s.nodes = s.nodes[1:]
	return node
}

func FuzzVerifiedNodesAreSafe(f *testing.F) {
	editor := New(1).Edit()
	for _, key := range []string{"a", "b", "c"} {
		editor.Put(key, generateBytes(1, kv.MaxInlineBytes), 1)
	}
	tall, _ := editor.Finish()
	editor = loadTree(3).Edit()
	editor.Put("large", generateBytes(1, kv.MaxInlineBytes+1), 1)
	seeds := append(exportNodes(editor), copyRoot(tall), copyRoot(New(1)))
	for _, parent := range seeds {
		for _, child := range seeds {
			f.Add(parent, child, []byte("job/"), 0)
		}
	}
	f.Fuzz(func(t *testing.T, parent, child, key []byte, offset int) {
		_, _ = importNodes(1, [][]byte{parent, child})
		nodes := slices.DeleteFunc([][]byte{parent, child, child}, func(node []byte) bool {
			_, err := Verify(node)
			return err != nil
		})
		newChainView := func() View { return NewView(Hash{}, &chainSource{nodes}) }
		item, _, _ := newChainView().Get(key)
		if item.IsChunked() && len(item.Data) != hashBytes || !item.IsChunked() && len(item.Data) != int(item.Size) {
			t.Errorf("Get returned size %d with %d bytes of data", item.Size, len(item.Data))
		}
		newChainView().Scan(key, func(key []byte, item kv.Item) bool {
			if kv.ValidateKey(key) != nil || !item.Exists() {
				t.Errorf("Scan visited key %q with version %d", key, item.Version)
			}
			return true
		})
		newChainView().Collect(key, 1<<20, func(Hash, []byte) {})
		if value, _, _ := newChainView().ReadValue(nil, offset, kv.MaxValueBytes); !bytes.Contains(child, value[:min(len(value), 1)]) {
			t.Errorf("ReadValue returned %.20q, which is not in the chunk", value)
		}
	})
}
