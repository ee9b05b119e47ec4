package peerbench

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/daemon"
)

var smallOptions = Options{ClientCount: 8, RouteCount: 5000, TargetCount: 90, MoveRate: 200, Duration: 300 * time.Millisecond, Timeout: time.Minute, Seed: 1}

// startOwnReflector runs this module's reflector in the test's process, and returns once it listens.
func startOwnReflector(t *testing.T, settings config.Reflector) *Reflector {
	t.Helper()
	address, err := findFreeAddress()
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	settings.Listen = fabric.Endpoint{IP: fabric.ConvertAddr(address.Addr()), Port: address.Port()}
	settings.RouterID, settings.ASN, settings.Allow = 0x0a000001, asn, []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	settings.DataDir, settings.Admin = filepath.Join(directory, "data"), filepath.Join(directory, "admin")
	settings.ApplyDefaults()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		result <- daemon.Runner{}.RunReflector(ctx, settings, slog.New(slog.NewTextHandler(t.Output(), nil)))
	}()
	t.Cleanup(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("RunReflector: %v", err)
		}
	})
	waitUntil(t, "the reflector listens", func() (string, bool) {
		connection, err := net.Dial("tcp4", address.String())
		if err != nil {
			return err.Error(), false
		}
		return "", connection.Close() == nil
	})
	return &Reflector{Name: "evpn", Address: address}
}

func waitUntil(t *testing.T, description string, check func() (detail string, isTrue bool)) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		detail, isTrue := check()
		if isTrue {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s: %s", description, detail)
		}
	}
}

func TestOwnReflectorEndsWithCorrectTables(t *testing.T) {
	result := Run(t.Context(), startOwnReflector(t, config.Reflector{}), smallOptions)
	missingCount := result.Moves.MissingCount + result.StormMoves.MissingCount + result.StormWithdrawal.MissingCount
	if result.Failure != "" || missingCount != 0 || result.LoadTime <= 0 || result.ResyncTime <= 0 {
		t.Fatalf("result is %+v", result)
	}
}

func TestMissingRoutesFailTheRun(t *testing.T) {
	filter := config.Filter{RouterID: firstRouterID, RouteTargets: []bgp.RouteTarget{bgp.RouteTarget(bgp.NewRouteTarget(asn, 2))}}
	options := smallOptions
	options.Timeout = 2 * time.Second
	result := Run(t.Context(), startOwnReflector(t, config.Reflector{Filters: []config.Filter{filter}}), options)
	if !strings.HasPrefix(result.Failure, "load: ") || !strings.Contains(result.Failure, "wrong table") {
		t.Fatalf("a reflector that filters one client's routes gave failure %q", result.Failure)
	}
}

func TestReceiverRejectsAlteredRoutes(t *testing.T) {
	plan := newWorkload(smallOptions)
	route := makeMACRoute(1, 1, plan.getVNI(1))
	originator := bgp.NewAttribute(bgp.AttributeOriginatorID, fabric.IPv4(firstRouterID+1).Addr().AsSlice())
	message := originator.AppendTo(appendAdvertisement(nil, 1, plan.getVNI(1), route[:]))
	bgp.EndUpdate(message)
	const nlriOffset = bgp.ReachOverhead + 4
	for name, offset := range map[string]int{
		"nothing": 0, "next hop": nlriOffset - 2, "label": nlriOffset + offsetLabel, "IP": nlriOffset + offsetIP,
		"route target": len(message) - 16, "originator": len(message) - 1,
	} {
		state := receiver{plan: plan, held: newTable(plan.RouteCount)}
		message[offset] ^= 1
		if err := state.applyUpdate(time.Now(), message[bgp.HeaderLength:]); (err == nil) != (name == "nothing") {
			t.Errorf("altering %s gave error %v", name, err)
		}
		message[offset] ^= 1
	}
}

func TestGoBGPEndsWithCorrectTables(t *testing.T) {
	testtier.SkipIfShort(t)
	requirePrograms(t, "gobgpd")
	reflector, err := StartReflector("gobgp", smallOptions.ClientCount, "")
	if err != nil {
		t.Fatal(err)
	}
	result := Run(t.Context(), reflector, smallOptions)
	if err := reflector.Stop(); err != nil || result.Failure != "" {
		t.Fatalf("the failure is %q and Stop returned %v, expected neither", result.Failure, err)
	}
}
