package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/node/config"
)

// requireArguments accepts minimum to maximum positional arguments, and shows the usage line otherwise.
func requireArguments(minimum, maximum int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minimum || len(arguments) > maximum {
			return newUsageError(command, fmt.Sprintf("wrong number of arguments (%d)", len(arguments)))
		}
		return nil
	}
}

func newUsageError(command *cobra.Command, problem string) error {
	return fmt.Errorf("%s; usage: %s", problem, command.UseLine())
}

// requireFlags makes command fail unless each named flag has a non-empty value.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		command.Flag(name).Usage += " (required)"
	}
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		for _, name := range names {
			if flag := command.Flag(name); !flag.Changed || flag.Value.String() == "" {
				return fmt.Errorf("flag --%s is required, and must not be empty", name)
			}
		}
		return nil
	}
}

func parseCountFlag(name, text string) (int, error) {
	count, err := strconv.Atoi(strings.TrimSpace(text))
	if err != nil {
		return 0, fmt.Errorf("%s is %.64q: expected a decimal integer", name, text)
	}
	return count, nil
}

// decimalFlag is an integer flag. Those of pflag read a zero-padded number as octal.
type decimalFlag[Integer int | int64] struct{ target *Integer }

func (f decimalFlag[Integer]) Set(text string) error {
	value, err := parseCountFlag("the value", text)
	*f.target = Integer(value)
	return err
}

func (f decimalFlag[Integer]) String() string { return fmt.Sprint(*f.target) }

func (decimalFlag[Integer]) Type() string { return "int" }

func newDecimalFlag[Integer int | int64](target *Integer, defaultValue Integer) decimalFlag[Integer] {
	*target = defaultValue
	return decimalFlag[Integer]{target}
}

// sizeFlag is a number of bytes with an optional unit. Zero selects the default.
type sizeFlag struct{ target *int }

func (f sizeFlag) Set(text string) error {
	size, err := config.ParseQuota(text)
	if err != nil && text != "0" || size > math.MaxInt {
		return errors.New("expected a size such as 64MiB")
	}
	*f.target = int(size)
	return nil
}

func (f sizeFlag) String() string { return strconv.Itoa(*f.target) }

func (sizeFlag) Type() string { return "size" }

func validateTimeout(timeout time.Duration) error {
	if timeout <= 0 {
		return fmt.Errorf("--timeout is %s: expected a positive duration", timeout)
	}
	return nil
}
