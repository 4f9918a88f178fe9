// Package replicated has what the subjects of the replicated state share: feature levels, the context
// of a command, the kinds of checkpoint records, and the hash of checksums.
package replicated

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// Context is what every subject may read of the store while a command is applied.
type Context struct {
	// Version is the store's current version. Only the state machine advances it.
	Version uint64
	LogTime time.Duration
	Level   Level
	Policy  *kv.Policy
}

// MaxUnloggedTime bounds the time between entries while a key has a TTL or a rank waits at
// a barrier. An election loses that time, and the key or the arrival expires later by as much.
const MaxUnloggedTime = time.Second

// BTreeDegree is small because each Publish makes the next writes copy their paths.
const BTreeDegree = 8
