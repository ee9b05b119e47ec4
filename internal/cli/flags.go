package cli

import (
	"errors"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bilvane.example/evpn/internal/config"
)

// integerFlag reads an integer as a YAML file does. pflag would take 0100 as octal.
type integerFlag struct{ pflag.Value }

func (flag integerFlag) Set(text string) error {
	digits, base := config.NormalizeInteger(text)
	if base == 16 {
		return flag.Value.Set("0x" + digits)
	}
	if number, err := strconv.ParseUint(digits, base, 64); err == nil {
		return flag.Value.Set(strconv.FormatUint(number, 10))
	}
	number, err := strconv.ParseInt(digits, base, 64)
	if err != nil {
		return errNotInteger
	}
	return flag.Value.Set(strconv.FormatInt(number, 10))
}

var errNotInteger = errors.New("expected an integer, such as 100 or 0x64")

// wrapIntegerFlags applies integerFlag to every flag of an integer type of command and its descendants.
func wrapIntegerFlags(command *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if kind := strings.TrimRight(flag.Value.Type(), "0123456789"); kind == "int" || kind == "uint" {
				flag.Value = integerFlag{flag.Value}
			}
		})
	}
	for _, child := range command.Commands() {
		wrapIntegerFlags(child)
	}
}
