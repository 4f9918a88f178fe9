package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
)

// freshnessFlags holds the flags that choose the snapshot of get and list.
type freshnessFlags struct {
	command              *cobra.Command
	isLatest, isEventual bool
	maxStaleness         time.Duration
	exactToken           string
}

// snapshotChoice is an exact version, or else the options of a read.
type snapshotChoice struct {
	exactToken client.Token
	options    []client.ReadOption
	isEventual bool
}

func addFreshnessFlags(command *cobra.Command) *freshnessFlags {
	f := &freshnessFlags{command: command}
	flags := command.Flags()
	flags.BoolVar(&f.isLatest, "latest", false, "see every commit that was acknowledged before the read")
	flags.BoolVar(&f.isEventual, "eventual", false, "read whatever the broker has, which may be stale")
	flags.DurationVar(&f.maxStaleness, "max-staleness", 0, "see every commit that was acknowledged more than this long ago")
	flags.StringVar(&f.exactToken, "at", "", "read exactly the snapshot of this recent `token`")
	return f
}

func (f *freshnessFlags) resolveChoice() (choice snapshotChoice, err error) {
	if f.isLatest {
		choice.options = append(choice.options, client.Latest())
	}
	if f.isEventual {
		choice.isEventual = true
		choice.options = append(choice.options, client.Eventual())
	}
	if f.command.Flags().Changed("max-staleness") {
		if f.maxStaleness < 0 {
			return choice, fmt.Errorf("--max-staleness is %s: expected a duration that is not negative", f.maxStaleness)
		}
		choice.options = append(choice.options, client.MaxStaleness(f.maxStaleness))
	}
	isExact := f.command.Flags().Changed("at")
	if len(choice.options) > 1 || len(choice.options) == 1 && isExact {
		return choice, errors.New("--latest, --eventual, --max-staleness and --at exclude each other")
	}
	if isExact {
		choice.exactToken, err = parseTokenSetting("--at", f.exactToken)
	}
	return choice, err
}
