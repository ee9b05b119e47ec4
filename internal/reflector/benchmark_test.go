package reflector

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
	"bilvane.example/evpn/internal/sys/store"
)

const (
	benchmarkRacks, benchmarkSegments = 3000, 9000
	// daemonGCPercent is the setting of `evpn reflector`.
	daemonGCPercent = 50
)

// storedFixture is a reflector with a real store, whose first switch has every rack.
type storedFixture struct {
	*fixture
	store   *store.Store
	results chan error
}

func openStoredFixture(b *testing.B, directory string) *storedFixture {
	b.Helper()
	f := &storedFixture{results: make(chan error, 1)}
	opened, contents, err := store.Open(directory, store.Options{Logger: slog.New(slog.DiscardHandler), OnCommit: func(err error) { f.results <- err }})
	if err != nil {
		b.Fatal(err)
	}
	racks := make([]fabric.RackID, benchmarkRacks)
	for index := range racks {
		racks[index] = fabric.RackID(index + 1)
	}
	settings := config.Reflector{
		Process: config.Process{Listen: self.Address}, Router: config.Router{RouterID: self.RouterID, ASN: peeringtest.ASN},
		Switches: []config.Client{{Peer: firstSwitch, Racks: racks}, {Peer: secondSwitch, Racks: []fabric.RackID{1}}},
	}
	settings.ApplyDefaults()
	harness, environment := peeringtest.NewHarness()
	f.store, f.fixture = opened, &fixture{Harness: harness, reflector: New(settings, environment, opened)}
	f.reflector.BeginRestore(node.StoreMetadata{})
	f.reflector.Restore(contents.Tables, nil)
	f.reflector.FinishRestore(true)
	f.Machine, f.BeforeStep = f.reflector, func() {
		if f.Datagrams = nil; f.reflector.disk.IsCommitting() {
			f.reflector.HandleCommit(f.Now, <-f.results)
		}
	}
	// A Hello that lacks a configured rack would remove its link.
	f.first = f.OpenSession(firstSwitch, wire.RoleSwitch)
	f.send(f.first, &wire.Hello{Racks: racks}, peeringtest.NewIntroduction(), &wire.FeedMode{IsActive: true}, &wire.Signal{Kind: wire.Ready})
	f.second = f.connectSwitch(secondSwitch, 1)
	f.RunFor(2 * time.Second)
	return f
}

// uploadRacks sends one rack after the other, and returns when every address is durable. The sizes of
// the tenant segments follow Zipf's law with the exponent 0.8.
func (f *storedFixture) uploadRacks(addressCount int) {
	random, records := rand.New(rand.NewPCG(1, 1)), make([]fabric.Address, addressCount/benchmarkRacks)
	scale := math.Pow(benchmarkSegments+1, 0.2) - 1
	for rack := range benchmarkRacks {
		for index := range records {
			records[index] = newAddress(fabric.VNI(math.Pow(1+scale*random.Float64(), 5)), rack*len(records)+index, fabric.RackID(rack+1), fabric.Sequence(f.GetFabricTime()))
		}
		f.first.Send(&wire.Addresses{IsBulk: true, Records: records})
		f.RunFor(time.Millisecond)
	}
	f.first.Send(&wire.Barrier{ID: 1})
	for len(f.first.AcknowledgedIDs) == 0 && !f.first.IsClosed {
		f.RunFor(time.Millisecond)
	}
}

// downloadTable returns the number of records that a subscription to every tenant segment delivers.
func (f *storedFixture) downloadTable(expected int) (count int) {
	f.second.Send(newJoin(listVNIs(benchmarkSegments)...))
	for end := f.Now.Add(time.Hour); count < expected && f.Now < end && !f.second.IsClosed; {
		f.RunFor(time.Millisecond)
		count, f.second.Addresses = count+len(f.second.Addresses), f.second.Addresses[:0]
	}
	return count
}

// measurePhase reports the wall time, the CPU time and the peak RSS of run.
func measurePhase(b *testing.B, name string, run func()) {
	b.Helper()
	debug.FreeOSMemory()
	const resetPeakRSS = "5"
	if err := os.WriteFile("/proc/self/clear_refs", []byte(resetPeakRSS), 0); err != nil {
		b.Fatal(err)
	}
	var before, after unix.Timespec
	startedAt := time.Now()
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &before) // It fails only for an unknown clock.
	run()
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &after)
	b.ReportMetric(time.Since(startedAt).Seconds(), name+"-s")
	b.ReportMetric(time.Duration(after.Nano()-before.Nano()).Seconds(), name+"-cpu-s")
	process, err := procfs.Self()
	if err != nil {
		b.Fatal(err)
	}
	status, err := process.NewStatus()
	if err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(status.VmHWM>>20), name+"-MiB")
}

// BenchmarkTableSize loads one reflector until its store has every address, restarts it from that
// store, and serves the table to a switch.
func BenchmarkTableSize(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(daemonGCPercent))
	for _, addressCount := range []int{1_800_000, 18_000_000} {
		b.Run(fmt.Sprintf("addresses=%d", addressCount), func(b *testing.B) {
			for b.Loop() {
				directory := b.TempDir()
				f := openStoredFixture(b, directory)
				measurePhase(b, "load", func() { f.uploadRacks(addressCount) })
				if err := f.store.Close(); err != nil {
					b.Fatal(err)
				}
				f = nil
				measurePhase(b, "restart", func() { f = openStoredFixture(b, directory) })
				servedCount := 0
				measurePhase(b, "serve", func() { servedCount = f.downloadTable(addressCount) })
				if err := f.store.Close(); err != nil || servedCount != addressCount {
					b.Fatalf("served %d addresses, expected %d; error of Close: %v", servedCount, addressCount, err)
				}
			}
		})
	}
}
