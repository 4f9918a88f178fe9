package server

import "holloway.example/rootcast/internal/model/kv"

// stage is what a request currently waits for.
type stage uint8

const (
	stageBackend      stage = iota // the backend's answer to a forwarded request; every request starts here
	stageConfirmation              // the commit group's confirmation of the latest version
	stageVersion                   // a newer head
	stageQueue                     // its turn in the WideReadQueue or in a flow.Window
	stageFetch                     // keys from the parent
	stageNodes                     // tree nodes from the parent
	stagePin                       // the root of an exact version
	stageWrite                     // a write of the awaited key or of the watched target
	stageCount
)

var stageDescriptions = [stageCount]string{
	stageBackend:      "an answer from the parent",
	stageConfirmation: "confirmation of the latest version by the commit group",
	stageVersion:      "a newer version",
	stageQueue:        "its turn in the broker's read queue",
	stageFetch:        "a fetch of keys from the parent",
	stageNodes:        "a fetch of tree nodes from the parent",
	stagePin:          "the parent to pin the snapshot",
	stageWrite:        "the key to be written",
}

// enterStage records that the request starts to wait for next. Nothing else assigns r.stage.
func (r *Request) enterStage(next stage) {
	if r.timing.hasEnteredStage && r.timing.kind != kindUntimed && timedStages[next] != timedStages[r.stage] {
		r.endTimedStage()
	}
	r.stage, r.timing.hasEnteredStage = next, true
}

// describeReadTimeout names what the read waits for, the required version and the server's.
func (r *Request) describeReadTimeout() error {
	current, version := r.stage, r.table.head.Version()
	if current == stageFetch && r.minVersion > version {
		// This fetch also pulls the version, whose announcement would have preceded the reply.
		current = stageVersion
	}
	switch description := stageDescriptions[current]; {
	case current == stageConfirmation:
		return kv.Errorf(kv.CodeNotFresh, "timed out waiting for %s: the latest version is required, and the broker has version %d",
			description, version)
	case r.minVersion > version:
		return kv.Errorf(kv.CodeNotFresh, "timed out waiting for %s: version %d is required, and the broker has version %d",
			description, r.minVersion, version)
	default:
		return kv.Errorf(kv.CodeNotFresh, "timed out waiting for %s; the broker has version %d, which satisfies the required version %d",
			description, version, r.minVersion)
	}
}
