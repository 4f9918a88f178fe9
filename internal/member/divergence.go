package member

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// divergenceMarkerName is an empty file in a data directory whose committed log conflicts with a leader's.
const divergenceMarkerName = "DIVERGED"

// newDivergenceError adds the operator's next steps to difference. The member cannot tell which side is
// correct: a majority that has lost its history outvotes the only member that holds it.
func (c *ReplicaConfig) newDivergenceError(difference string) error {
	return fmt.Errorf("%s; data directory %q may hold the only copy of acknowledged writes, so first save it with "+
		`"rootcast backup FILE --data-dir"; if other members have lost or rolled back their disks, restore that backup, `+
		"and otherwise start this member with an empty data directory", difference, c.DataDirectory)
}

// checkAppliedEntry stops this member if the sender of message has committed another entry at its applied index.
// Raft would reject that leader's appends forever, so the member would reach no index at which digests are compared.
func (c *consensus) checkAppliedEntry(sender *peerState, message *raftpb.Message) {
	r, index := c.replica, message.GetIndex()
	if message.GetType() != raftpb.MsgApp || index != r.applied.snapshot.Index ||
		index > message.GetCommit() || message.GetLogTerm() == r.applied.term {
		return
	}
	err := c.config.newDivergenceError(fmt.Sprintf("the committed entry at log index %d has term %d here, and term %d on leader %q",
		index, r.applied.term, message.GetLogTerm(), sender.Name))
	c.loop.Defer(func() {
		if c.isStopped {
			return
		}
		r.counters.DigestMismatches.Add(1)
		r.releaseStore()
		// Without the marker, each restart would serve the same entry until the leader's next append.
		r.diskWorker.Do(func() { err = errors.Join(err, c.config.createDivergenceMarker()) }, func() { r.halt(err) })
	})
}

func (c *ReplicaConfig) createDivergenceMarker() error {
	marker, err := c.FS.Create(c.FS.PathJoin(c.DataDirectory, divergenceMarkerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	directory, err := c.FS.OpenDir(c.DataDirectory)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	return errors.Join(err, marker.Close())
}

func (c *ReplicaConfig) checkDivergenceMarker() error {
	path := c.FS.PathJoin(c.DataDirectory, divergenceMarkerName)
	if _, err := c.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return c.newDivergenceError(fmt.Sprintf("file %q records that the committed log differs from the leader's", path))
}
