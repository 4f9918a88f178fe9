package cli

import (
	"testing"

	"github.com/spf13/cobra"
)

func TestZeroPaddedFlagsAreDecimal(t *testing.T) {
	for name, command := range map[string]*cobra.Command{"offset": newGetCommand(), "count": newWatchCommand(), "brokers": newDevCommand()} {
		value := command.Flags().Lookup(name).Value
		if err := value.Set("000010"); err != nil || value.String() != "10" {
			t.Errorf("--%s 000010 gave %s and error %v, expected 10", name, value, err)
		}
	}
}
