package sim

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/chaos"
	"bilvane.example/evpn/internal/lab/check"
	"bilvane.example/evpn/internal/lab/exchange"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

var sharedSeedCount = flag.Uint64("shared-seeds", 10, "the number of seeds of TestSharedCheckEqualsSingleCheck")

// recordHistory returns the checker's input for a random scenario.
func recordHistory(t *testing.T, seed uint64, focus chaos.Focus) check.Input {
	source, err := DrawScenario(seed, chaos.Size{Focus: focus, Duration: 4 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	s := newSimulation(source, nil)
	if err := s.startFabric(); err != nil {
		t.Fatal(err)
	}
	s.runLoad()
	input := check.Input{Oracle: check.NewOracle(s.plan), Run: &s.record}
	for id := range s.members {
		for _, recorder := range s.members[id].recorders {
			input.Logs = append(input.Logs, recorder.GetLog())
		}
	}
	return input
}

// damageHistory returns input with 1 in 20 of its table changes, routes and receipts lost, repeated or pointing to another rack.
func damageHistory(t *testing.T, input check.Input, random *rand.Rand) check.Input {
	kinds := []history.Kind{history.KindAddress, history.KindNextHop, history.KindConfirmation, history.KindAcceptance, history.KindLoad, history.KindReceived}
	input.Logs = slices.Clone(input.Logs)
	for index, log := range input.Logs {
		recorder := history.NewMemoryRecorder(log.Header)
		err := log.Visit(func(original *history.Record) {
			record := *original
			if slices.Contains(kinds, record.Kind) {
				switch random.IntN(60) {
				case 0:
					return
				case 1:
					recorder.Append(&record)
				case 2:
					record.Rack = fabric.RackID(1 + random.IntN(len(input.Oracle.Racks)))
				}
			}
			recorder.Append(&record)
		})
		if err != nil {
			t.Fatal(err)
		}
		input.Logs[index] = recorder.GetLog()
	}
	return input
}

// checkOnHosts gives the logs of each node to a random one of hostCount hosts, and returns the first host's report.
func checkOnHosts(t *testing.T, input check.Input, hostCount int, random *rand.Rand) *report.Report {
	logs, hosts := make([][]history.Log, hostCount), map[fabric.RouterID]int{}
	for _, log := range input.Logs {
		if log.Incarnation == 0 {
			hosts[log.Node] = random.IntN(hostCount)
		}
		logs[hosts[log.Node]] = append(logs[hosts[log.Node]], log)
	}
	listeners, peers := make([]net.Listener, hostCount), make([]exchange.Peer, hostCount)
	for host := range hostCount {
		listener, err := net.Listen("tcp4", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners[host], peers[host] = listener, exchange.Peer{Name: fmt.Sprint(host), Address: netip.MustParseAddrPort(listener.Addr().String())}
	}
	reports, failures := make([]*report.Report, hostCount), make([]error, hostCount)
	var checks, closes sync.WaitGroup
	// No port is released, and so reused by another test, while a host may still connect to it.
	for host := range hostCount {
		checks.Add(1)
		closes.Go(func() {
			own, end := input, exchange.Start(t.Context(), listeners[host], peers, host, time.Minute)
			own.Logs = logs[host]
			reports[host], failures[host] = check.RunShare(&own, end)
			checks.Done()
			if failures[host] == nil {
				checks.Wait()
			}
			end.Close(cmp.Or(failures[host], net.ErrClosed))
		})
	}
	closes.Wait()
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
	return reports[0]
}

func expectEqualReports(t *testing.T, actual, expected *report.Report) {
	t.Helper()
	formatLines := func(source *report.Report) []string {
		data, err := json.MarshalIndent(source, "", " ")
		if err != nil {
			t.Fatal(err)
		}
		return strings.Split(string(data), "\n")
	}
	actualLines, expectedLines := formatLines(actual), formatLines(expected)
	for index := range min(len(actualLines), len(expectedLines)) {
		if actualLines[index] != expectedLines[index] {
			t.Fatalf("line %d of the merged report is %s, expected %s", index+1, actualLines[index], expectedLines[index])
		}
	}
}

func TestSharedCheckEqualsSingleCheck(t *testing.T) {
	t.Parallel()
	focuses := []chaos.Focus{chaos.FocusRecovery, chaos.FocusDense, chaos.FocusRegions, chaos.FocusFills, chaos.FocusOnDemand}
	copyCount := 0
	for seed := range *sharedSeedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		intact := recordHistory(t, seed, focuses[int(seed)%len(focuses)])
		for _, input := range []check.Input{intact, damageHistory(t, intact, random)} {
			expected, err := check.Check(&input)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			t.Logf("seed %d: violations %v", seed, expected.Violations)
			expectEqualReports(t, checkOnHosts(t, input, 2+random.IntN(4), random), expected)
			for _, example := range expected.Examples[report.LostAddresses] {
				copyCount += strings.Count(example.Summary, "has a copy")
			}
		}
	}
	if copyCount == 0 {
		t.Error("no violation depended on the table of another router")
	}
}
