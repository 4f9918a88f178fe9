package promises

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// deadlineSlack is how late a call may return on a loaded machine.
const deadlineSlack = 5 * time.Second

// maxRefusalsWithoutSuccess is how often one kind of call may be refused in a run in which it never succeeds. The first fault starts after 500 ms.
const maxRefusalsWithoutSuccess = 30

type keyChange struct {
	version uint64
	state   keyState
}

// verifier replays the applied commits, and compares each record with the result.
type verifier struct {
	*history
	violations []string
	changes    map[string][]keyChange
	values     map[string][]byte
	// acknowledged is in order of end time, and each version is the highest so far.
	acknowledged []call
	// successCounts and refusalCounts hold the number of calls by label.
	successCounts, refusalCounts map[string]int
}

// findViolations checks h. markers is the final listing of markerPrefix, at finalVersion.
func findViolations(h *history, markers map[string]keyState, finalVersion uint64) []string {
	v := &verifier{
		history: h, changes: map[string][]keyChange{}, values: map[string][]byte{},
		successCounts: map[string]int{}, refusalCounts: map[string]int{},
	}
	v.indexAcknowledgments()
	applied := v.findAppliedCommits(markers)
	v.checkVersionsAreGapFree(applied, finalVersion)
	for _, version := range slices.Sorted(maps.Keys(applied)) {
		v.replayCommit(version, applied[version])
	}
	for _, commit := range h.commits {
		if errors.Is(commit.err, client.ErrConditionFailed) && commit.version != 0 &&
			(commit.version < v.findAcknowledged(commit.start) || v.getState(commit.conditionKey, commit.version).modifiedVersion == commit.conditionVersion) {
			v.reportViolation("false-condition", &commit.call, "the condition holds, or the snapshot is stale")
		}
	}
	for _, read := range h.reads {
		v.checkRead(read)
	}
	v.checkEachLabelSucceeds()
	return v.violations
}

// checkEachLabelSucceeds exists because the other rules accept a store that refuses every call with a retryable error.
func (v *verifier) checkEachLabelSucceeds() {
	for _, label := range slices.Sorted(maps.Keys(v.refusalCounts)) {
		if v.refusalCounts[label] > maxRefusalsWithoutSuccess && v.successCounts[label] == 0 {
			v.violations = append(v.violations, fmt.Sprintf("no-success: %d calls of %s were refused, and none succeeded", v.refusalCounts[label], label))
		}
	}
}

func (v *verifier) reportViolation(rule string, violating *call, detail string) {
	v.violations = append(v.violations, fmt.Sprintf("%s: %s from %s to %s, version %d, minVersion %d, error %v: %s", rule, violating.label,
		violating.start.Format(time.StampMicro), violating.end.Format(time.StampMicro), violating.version, violating.minVersion, violating.err, detail))
}

func (v *verifier) indexAcknowledgments() {
	for _, commit := range v.commits {
		if commit.err == nil {
			v.acknowledged = append(v.acknowledged, commit.call)
		}
	}
	slices.SortFunc(v.acknowledged, func(a, b call) int { return a.end.Compare(b.end) })
	for index := 1; index < len(v.acknowledged); index++ {
		v.acknowledged[index].version = max(v.acknowledged[index].version, v.acknowledged[index-1].version)
	}
}

// findAcknowledged returns the highest version that was acknowledged before limit.
func (v *verifier) findAcknowledged(limit time.Time) uint64 {
	count := sort.Search(len(v.acknowledged), func(i int) bool { return !v.acknowledged[i].end.Before(limit) })
	if count == 0 {
		return 0
	}
	return v.acknowledged[count-1].version
}

