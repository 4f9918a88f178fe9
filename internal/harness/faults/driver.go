package faults

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/model/kv"
)

// A driver is a process that runs one session of another language's client. Its endpoints are in
// ROOTCAST_ENDPOINT. It prints a response once it has connected, and then one for each request, until its input ends.
// Each is a line of decimal numbers and byte strings, which are "x" and hexadecimal digits:
//
//	request:  KIND TIMEOUT_MS FRESHNESS STORE VERSION STALENESS_MS, and the fields in encodeRequest or readFollower
//	response: CODE MESSAGE ARE_WRITES_APPLIED STORE VERSION FAILED_CONDITION IS_RESET RESULT_COUNT ENTRY_COUNT RESULT... (KEY VALUE VERSION)...
//
// A commit has a result for each add, conditional put, move and copy, and its entries name the keys that it created.
// A lock has its key as its entry, and an allgather has an entry for each rank.
type driver struct {
	process *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

// driverLeaseUnconfirmed is ROOTCAST_LEASE_UNCONFIRMED. Like the other codes of the client alone, it has no kv.Code.
const driverLeaseUnconfirmed = 258

// driverModes is in the order of rootcast_freshness.
var driverModes = []checker.Mode{
	checker.ModeSession, checker.ModeAtLeast, checker.ModeLatest, checker.ModeMaxStaleness, checker.ModeEventual, checker.ModeExact,
}

// startDriver runs command, whose words are separated by spaces.
func startDriver(command string, endpoints []string) (*driver, error) {
	program, arguments, _ := strings.Cut(command, " ")
	d := &driver{process: exec.Command(program, strings.Fields(arguments)...)}
	d.process.Env, d.process.Stderr = append(os.Environ(), "ROOTCAST_ENDPOINT="+strings.Join(endpoints, ",")), os.Stderr
	input, err := d.process.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := d.process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	d.input, d.output = input, bufio.NewReader(output)
	return d, d.process.Start()
}

// stop returns an error unless the driver exits with status 0.
func (d *driver) stop() error {
	_ = d.input.Close()
	return d.process.Wait()
}

// executeRequest returns an error if the driver failed, and not if the call did.
func (d *driver) executeRequest(request checker.Request, timeout time.Duration) (response checker.Response, isReset bool, err error) {
	if _, err := d.input.Write(encodeRequest(request, timeout)); err != nil {
		return response, false, err
	}
	response, isReset, err = d.readResponse(request.Txn.Operations, timeout)
	if request.Kind == checker.KindLock && len(response.Entries) == 1 {
		response.FencingToken, response.Entries = response.Entries[0].ModifiedVersion, nil
	}
	for ; request.IsAllgather() && len(response.Entries) > 0; response.Entries = response.Entries[1:] {
		response.Gathered = append(response.Gathered, response.Entries[0].Value)
	}
	if request.Range.IsCount && len(response.Entries) == 1 {
		// A driver reports a count as the version of a single entry.
		response.KeyCount, response.Entries = int(response.Entries[0].ModifiedVersion), nil
	}
	if request.Kind == checker.KindList {
		for index := range response.Entries {
			entry := &response.Entries[index]
			entry.Found, entry.IsPrefix = true, !entry.Found
		}
	}
	return response, isReset, err
}

// readFollower returns the next entries of the driver's follower. Unless start is nil, it first opens a new one there.
func (d *driver) readFollower(start *checker.Cursor, timeout time.Duration) (response checker.Response, err error) {
	freshness, fields := checker.Freshness{Mode: checker.ModeEventual}, []byte("x 0")
	if start != nil {
		fields = fmt.Appendf(nil, "x%x %d %d x%x", start.Target.Key, encodeBool(start.Target.IsPrefix), len(start.Value), start.LastKey)
		if !start.Snapshot.IsZero() {
			freshness = checker.Freshness{Mode: checker.ModeAtLeast, Token: start.Snapshot}
		}
	}
	if _, err = d.input.Write(formatRequest("follow", timeout, freshness, fields)); err == nil {
		response, _, err = d.readResponse(nil, timeout)
	}
	return response, err
}

func encodeRequest(request checker.Request, timeout time.Duration) []byte {
	kind, freshness, fields := "read", request.Freshness, fmt.Append(nil, len(request.Keys))
	for _, key := range request.Keys {
		fields = fmt.Appendf(fields, " x%x", key)
	}
	switch request.Kind {
	case checker.KindWaitKey, checker.KindObserve:
		kind = string(request.Kind)
	case checker.KindCommit, checker.KindLeaseCommit:
		kind, fields = encodeTxn(request.Txn)
	case checker.KindRenew:
		kind, fields = "renew", fmt.Append(nil, request.Lease)
	case checker.KindList:
		kind, fields = "list", fmt.Appendf(nil, "x%x %d %d", request.Prefix, encodeBool(request.OneLevel), encodeBool(request.KeysOnly))
		span := request.Range
		fields = fmt.Appendf(fields, " x%x x%x %d %d %d", span.Start, span.End, span.Limit, encodeBool(span.IsReverse), encodeBool(span.IsCount))
	case checker.KindBarrier:
		kind, fields = "barrier", fmt.Appendf(nil, "x%x %d %d", request.Barrier.Name, request.Barrier.Rank, request.Barrier.Size)
		if request.IsFence() {
			_, txnFields := encodeTxn(request.Txn)
			kind, fields = "fence", fmt.Appendf(txnFields, " %s", fields)
		} else if request.IsAllgather() {
			kind, fields = "allgather", fmt.Appendf(fields, " x%x", request.Contribution)
		}
	case checker.KindLock, checker.KindUnlock:
		kind, fields = string(request.Kind), fmt.Appendf(nil, "x%x %d", request.Prefix, request.Lease)
	case checker.KindWatch:
		freshness.Token = kv.Token{} // the watch keeps its own position
		kind, fields = "watch", fmt.Appendf(nil, "x%x %d", request.Prefix+strings.Join(request.Keys, ""), encodeBool(request.Keys == nil))
	default:
	}
	return formatRequest(kind, timeout, freshness, fields)
}

func formatRequest(kind string, timeout time.Duration, freshness checker.Freshness, fields []byte) []byte {
	return fmt.Appendf(nil, "%s %d %d %d %d %d %s\n", kind, timeout.Milliseconds(), slices.Index(driverModes, freshness.Mode),
		freshness.Token.Store, freshness.Token.Version, freshness.Staleness.Milliseconds(), fields)
}

func encodeBool(value bool) int { return slices.Index([]bool{false, true}, value) }

func encodeTxn(txn kv.Txn) (kind string, fields []byte) {
	if first := txn.Operations[0]; first.Kind == kv.OperationGrantLease {
		return "grant", fmt.Append(nil, first.TTL.Milliseconds())
	} else if first.Kind == kv.OperationRevokeLease {
		return "revoke", fmt.Append(nil, first.Lease)
	}
	fields = fmt.Append(nil, len(txn.Conditions), len(txn.Operations))
	for _, condition := range txn.Conditions {
		fields = fmt.Appendf(fields, " %d x%x x%x %d", condition.Kind, condition.Key, condition.Value, condition.Version)
	}
	for _, operation := range txn.Operations {
		fields = fmt.Appendf(fields, " %d x%x x%x %d %d", operation.Kind, operation.Key, operation.Value, operation.Delta, operation.Lease)
	}
	return "commit", fields
}

// hexBytes scans a byte string of the driver protocol.
type hexBytes []byte

// Scan implements fmt.Scanner.
func (b *hexBytes) Scan(state fmt.ScanState, _ rune) error {
	word, err := state.Token(true, nil)
	if err == nil {
		*b, err = hex.DecodeString(strings.TrimPrefix(string(word), "x"))
	}
	return err
}

// readResponse kills a driver that is far past timeout. The checker reports a shorter delay.
func (d *driver) readResponse(operations []kv.Operation, timeout time.Duration) (response checker.Response, isReset bool, err error) {
	defer time.AfterFunc(timeout+defaultRecoveryTimeout, func() { _ = d.process.Process.Kill() }).Stop()
	var message hexBytes
	var code, resultCount, entryCount int
	_, err = fmt.Fscan(d.output, &code, &message, &response.AreWritesApplied, &response.Token.Store, &response.Token.Version,
		&response.FailedCondition, &isReset, &resultCount, &entryCount)
	response.Error, response.IsLeaseUnconfirmed = string(message), code == driverLeaseUnconfirmed
	if code <= math.MaxUint8 {
		response.Code = kv.Code(code)
	}
	results := make([]int64, resultCount)
	for index := 0; err == nil && index < len(results); index++ {
		_, err = fmt.Fscan(d.output, &results[index])
	}
	for ; err == nil && entryCount > 0; entryCount-- {
		var key, value hexBytes
		var version uint64
		_, err = fmt.Fscan(d.output, &key, &value, &version)
		response.Entries = append(response.Entries,
			kv.Entry{Key: string(key), Value: value, Found: version != 0, ModifiedVersion: version, Snapshot: response.Token})
	}
	assignResults(&response, operations, results)
	return response, isReset, err
}

// assignResults replaces the entries of a commit's response by its results. The checker reports missing ones.
func assignResults(response *checker.Response, operations []kv.Operation, results []int64) {
	takeKeys := func(count int) {
		var keys []string
		for ; len(keys) < count && len(response.Entries) > 0; response.Entries = response.Entries[1:] {
			keys = append(keys, response.Entries[0].Key)
		}
		response.Created = append(response.Created, keys)
	}
	for _, operation := range operations {
		switch kind := operation.GetResultKind(); {
		case kind == kv.ResultKey && len(response.Entries) > 0:
			takeKeys(1)
		case kind == kv.ResultNone || len(results) == 0:
		case kind == kv.ResultTransfer:
			takeKeys(int(results[0]))
			results = results[1:]
		case kind == kv.ResultIsApplied:
			response.Applied, results = append(response.Applied, results[0] != 0), results[1:]
		default:
			response.Sums, results = append(response.Sums, results[0]), results[1:]
		}
	}
}
