package test

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTutorialCommandsSucceed(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../docs/tutorial.md")
	if err != nil {
		t.Fatal(err)
	}
	space := newWorkspace(t)
	t.Cleanup(func() { space.runCommand("lab down") })
	commands := regexp.MustCompile(`(?m)^evpn (.*)`).FindAllStringSubmatch(string(page), -1)
	if len(commands) == 0 {
		t.Fatal("the tutorial has no command")
	}
	for _, match := range commands {
		arguments := match[1]
		if strings.HasPrefix(arguments, "lab ") && !strings.HasPrefix(arguments, "lab ping") {
			space.expectCommand(arguments, 0, "")
			continue
		}
		// A reader takes longer between two commands than the fabric needs to converge.
		waitUntil(t, "evpn "+arguments+" succeeds", func() bool {
			_, code := space.runCommand(arguments)
			return code == 0
		})
	}
}