// checkOutcome requires a timely return, with no error, a retryable one or one of finalErrors.
func (v *verifier) checkOutcome(checked *call, finalErrors ...error) {
	result := "succeeded"
	if checked.allowedError != nil {
		finalErrors = append(finalErrors, checked.allowedError)
	}
	if index := slices.IndexFunc(finalErrors, func(final error) bool { return errors.Is(checked.err, final) }); index >= 0 {
		result = finalErrors[index].Error()
	} else if client.IsRetryable(checked.err) {
		result = "retryable"
	} else if checked.err != nil {
		v.reportViolation("error-kind", checked, "the error is neither retryable nor documented for this call")
	}
	v.counts[checked.label+": "+result]++
	if checked.err == nil {
		v.successCounts[checked.label]++
	} else if client.IsRetryable(checked.err) {
		v.refusalCounts[checked.label]++
	}
	if !checked.stop.IsZero() && checked.end.Sub(checked.stop) > deadlineSlack {
		v.reportViolation("deadline", checked, "the deadline was "+checked.stop.Format(time.StampMicro))
	}
}

func (v *verifier) findAppliedCommits(markers map[string]keyState) map[uint64]*commitRecord {
	applied := map[uint64]*commitRecord{}
	for _, commit := range v.commits {
		v.checkOutcome(&commit.call, client.ErrOutcomeUnknown, client.ErrConditionFailed)
		marker := markers[fmt.Sprint(markerPrefix, commit.id)]
		version, detail := marker.modifiedVersion, fmt.Sprintf("commit %d has the marker %+v", commit.id, marker)
		switch {
		case marker.size > 1:
			v.reportViolation("applied-twice", &commit.call, detail)
		case commit.err == nil && version != commit.version:
			v.reportViolation("lost-write", &commit.call, detail)
		case version == 0:
		case commit.err != nil && !errors.Is(commit.err, client.ErrOutcomeUnknown):
			v.reportViolation("applied-after-refusal", &commit.call, detail)
		case commit.revokedVersion != 0 && version >= commit.revokedVersion:
			v.reportViolation("applied-after-revocation", &commit.call, detail)
		case version <= max(v.findAcknowledged(commit.start), commit.minVersion) || applied[version] != nil:
			v.reportViolation("commit-order", &commit.call, detail)
		}
		if version != 0 {
			applied[version] = commit
		}
	}
	return applied
}

func (v *verifier) checkVersionsAreGapFree(applied map[uint64]*commitRecord, finalVersion uint64) {
	versions := slices.AppendSeq(slices.Clone(v.otherVersions), maps.Keys(applied))
	slices.Sort(versions)
	usedCount, firstVersion := len(versions), kv.InferFirstVersion(versions[0])
	if firstVersion != v.emptyVersion {
		v.violations = append(v.violations, fmt.Sprintf("version-gap: the empty store had version %d, and the first commit has %d", v.emptyVersion, versions[0]))
	}
	distinctCount := len(slices.Compact(versions))
	if unseenCount := int(finalVersion-firstVersion) - usedCount; distinctCount != usedCount || unseenCount < 0 || unseenCount > v.maxUnseenVersions {
		v.violations = append(v.violations, fmt.Sprintf("version-gap: %d versions, %d of them distinct, and at most %d unseen ones end at version %d",
			usedCount, distinctCount, v.maxUnseenVersions, finalVersion))
	}
}

func (v *verifier) replayCommit(version uint64, commit *commitRecord) {
	if commit.conditionKey != "" && v.getState(commit.conditionKey, version-1).modifiedVersion != commit.conditionVersion {
		v.reportViolation("ignored-condition", &commit.call, commit.conditionKey)
	}
	var sums []int64
	for _, operation := range commit.writes {
		value := generateValue(commit.id, operation.size)
		switch operation.kind {
		case deleteKind, deletePrefixKind:
			for key := range v.values {
				if key == operation.key || operation.kind == deletePrefixKind && strings.HasPrefix(key, operation.key) {
					delete(v.values, key)
					v.changes[key] = append(v.changes[key], keyChange{version: version})
				}
			}
			continue
		case appendKind:
			value = append(v.values[operation.key], value...)
		case addKind:
			previous, _ := strconv.ParseInt(cmp.Or(string(v.values[operation.key]), "0"), 10, 64) // only additions write this key
			sums, value = append(sums, previous+1), strconv.AppendInt(nil, previous+1, 10)
		case putKind:
		}
		v.values[operation.key] = value
		v.changes[operation.key] = append(v.changes[operation.key], keyChange{version, describeValue(version, value)})
	}
	if slices.ContainsFunc(commit.writes, func(operation write) bool { return strings.HasPrefix(operation.key, quotaPrefix) }) {
		v.checkQuota(commit)
	}
	if commit.err == nil && !slices.Equal(sums, commit.sums) {
		v.reportViolation("sum", &commit.call, fmt.Sprintf("sums are %v, expected %v", commit.sums, sums))
	}
}

