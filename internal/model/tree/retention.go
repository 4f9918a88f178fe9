package tree

// Retention is a Source that keeps every node that it has returned, so that a read
// of more nodes than a cache holds can collect them over several attempts. The zero value is empty.
type Retention struct {
	source Source
	nodes  map[Hash][]byte
	// AddedBytes grows by the size of each node that is kept. The caller may reset it.
	AddedBytes int
}

// Wrap returns view, reading through r. All views must have the same Source, whose nodes never change.
func (r *Retention) Wrap(view View) View {
	if r.nodes == nil {
		r.source, r.nodes = view.source, map[Hash][]byte{}
	}
	return NewView(view.root, r)
}

// Node implements Source.
func (r *Retention) Node(hash Hash) []byte {
	node := r.nodes[hash]
	if node == nil {
		node = r.source.Node(hash)
		if node != nil {
			r.nodes[hash] = node
			r.AddedBytes += len(node)
		}
	}
	return node
}
