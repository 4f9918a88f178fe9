package pmi

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// The advertised limits include the terminator of a C string.
const (
	maxNameBytes  = 64
	maxKeyBytes   = 64
	maxValueBytes = 1024
	maxLineBytes  = 4096
)

// rankConnection serves the PMI-1 wire protocol of Flux RFC 13 to one rank, in lock-step.
type rankConnection struct {
	*launcher
	rank int
	// isActive is set from init until finalize, and before their replies are sent.
	isActive atomic.Bool
	// programCount counts the init requests: a rank's script can run several MPICH 5 programs in turn.
	programCount atomic.Int64
	// isAfterEmptyBarrier is exchange.isLatestBarrierEmpty of the current program's latest barrier.
	isAfterEmptyBarrier atomic.Bool
	// defersFinalize is set once the current program has read a key that only those releases of MPICH read that send finalize from an atexit handler.
	defersFinalize atomic.Bool
	// hasOpenBarrier is set during a barrier. After one of MPI_Init that spanned the node's SIGTERM, it stays set until the next request.
	hasOpenBarrier atomic.Bool
	// previousEnd is nil unless the rank's latest ended program was of MPICH 5. Only serve accesses it.
	previousEnd *programEnd
}

// parseRequest returns the fields of a line. "value" extends to the end of the line.
func parseRequest(line string) map[string]string {
	line, value, hasValue := strings.Cut(line, " value=")
	fields := map[string]string{}
	for field := range strings.FieldsSeq(line) {
		name, text, _ := strings.Cut(field, "=")
		fields[name] = text
	}
	if hasValue {
		fields["value"] = value
	}
	return fields
}

func (c *rankConnection) handleRequest(line string) (response string, err error) {
	request := parseRequest(line)
	c.hasOpenBarrier.Store(false)
	switch command := request["cmd"]; {
	case command == "init" && request["pmi_version"] != "1":
		return "cmd=response_to_init rc=-1 pmi_version=1 pmi_subversion=1", nil
	case command == "init":
		// After a preemption any exit is expected.
		if err := c.checkPreviousProgram(); err != nil && !c.isPreempted.Load() {
			return "", err
		}
		c.defersFinalize.Store(false)
		c.isActive.Store(true)
		c.isAfterEmptyBarrier.Store(false)
		if !c.processes.HasSentSIGTERM() {
			c.refusal.countEarlyProgram(c.rank - c.firstRank)
		}
		if c.programCount.Add(1) == 1 {
			c.exchange.initializedCount.Add(1)
		}
		return "cmd=response_to_init rc=0 pmi_version=1 pmi_subversion=1", nil
	case command == "abort":
		return "", c.describeAbort(c.rank, request["exitcode"])
	case !c.isActive.Load():
		return "", fmt.Errorf("rank %d sent the PMI request %.128q before init or after finalize", c.rank, line)
	}
	switch command := request["cmd"]; command {
	case "get_maxes":
		return fmt.Sprintf("cmd=maxes rc=0 kvsname_max=%d keylen_max=%d vallen_max=%d", maxNameBytes, maxKeyBytes, maxValueBytes), nil
	case "get_universe_size":
		return fmt.Sprintf("cmd=universe_size rc=0 size=%d", c.Layout.size), nil
	case "get_appnum":
		return "cmd=appnum rc=0 appnum=0", nil
	case "get_my_kvsname":
		return "cmd=my_kvsname rc=0 kvsname=" + c.formatKeySpaceName(), nil
	case "put":
		return "cmd=put_result " + c.handlePut(request), nil
	case "get":
		result, err := c.handleGet(request)
		return "cmd=get_result " + result, err
	case "barrier_in":
		return "cmd=barrier_out rc=0", c.handleBarrier()
	case "finalize":
		c.isActive.Store(false)
		c.refusal.removeLateProcess(c.rank)
		return "cmd=finalize_ack rc=0", nil
	case "publish_name", "unpublish_name", "lookup_name":
		return "cmd=" + strings.TrimSuffix(command, "_name") + "_result rc=-1 msg=not_supported", nil
	default:
		return "", fmt.Errorf("rank %d sent the unsupported PMI request %.128q", c.rank, line)
	}
}

func (c *rankConnection) handleBarrier() error {
	isEarly := !c.processes.HasSentSIGTERM()
	c.hasOpenBarrier.Store(true)
	err := c.enterBarrier(rankEvent{rank: c.rank, rankCount: 1})
	isEmpty := c.exchange.isLatestBarrierEmpty.Load()
	c.isAfterEmptyBarrier.Store(isEmpty)
	c.hasOpenBarrier.Store(isEarly && c.processes.HasSentSIGTERM() && !isEmpty)
	return err
}

func (l *launcher) describeAbort(rank int, exitCode string) error {
	status, _ := strconv.Atoi(exitCode)
	return &JobError{Status: max(status&0xff, 1), NodeIndex: l.NodeIndex, Reason: fmt.Sprintf("rank %d aborted with exit code %.32q", rank, exitCode)}
}

// formatNamespace returns the job's PMIx namespace. Open MPI's files are in the helper's private directory.
func (l *launcher) formatNamespace() string { return formatHashedName(l.Prefix) }

// formatKeySpaceName returns a name that fits maxNameBytes. MPICH 5 names files in /dev/shm after it,
// so no other job may have it, whatever its store, and no other user may predict it.
func (l *launcher) formatKeySpaceName() string { return formatHashedName(l.Prefix + l.nonce) }

func formatHashedName(text string) string {
	return fmt.Sprintf("rootcast_%016x", xxh3.HashString(text))
}

// checkKey returns the fields of a refusal, or "" if the request names a valid key.
func (c *rankConnection) checkKey(request map[string]string) string {
	if request["kvsname"] != c.formatKeySpaceName() {
		return "rc=-1 msg=unknown_kvsname"
	}
	if key := request["key"]; key == "" || len(key) >= maxKeyBytes {
		return "rc=-1 msg=invalid_key_length"
	}
	return ""
}

func isValidValue(value string) bool {
	return len(value) < maxValueBytes && !strings.ContainsAny(value, "\n\x00")
}

func (c *rankConnection) handlePut(request map[string]string) string {
	value, hasValue := request["value"]
	switch refusal := c.checkKey(request); {
	case refusal != "":
		return refusal
	case !hasValue || !isValidValue(value):
		return "rc=-1 msg=invalid_value"
	case c.putValue(request["key"], value) != nil:
		return "rc=-1 msg=too_many_puts"
	}
	return "rc=0"
}

// handleGet fails the job if the store does not answer: the rank would take a refusal for an absent key.
func (c *rankConnection) handleGet(request map[string]string) (string, error) {
	if refusal := c.checkKey(request); refusal != "" {
		return refusal, nil
	}
	if key := request["key"]; key == "PMI_hwloc_xmlfile" || key == "PMI_mpi_memory_alloc_kinds" {
		c.defersFinalize.Store(true)
		c.refusePrograms(c.recordMPICHStart(c.programCount.Load()))
	}
	switch value, isFound, err := c.getValue(request["key"]); {
	case err != nil:
		return "", err
	case !isFound:
		return "rc=-1 msg=key_not_found", nil
	case !isValidValue(value):
		return "rc=-1 msg=invalid_value", nil
	default:
		return "rc=0 value=" + value, nil
	}
}