func (v *verifier) checkQuota(commit *commitRecord) {
	usedBytes := 0
	for key, value := range v.values {
		if strings.HasPrefix(key, quotaPrefix) {
			usedBytes += len(key) + len(value)
		}
	}
	if usedBytes > quotaBytes {
		v.reportViolation("quota", &commit.call, fmt.Sprintf("%d bytes are used, expected at most %d", usedBytes, quotaBytes))
	}
}

func (v *verifier) getState(key string, version uint64) keyState {
	changes := v.changes[key]
	count := sort.Search(len(changes), func(i int) bool { return changes[i].version > version })
	if count == 0 {
		return keyState{}
	}
	return changes[count-1].state
}

func (v *verifier) checkRead(read *readRecord) {
	// Only an exact version, or a listing that has yielded entries, may expire.
	if read.isExact || read.prefix != "" && len(read.keys) > 0 {
		v.checkOutcome(&read.call, client.ErrSnapshotExpired)
	} else {
		v.checkOutcome(&read.call)
	}
	if read.err != nil {
		return
	}
	if read.isVersionUnknown {
		v.checkEmptyListing(read)
		return
	}
	if read.version < read.minVersion || read.isExact && read.version != read.minVersion {
		v.reportViolation("token", &read.call, "the snapshot does not satisfy the token")
	}
	if required := v.findAcknowledged(read.coveredTime); read.version < required {
		v.reportViolation("real-time", &read.call, fmt.Sprintf("version %d was acknowledged before %s", required, read.coveredTime))
	}
	if read.isVersionUpperBound {
		v.checkCoveredRead(read)
		return
	}
	keys := slices.Collect(maps.Keys(read.keys))
	for key := range v.changes {
		if read.prefix != "" && strings.HasPrefix(key, read.prefix) {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		if expected := v.getState(key, read.version); read.keys[key] != expected {
			v.reportViolation("snapshot", &read.call, fmt.Sprintf("key %q is %+v, expected %+v", key, read.keys[key], expected))
			return
		}
	}
}

// checkCoveredRead requires that the value is that of some snapshot from read.minVersion to read.version.
func (v *verifier) checkCoveredRead(read *readRecord) {
	for key, actual := range read.keys {
		hasValue := func(state keyState) bool { return state.size == actual.size && state.checksum == actual.checksum }
		if !hasValue(v.getState(key, read.minVersion)) && !slices.ContainsFunc(v.changes[key], func(change keyChange) bool {
			return change.version > read.minVersion && change.version <= read.version && hasValue(change.state)
		}) {
			v.reportViolation("covered-read", &read.call, fmt.Sprintf("key %q is %+v in no snapshot from minVersion to version", key, actual))
		}
	}
}

// checkEmptyListing requires that read.prefix is empty in some snapshot that is fresh enough.
func (v *verifier) checkEmptyListing(read *readRecord) {
	minVersion := max(read.minVersion, v.findAcknowledged(read.coveredTime))
	var keys []string
	candidates := []uint64{minVersion}
	for key, changes := range v.changes {
		if !strings.HasPrefix(key, read.prefix) {
			continue
		}
		keys = append(keys, key)
		for _, change := range changes {
			if change.version > minVersion && change.state == (keyState{}) {
				candidates = append(candidates, change.version)
			}
		}
	}
	for _, version := range candidates {
		if !slices.ContainsFunc(keys, func(key string) bool { return v.getState(key, version) != keyState{} }) {
			return
		}
	}
	v.reportViolation("empty-listing", &read.call, fmt.Sprintf("prefix %q has keys in every snapshot from version %d on", read.prefix, minVersion))
}
