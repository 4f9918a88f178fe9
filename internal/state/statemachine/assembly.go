package statemachine

import (
	"reflect"

	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

// maxScannedElements is the number of conditions and operations up to which a commit is decoded again at each fragment.
const maxScannedElements = 1024

// assembly joins the fragments of a batch, and hashes its large values as they arrive, so that no tree build has to.
type assembly struct {
	data         []byte
	chunkHashes  tree.ChunkHashes
	elementCount int
}

func newAssembly(data []byte) assembly { return assembly{data: data, chunkHashes: tree.ChunkHashes{}} }

func (a assembly) appendFragment(fragment []byte, totalBytes int) assembly {
	if cap(a.data) < totalBytes {
		a.data = append(make([]byte, 0, totalBytes), a.data...)
	}
	a.data = append(a.data, fragment...)
	if a.elementCount > maxScannedElements {
		return a
	}
	// The missing bytes decode as arbitrary operations, of which nothing is hashed.
	body, _ := FindFirstCommit(a.data[:totalBytes])
	a.elementCount = wire.VisitValues(body, func(value []byte) {
		if len(value) >= tree.ChunkBytes {
			offset := int(reflect.ValueOf(&value[0]).Pointer() - reflect.ValueOf(&a.data[0]).Pointer())
			a.chunkHashes.AddPrefix(value[:min(max(len(a.data)-offset, 0), len(value))])
		}
	})
	return a
}
