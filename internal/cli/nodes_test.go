package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/ops/operator"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/daemon"
	"bilvane.example/evpn/internal/lab/control"
)

func runCommandLine(line string) (exitCode int, output string) {
	var buffer bytes.Buffer
	exitCode = Run(strings.Fields(line), &buffer, &buffer)
	return exitCode, buffer.String()
}

func waitForOutput(t *testing.T, line string, expectedCode int, pattern string) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		exitCode, output := runCommandLine(line)
		if exitCode == expectedCode && regexp.MustCompile(pattern).MatchString(output) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("evpn %s: exit code %d, expected %d and %q in:\n%s", line, exitCode, expectedCode, pattern, output)
		}
	}
}

// writeDocumentedConfigs writes the example files of the documentation to the working directory,
// on a random loopback address so that concurrent tests do not compete for the ports.
func writeDocumentedConfigs(t *testing.T) {
	t.Helper()
	page, err := os.ReadFile("../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(t.TempDir())
	address := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
	for _, block := range regexp.MustCompile("(?s)```yaml\n# (\\S+)\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		if err := os.WriteFile(block[1], []byte(strings.ReplaceAll(block[2], "127.0.0.1", address)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func startNode[Settings any](
	t *testing.T, path string, load func(string) (Settings, error), run func(context.Context, Settings, *slog.Logger) error,
) (stop func()) {
	t.Helper()
	settings, err := load(path)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		if err := run(ctx, settings, slog.New(slog.NewTextHandler(t.Output(), nil))); err != nil {
			t.Errorf("%s: %v", path, err)
		}
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestDocumentedFabricLearnsAndKeepsAddresses(t *testing.T) {
	writeDocumentedConfigs(t)
	stopReflector := startNode(t, "reflector.yaml", config.LoadReflector, daemon.Runner{}.RunReflector)
	stopSwitch := startNode(t, "switch.yaml", config.LoadSwitch, daemon.Runner{}.RunSwitch)
	startNode(t, "rack.yaml", config.LoadRackHost, daemon.Runner{}.RunRackHost)

	waitForOutput(t, "show mac 02:00:00:00:00:0a --vni 100 --admin reflector.sock", result.ExitSuccess, `192\.168\.0\.10`)
	waitForOutput(t, "show mac 0200.0000.000B --vni 100 --admin switch.sock", result.ExitSuccess, `192\.168\.0\.11`)
	waitForOutput(t, "show mac 02:00:00:00:00:0a --vni 101 --admin switch.sock", result.ExitNegative, "no node has")
	waitForOutput(t, "show status --admin switch.sock", result.ExitSuccess, `\nsettled: true\naddresses: 2\n`)
	waitForOutput(t, "show peers --admin switch.sock", result.ExitSuccess, `10\.255\.0\.1`)
	waitForOutput(t, "show es --rack 2 --admin switch.sock", result.ExitSuccess, `^RACK.*\n2 .*\n$`)
	waitForOutput(t, "show es --rack 3 --admin reflector.sock", result.ExitNegative, "no Ethernet segment")

	_, output := runCommandLine("show status --json --admin reflector.sock")
	var answers []operator.Answer[api.Status]
	if err := json.Unmarshal([]byte(output), &answers); err != nil || len(answers) != 1 || answers[0].Result.AddressCount != 2 {
		t.Errorf("show status --json printed %s (%v)", output, err)
	}

	client := control.NodeClient{Client: client.NewUnix("switch.sock")}
	if err := client.WriteCheckpoint(t.Context()); err == nil {
		t.Error("a node outside a lab served a lab operation")
	}
	waitForOutput(t, "drain 10.0.0.1 --admin switch.sock", result.ExitNegative, "last active link")
	waitForOutput(t, "drain switch.sock --force --admin switch.sock,reflector.sock", result.ExitSuccess, "is drained")
	waitForOutput(t, "show links --admin rack.sock", result.ExitSuccess, "standby")

	stopSwitch()
	stopReflector()
	startNode(t, "reflector.yaml", config.LoadReflector, daemon.Runner{}.RunReflector)
	waitForOutput(t, "show mac 02:00:00:00:00:0b --vni 101 --admin reflector.sock", result.ExitCouldNotRun, "not ready")
	startSwitchWithoutLinks(t)
	waitForOutput(t, "show mac 02:00:00:00:00:0a --vni 100 --admin reflector.sock", result.ExitSuccess, `192\.168\.0\.10`)
}

// startSwitchWithoutLinks ends the recovery of a reflector, and adds no address to those of its store.
func startSwitchWithoutLinks(t *testing.T) {
	t.Helper()
	startNode(t, "switch.yaml", func(path string) (config.Switch, error) {
		settings, err := config.LoadSwitch(path)
		settings.Links = nil
		return settings, err
	}, daemon.Runner{}.RunSwitch)
}

func TestInvalidCommandLineNamesItsCause(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv(control.CurrentLabVariable, filepath.Join(t.TempDir(), "current"))
	const reflector = "reflector --asn 1 --data-dir data "
	for line, expected := range map[string]string{
		"switch":                            `"config" not set`,
		"rack --config missing.yaml":        "missing.yaml: no such file",
		"reflector":                         "expected --config, or",
		reflector + "--config f.yaml":       "[asn config] were all set",
		reflector + "--router-id 127.0.0.1": "--router-id: 127.0.0.1 is not a valid router ID",
		reflector + "--router-id 10.0.0.1":  "--allow: required",
		reflector + "--allow 10.0.0.1":      "--allow: invalid prefix",
		"drain switch-0 --rack 0":           "expected a rack ID from 1",
		"locate":                            "usage: evpn locate ADDRESS",
		"show ports":                        `unknown command "ports"`,
		"web --listen 192.0.2.1:8179":       "or add --insecure",
		"cert --switch 10.0.0":              "--switch:",
		reflector + "--router-id 10.0.0.1 --allow 192.0.2.0/24 --listen 192.0.2.1:1790": "(--md5-key-file), or",
		"show status":                       "no lab is running",
		"show status --admin missing.sock":  "missing.sock",
		"show mac 02:00":                    "invalid MAC address",
		"show mac 020000000001 --timeout 0": "--timeout must be positive",
	} {
		if exitCode, output := runCommandLine(line); exitCode != result.ExitCouldNotRun || !strings.Contains(output, expected) {
			t.Errorf("evpn %s: exit code %d and %q, expected %d and %q", line, exitCode, output, result.ExitCouldNotRun, expected)
		}
	}
}
