package resp

import (
	"errors"
	"math"
	"os"
	"strings"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// watchedKey is what WATCH read of a key. modifiedVersion is 0 if the key was absent.
type watchedKey struct{ modifiedVersion, snapshotVersion uint64 }

// buildCondition returns the condition that key has not changed.
func (w watchedKey) buildCondition(key string) client.Condition {
	if w.modifiedVersion != 0 {
		return client.IfVersion(key, w.modifiedVersion)
	}
	return client.IfUnchangedSince(key, w.snapshotVersion)
}

func (c *connection) runWatch(arguments [][]byte) error {
	t := &c.transaction
	defer c.resetBatch()
	s, err := newKeyParser(stepExists)(arguments)
	if err != nil {
		return err
	}
	if err := kv.CheckLimit("count of watched keys", len(t.watches)+len(s.keys), client.MaxReadKeys); err != nil {
		return err
	}
	if err := c.addKeys(s.keys); err != nil {
		return err
	}
	// At Latest, so that only a later write aborts the transaction.
	if err := c.readBatch(c.getContext(), true); err != nil {
		return err
	}
	if t.watches == nil {
		t.watches = map[string]watchedKey{}
	}
	for index, key := range s.keys {
		if _, isWatched := t.watches[key]; !isWatched {
			if err := t.reservation.growTo(c.getContext(), t.reservation.byteCount+len(key)+stepOverheadBytes); err != nil {
				return err
			}
			t.watches[strings.Clone(key)] = watchedKey{c.batch.ModifiedVersion(index), c.batch.Snapshot().Version}
		}
	}
	c.output.appendStatus("OK")
	return nil
}

// verifyAbsentWatches follows the read of a transaction that writes nothing. Only the members know whether
// an absent key has existed meanwhile, so it asks them with a commit whose last condition is always false.
func (e *execution) verifyAbsentWatches() error {
	for key, watched := range e.watches {
		if watched.modifiedVersion != 0 || watched.snapshotVersion == e.result.Token.Version {
			continue
		}
		// The user may lack write access, so the gateway asks as its own user. The commit
		// is never applied, and the read has checked the user's access to every watched key.
		c := e.connection
		connected, err := c.gateway.getClient(c.getContext(), uint32(os.Geteuid()))
		if err != nil {
			return err
		}
		session := connected.NewSession()
		if err := session.Observe(e.result.Token); err != nil {
			return err
		}
		grant := client.Operation{Kind: kv.OperationGrantLease, TTL: kv.MinLeaseTTL}
		err = e.commit(session, []client.Condition{client.IfVersion(key, math.MaxUint64)}, []client.Operation{grant})
		if errors.Is(err, client.ErrConditionFailed) {
			return nil
		}
		return err
	}
	return nil
}
