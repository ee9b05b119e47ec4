package cli

import (
	"os"
	"testing"

	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/daemon"
)

func TestReflectorRewritesDeletedStoreAndKeepsItFromOtherFabrics(t *testing.T) {
	writeDocumentedConfigs(t)
	stopReflector := startNode(t, "reflector.yaml", config.LoadReflector, daemon.Runner{}.RunReflector)
	stopSwitch := startNode(t, "switch.yaml", config.LoadSwitch, daemon.Runner{}.RunSwitch)
	startNode(t, "rack.yaml", config.LoadRackHost, daemon.Runner{}.RunRackHost)
	const showStatus, isSaved = "show status --json --admin reflector.sock", `(?s)"settled": ?true.*"addresses": ?2,.*"unsaved_addresses": ?0,`
	waitForOutput(t, showStatus, result.ExitSuccess, isSaved)

	// A file in place of the directory keeps the reflector from writing its store again.
	if err := os.Rename("reflector-data", "moved"); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile("reflector-data", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	waitForOutput(t, "deploy ready --admin reflector.sock --timeout 100ms", result.ExitNegative, "cannot acknowledge")
	if err := os.Remove("reflector-data"); err != nil {
		t.Fatal(err)
	}
	waitForOutput(t, showStatus, result.ExitSuccess, isSaved+`.*"store_rewrites": ?1`)
	stopSwitch()
	stopReflector()

	settings, err := config.LoadReflector("reflector.yaml")
	if err != nil {
		t.Fatal(err)
	}
	waitForOutput(t, "reflector --asn 65001 --router-id 10.255.0.1 --allow 127.0.0.0/8 --data-dir reflector-data --listen "+settings.Listen.String(),
		result.ExitCouldNotRun, "belongs to another fabric: its asn is 65000, expected 65001")
	startNode(t, "reflector.yaml", config.LoadReflector, daemon.Runner{}.RunReflector)
	startSwitchWithoutLinks(t)
	waitForOutput(t, "show mac 02:00:00:00:00:0a --vni 100 --admin reflector.sock", result.ExitSuccess, `192\.168\.0\.10`)
}
