package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
)

type inspectionJSON struct {
	Token        client.Token       `json:"token"`
	BarrierCount uint32             `json:"barrier_count"`
	Barriers     []openBarrierJSON  `json:"barriers"`
	LeaseCount   uint32             `json:"lease_count"`
	Leases       []leaseSummaryJSON `json:"leases"`
	// AwaitedKeysError, unless empty, says why AwaitedKeys may lack some.
	WaiterCount      uint64           `json:"waiter_count"`
	AwaitedKeys      []awaitedKeyJSON `json:"awaited_keys"`
	AwaitedKeysError string           `json:"awaited_keys_error,omitempty"`
}

type awaitedKeyJSON struct {
	Key         string `json:"key,omitempty"`
	KeyBase64   []byte `json:"key_base64,omitempty"`
	WaiterCount uint64 `json:"waiter_count"`
	BrokerCount int    `json:"broker_count"`
	Broker      string `json:"broker"`
}

// jobInspection is what the inspect command prints. A failure to list the awaited keys does not hide the rest.
type jobInspection struct {
	client.Inspection
	awaited      client.AwaitedKeys
	awaitedError string
}

func inspectJob(ctx context.Context, connection *client.Client, prefix string) (result jobInspection, err error) {
	const listingTimeout = 3 * time.Second
	if result.Inspection, err = connection.InspectPrefix(ctx, prefix); err != nil {
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	if result.awaited, err = connection.ListAwaitedKeys(ctx, prefix); err != nil {
		result.awaitedError = err.Error()
	} else if !result.awaited.IsComplete {
		result.awaitedError = "a member or broker did not answer"
	}
	return result, nil
}

type openBarrierJSON struct {
	Name         string   `json:"name,omitempty"`
	NameBase64   []byte   `json:"name_base64,omitempty"`
	Size         uint32   `json:"size"`
	MissingCount uint32   `json:"missing_count"`
	MissingRanks []uint32 `json:"missing_ranks"`
}

type leaseSummaryJSON struct {
	Lease                  client.Token `json:"lease"`
	User                   uint32       `json:"user"`
	TTLMilliseconds        int64        `json:"ttl_ms"`
	RenewalAgeMilliseconds int64        `json:"renewal_age_ms"`
	KeyCount               uint32       `json:"key_count"`
	FirstKey               string       `json:"first_key,omitempty"`
	FirstKeyBase64         []byte       `json:"first_key_base64,omitempty"`
}

func newJobInspectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect [PREFIX]",
		Short: "List a job's open barriers, awaited keys and leases, through a broker's socket",
		Long: `List the barriers under PREFIX at which ranks wait, with the missing ranks, the absent keys
for which clients wait, and the leases that have keys under it.
PREFIX defaults to $` + jobPrefixVariable + `, or else to the user's
only read-write grant. With full access and neither, it is the whole store.`,
		Example: "  rootcast job inspect job/42/0/",
		Args:    requireArguments(0, 1),
	}
	flags := addClientFlags(command, defaultTimeout)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		inspection, err := queryInSession(flags, func(ctx context.Context, current *invocation) (jobInspection, error) {
			if len(arguments) == 1 {
				return inspectJob(ctx, current.client, arguments[0])
			}
			prefix, err := findJobPrefix(ctx, current.client)
			if err != nil {
				return jobInspection{}, err
			}
			return inspectJob(ctx, current.client, prefix)
		})
		if err != nil {
			return err
		} else if flags.isJSON {
			return printJSONLine(command.OutOrStdout(), convertInspection(inspection))
		}
		return printInspection(command.OutOrStdout(), inspection)
	}
	return command
}

func convertInspection(inspection jobInspection) inspectionJSON {
	result := inspectionJSON{
		inspection.Token, inspection.BarrierCount, []openBarrierJSON{}, inspection.LeaseCount, []leaseSummaryJSON{},
		inspection.awaited.WaiterCount, []awaitedKeyJSON{}, inspection.awaitedError,
	}
	for _, awaited := range inspection.awaited.Keys {
		key, keyBytes := splitByEncoding(awaited.Key)
		result.AwaitedKeys = append(result.AwaitedKeys, awaitedKeyJSON{key, keyBytes, awaited.WaiterCount, awaited.BrokerCount, awaited.Broker})
	}
	for _, barrier := range inspection.Barriers {
		name, nameBytes := splitByEncoding(barrier.Name)
		result.Barriers = append(result.Barriers, openBarrierJSON{name, nameBytes, barrier.Size, barrier.MissingCount, barrier.MissingRanks})
	}
	for _, lease := range inspection.Leases {
		key, keyBytes := splitByEncoding(lease.FirstKey)
		result.Leases = append(result.Leases, leaseSummaryJSON{
			getLeaseToken(inspection, lease), lease.User, lease.TTL.Milliseconds(), lease.RenewalAge.Milliseconds(), lease.KeyCount, key, keyBytes,
		})
	}
	return result
}

