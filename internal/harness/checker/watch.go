package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
)

// Mirror applies the batches of one watch to a copy of its target. Each batch is
// one KindWatch operation, whose response is the whole copy, so the checker
// compares it with the model like a listing. A watch needs a session of its own.
type Mirror struct {
	Target kv.WatchTarget
	// Snapshot is that of the last batch, or zero.
	Snapshot kv.Token
	entries  map[string]kv.Entry
}

// NewMirror returns a mirror that has applied no batch.
func NewMirror(target kv.WatchTarget) *Mirror {
	return &Mirror{Target: target, entries: map[string]kv.Entry{}}
}

// NewMirrors returns a mirror for each kind of target. The first covers the key that BuildFinalWatchedWrite writes.
func (w *Workload) NewMirrors() []*Mirror {
	var mirrors []*Mirror
	for _, name := range []string{"data/", "data/0/", "data/1/nested/", "data/0/1", "log/"} {
		mirrors = append(mirrors, NewMirror(kv.WatchTarget{Key: w.config.Prefix + name, IsPrefix: strings.HasSuffix(name, "/")}))
	}
	return mirrors
}

// BuildFinalWatchedWrite returns a commit of a key that nothing deletes. A runner
// sends it last, and requires that the first mirror reaches its version.
func (w *Workload) BuildFinalWatchedWrite() Request {
	key := fmt.Sprint(w.config.Prefix, "data/probe", w.config.Clock)
	return Request{Kind: KindCommit, Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: key, Value: []byte(markerValue)}}}}
}

// BuildRequest returns the request for the next batch.
func (m *Mirror) BuildRequest() Request {
	request := Request{Kind: KindWatch, Freshness: Freshness{Mode: ModeEventual, Token: m.Snapshot}}
	if m.Target.IsPrefix {
		request.Prefix = m.Target.Key
	} else {
		request.Keys = []string{m.Target.Key}
	}
	return request
}

// ApplyBatch returns the response to BuildRequest.
func (m *Mirror) ApplyBatch(snapshot kv.Token, isReset bool, changes []kv.Entry) Response {
	m.Snapshot = snapshot
	if isReset {
		clear(m.entries)
	}
	if !m.Target.IsPrefix && len(m.entries) == 0 {
		m.entries[m.Target.Key] = kv.Entry{Key: m.Target.Key}
	}
	for _, change := range changes {
		m.entries[change.Key] = change
		if !change.Found && m.Target.IsPrefix {
			delete(m.entries, change.Key)
		}
	}
	response := Response{Token: snapshot}
	for _, key := range slices.Sorted(maps.Keys(m.entries)) {
		entry := m.entries[key]
		entry.Snapshot = snapshot
		response.Entries = append(response.Entries, entry)
	}
	return response
}

func (c *checker) checkWatchOrder() {
	for _, operation := range c.history.Operations {
		if previous := operation.Freshness.Token.Version; operation.Kind == KindWatch && operation.hasSucceeded() && operation.Token.Version < previous {
			c.addViolation(RuleWatchOrder, operation, "the previous batch has version %d", previous)
		}
	}
}
