package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestEveryCommandHasAnExampleWithValidFlags(t *testing.T) {
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		command := commands[0]
		if !command.Hidden && !strings.Contains(command.Example, command.CommandPath()) {
			t.Errorf("%s has no example", command.CommandPath())
		}
		for line := range strings.Lines(command.Example) {
			if index := strings.IndexAny(line, "#|&'"); index >= 0 {
				line = line[:index] + "argument"
			}
			target, arguments, err := newRootCommand().Find(strings.Fields(line)[1:])
			if err == nil {
				err = target.ParseFlags(append(arguments, "--json"))
			}
			if err != nil {
				t.Errorf("example %q: %v", line, err)
			}
		}
	}
}