// splitByEncoding returns name as text if it is UTF-8, and otherwise as bytes.
func splitByEncoding(name string) (text string, data []byte) {
	if utf8.ValidString(name) {
		return name, nil
	}
	return "", []byte(name)
}

// getLeaseToken returns the argument of "lease revoke".
func getLeaseToken(inspection jobInspection, lease client.LeaseSummary) client.Token {
	return client.Token{Store: inspection.Token.Store, Version: uint64(lease.ID)}
}

func printInspection(output io.Writer, inspection jobInspection) error {
	text := appendHeading(nil, "Open barriers", inspection.BarrierCount, len(inspection.Barriers), "BARRIER\tWAITING\tMISSING RANKS")
	for _, barrier := range inspection.Barriers {
		text = fmt.Appendf(text, "%s\t%d of %d\t%s\n", quoteIfNeeded(barrier.Name), barrier.Size-barrier.MissingCount, barrier.Size, formatMissingRanks(barrier))
	}
	text = appendAwaitedKeys(append(text, '\n'), inspection)
	text = appendHeading(append(text, '\n'), "Leases", inspection.LeaseCount, len(inspection.Leases), "LEASE\tUSER\tTTL\tRENEWAL AGE\tKEYS\tFIRST KEY")
	for _, lease := range inspection.Leases {
		text = fmt.Appendf(text, "%s\t%d\t%s\t%s\t%d\t%s\n",
			getLeaseToken(inspection, lease), lease.User, lease.TTL, lease.RenewalAge.Round(time.Second), lease.KeyCount, quoteIfNeeded(lease.FirstKey))
	}
	return printColumns(output, string(text))
}

func appendAwaitedKeys(text []byte, inspection jobInspection) []byte {
	var rows []byte
	unlistedCount := inspection.awaited.WaiterCount
	for _, awaited := range inspection.awaited.Keys {
		rows = fmt.Appendf(rows, "%s\t%d\t%s\n", quoteIfNeeded(awaited.Key), awaited.WaiterCount, formatBusiestBroker(awaited.Broker, awaited.BrokerCount))
		unlistedCount -= awaited.WaiterCount
	}
	text = fmt.Appendf(text, "Awaited keys: %d", len(inspection.awaited.Keys))
	if unlistedCount > 0 {
		text = fmt.Appendf(text, ", and %d further waiters", unlistedCount)
	}
	if inspection.awaitedError != "" {
		text = fmt.Appendf(text, " (incomplete: %s)", quoteIfNeeded(inspection.awaitedError))
	}
	if len(rows) > 0 {
		text = append(text, "\nKEY\tWAITERS\tBROKERS"...)
	}
	return append(append(text, '\n'), rows...)
}

func appendHeading(text []byte, title string, totalCount uint32, listedCount int, columns string) []byte {
	text = fmt.Appendf(text, "%s: %d", title, totalCount)
	if listedCount < int(totalCount) {
		text = fmt.Appendf(text, ", of which the first %d are listed", listedCount)
	}
	if listedCount > 0 {
		text = append(append(text, '\n'), columns...)
	}
	return append(text, '\n')
}

// formatMissingRanks returns a list such as "3,8-15".
func formatMissingRanks(barrier client.OpenBarrier) string {
	var intervals []string
	for ranks := barrier.MissingRanks; len(ranks) > 0; {
		count := 1
		for count < len(ranks) && ranks[count] == ranks[count-1]+1 {
			count++
		}
		interval := strconv.Itoa(int(ranks[0]))
		if count > 1 {
			interval += fmt.Sprint("-", ranks[count-1])
		}
		intervals, ranks = append(intervals, interval), ranks[count:]
	}
	text := strings.Join(intervals, ",")
	if unlistedCount := int(barrier.MissingCount) - len(barrier.MissingRanks); unlistedCount > 0 {
		text += fmt.Sprintf(" and %d more", unlistedCount)
	}
	return text
}
