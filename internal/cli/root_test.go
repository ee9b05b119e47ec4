package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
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
			expectValidCommandLine(t, command.CommandPath(), line)
		}
	}
}

// expectValidCommandLine checks the subcommand and the flags of line, up to any shell syntax.
func expectValidCommandLine(t *testing.T, origin, line string) {
	t.Helper()
	if index := strings.IndexAny(line, "#|&'\"$[\\>"); index >= 0 {
		line = line[:index] + " 1"
	}
	target, arguments, err := newRootCommand().Find(strings.Fields(line)[1:])
	if err == nil {
		err = target.ParseFlags(append(arguments, "--json"))
	}
	if err != nil {
		t.Errorf("%s: %q: %v", origin, line, err)
	}
}

func TestDocumentedCommandsAndLinksExist(t *testing.T) {
	paths, _ := filepath.Glob("../../docs/*.md")
	protocolPaths, _ := filepath.Glob("../../docs/protocol/*.md")
	for _, path := range slices.Concat(paths, protocolPaths, []string{"../../README.md"}) {
		page, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		code := slices.Concat(regexp.MustCompile("(?s)```.*?```").FindAll(page, -1)...)
		for _, match := range regexp.MustCompile(`(?m)^ *(?:\./)?(evpn .*)`).FindAllSubmatch(code, -1) {
			expectValidCommandLine(t, path, string(match[1]))
		}
		for _, match := range regexp.MustCompile(`\]\(([\w./-]+)[#)]`).FindAllSubmatch(page, -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(path), string(match[1]))); err != nil {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
}
