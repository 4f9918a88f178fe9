package main

import (
	"fmt"
	"go/constant"
	"go/types"
	"math"
	"slices"
	"strings"
)

// scalarGroups lists the constants that the C client uses, apart from enumerations. Their macros have the same names.
var scalarGroups = []struct{ packagePath, names string }{
	{kvPackage, `MaxKeyBytes MaxInlineBytes MaxValueBytes MaxCommitBytes MaxCommitOperations MaxReadKeys MaxBarrierSize MaxTTL
		MaxOccasionalCommits occasionalInterval ReportsSizeFlag gatherSuffix recallSuffix gatherKeySuffixBytes nameSizeBits wordBytes
		LockMarker LockValueBytes`},
	{wirePackage, `ProtocolVersion OldestClientRevision Revision LengthBytes MaxBoundBytes ValuePageBytes ManifestOffset lifetimeFlag
		MaxPartBytes partFlag MaxFenceTimeout ticketBits RevisionCapacity RevisionIntegrity GatherReceiptID`},
	{valueHashPackage, "ChunkBytes ManifestHeaderBytes"},
	{eventPackage, "MaxFrameBytes"},
	{retryPackage, `minBackoff maxBackoff FirstAttemptTimeout maxAttemptTimeout MaxReplyMargin MaxIndexAge
		LockRemovalInterval MinLockDrainTimeout MaxLockDrainTimeout`},
	{corePackage, `maxLogIndexTime commitTimePerByte maxRefusalMargin maxRefusalReserve maxOperationOverheadBytes
		maxUnresolvedRounds maxArrivalTimeout maxTicket maxPrintedRanks transferPinDelay`},
	{clientPackage, "handshakeTimeout watchdogInterval maxSilentTicks replyMarginTicks maxQueryMargin watchPollTimeout renewalsPerTTL"},
}

// enumeration is the constants of a Go type whose names start with prefix.
type enumeration struct{ packagePath, typeName, prefix string }

// privateEnumerations become C enumerations with the same names.
var privateEnumerations = []struct {
	enumeration
	cTypeName string
}{
	{enumeration{wirePackage, "Type", "Type"}, "message_type"},
	{enumeration{wirePackage, "Mode", "Mode"}, "freshness_mode"},
	{enumeration{wirePackage, "ResumptionKind", "Resume"}, "resumption_kind"},
	{enumeration{wirePackage, "BarrierOutcome", "Barrier"}, "barrier_outcome"},
	{enumeration{wirePackage, "GatherOutcome", "Gather"}, "gather_outcome"},
}

// publicEnumerations are documented in rootcast.h, where ROOTCAST_ replaces the prefix. constants.h asserts their values.
var publicEnumerations = []enumeration{
	{kvPackage, "Code", "Code"},
	{kvPackage, "ConditionKind", "Condition"},
	{kvPackage, "OperationKind", "Operation"},
}

// privateOperations are the members of publicEnumerations that rootcast.h omits.
var privateOperations = []string{"OperationGrantLease", "OperationRevokeLease", "OperationPutGathered"}

// findPublicScalars returns the other constants that are in rootcast.h, with the prefix ROOTCAST_.
func findPublicScalars(source *goSource) []*types.Const {
	return append(source.findConstants(kvPackage, "AllKeys"), source.findConstants(wirePackage, "MaxMissingRanks")...)
}

func formatCValue(c *types.Const) string {
	switch {
	case c.Val().Kind() == constant.String:
		return c.Val().ExactString()
	case getUint(c) > math.MaxInt64:
		return fmt.Sprintf("UINT64_C(%d)", getUint(c))
	case c.Type().String() == "time.Duration" || getUint(c) > math.MaxInt32:
		return fmt.Sprintf("INT64_C(%d)", getUint(c))
	}
	return fmt.Sprint(getUint(c))
}

func generateHeader(source *goSource) []byte {
	text := fmt.Appendf(nil, "// %s\n// The Go constants of the same names explain these. Durations are nanoseconds.\n", generatedNotice)
	text = append(text, "#ifndef ROOTCAST_CONSTANTS_H\n#define ROOTCAST_CONSTANTS_H\n\n#include \"rootcast.h\"\n"...)
	for _, group := range scalarGroups {
		text = fmt.Appendf(text, "\n// %s\n", group.packagePath)
		for _, c := range source.findConstants(group.packagePath, group.names) {
			text = fmt.Appendf(text, "#define %s %s\n", formatMacroName(c.Name()), formatCValue(c))
		}
	}
	for _, private := range privateEnumerations {
		text = fmt.Appendf(text, "\n// %s.%s\ntypedef enum {\n", private.packagePath, private.typeName)
		for _, c := range source.listEnumeration(private.packagePath, private.typeName, private.prefix) {
			text = fmt.Appendf(text, "  %s = %d,\n", formatMacroName(c.Name()), getUint(c))
		}
		text = fmt.Appendf(text, "} %s;\n", private.cTypeName)
	}
	appendAssertion := func(name string, c *types.Const) {
		text = fmt.Appendf(text, "_Static_assert(ROOTCAST_%s == %d, \"rootcast.h differs from %s.%s\");\n",
			formatMacroName(name), getUint(c), c.Pkg().Name(), c.Name())
	}
	for _, public := range publicEnumerations {
		text = fmt.Appendf(text, "\n// %s.%s\n", public.packagePath, public.typeName)
		for _, c := range source.listEnumeration(public.packagePath, public.typeName, public.prefix) {
			if slices.Contains(privateOperations, c.Name()) {
				text = fmt.Appendf(text, "#define %s ((rootcast_operation_kind)%d)\n", formatMacroName(c.Name()), getUint(c))
			} else {
				appendAssertion(strings.TrimPrefix(c.Name(), public.prefix), c)
			}
		}
	}
	text = append(text, '\n')
	for _, c := range findPublicScalars(source) {
		appendAssertion(c.Name(), c)
	}
	return append(text, "\n#endif\n"...)
}

func generatePython(source *goSource) []byte {
	text := fmt.Appendf(nil, "# %s\n\"\"\"The Go constants that test_constants.py expects.\"\"\"\n", generatedNotice)
	for _, public := range publicEnumerations {
		text = fmt.Appendf(text, "\n%sS = {\n", formatMacroName(public.typeName))
		for _, c := range source.listEnumeration(public.packagePath, public.typeName, public.prefix) {
			if !slices.Contains(privateOperations, c.Name()) {
				text = fmt.Appendf(text, "    %q: %d,\n", strings.TrimPrefix(c.Name(), public.prefix), getUint(c))
			}
		}
		text = append(text, "}\n"...)
	}
	text = append(text, '\n')
	for _, c := range source.findConstants(kvPackage, "AllKeys MaxKeyBytes MaxReadKeys") {
		text = fmt.Appendf(text, "%s = %d\n", formatMacroName(c.Name()), getUint(c))
	}
	return text
}
