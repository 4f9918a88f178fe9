package tree

import "runtime"

// VisitPath passes visit the nodes that a write of key would replace, except those of its value, root first.
func (t Tree) VisitPath(key []byte, visit func(NodeGroup)) {
	defer runtime.KeepAlive(t.handle)
	for n := t.root.node; ; n = n.links()[n.encoding().findChild(key)] {
		visit(NodeGroup{n.allocation().birth, uint64(n.size())})
		if n.encoding().kind() != kindInner {
			return
		}
	}
}
