package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestZeroPaddedFlagsAreDecimal(t *testing.T) {
	isChecked := map[string]bool{}
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].Flags().VisitAll(func(flag *pflag.Flag) {
			if commands[0].Hidden || !strings.Contains(flag.Value.Type(), "int") {
				return
			}
			isChecked[commands[0].Name()+" --"+flag.Name] = true
			if err := flag.Value.Set("000010"); err != nil || flag.Value.String() != "10" {
				t.Errorf("%s --%s 000010 gave %s and error %v, expected 10", commands[0].CommandPath(), flag.Name, flag.Value, err)
			}
		})
	}
	for _, name := range []string{"get --offset", "watch --count", "dev --brokers", "init --fanout", "run --checkpoint-bytes"} {
		if !isChecked[name] {
			t.Errorf("%s is not an integer flag", name)
		}
	}
}

func TestCacheBytesTakesASize(t *testing.T) {
	command, _, _ := newRootCommand().Find([]string{"broker"})
	flag := command.Flag("cache-bytes").Value
	for text, expected := range map[string]string{"2MiB": "2097152", "065536": "65536", "0": "0"} {
		if err := flag.Set(text); err != nil || flag.String() != expected {
			t.Errorf("%q gave %s and error %v, expected %s", text, flag, err, expected)
		}
	}
	for _, text := range []string{"", "-1", "1,5MiB", "15EiB", "large"} {
		if flag.Set(text) == nil {
			t.Errorf("%q gave %s, expected an error", text, flag)
		}
	}
}
