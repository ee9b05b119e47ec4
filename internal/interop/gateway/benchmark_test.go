package gateway

import (
	"runtime"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

const benchmarkAddressCount, benchmarkSegmentCount = 200_000, 200

func getBenchmarkKey(index int) fabric.Key {
	return fabric.Key{VNI: testVNI + fabric.VNI(index%benchmarkSegmentCount), MAC: testMAC + fabric.MAC(index)}
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// reportWork advances the gateway until it is idle, and reports the total and the longest call.
func reportWork(b *testing.B, r *testReflector, phase string) {
	var total, longest time.Duration
	for isBusy := true; isBusy; {
		start := time.Now()
		isBusy = r.gateway.Advance(r.now) <= r.now
		total, longest = total+time.Since(start), max(longest, time.Since(start))
	}
	b.ReportMetric(total.Seconds()*1000, phase+"-ms")
	b.ReportMetric(longest.Seconds()*1000, phase+"-longest-ms")
}

func BenchmarkExport(b *testing.B) {
	for b.Loop() {
		f := newFixture(b, 1)
		r, before := f.reflectors[0], measureHeap()
		r.exported = nil
		for index := range benchmarkAddressCount {
			f.claimAddress(getBenchmarkKey(index), 1, fabric.IPv4(1+index))
		}
		reportWork(b, r, "load")
		b.ReportMetric((measureHeap()-before)/benchmarkAddressCount, "B/address")
		f.setLink(1, firstSwitch, fabric.LinkDown)
		reportWork(b, r, "failure")
	}
}

func BenchmarkImport(b *testing.B) {
	for b.Loop() {
		f := newConnectedFixture(b, 1)
		r, before := f.reflectors[0], measureHeap()
		for index := range benchmarkAddressCount {
			r.receive(lowVTEP, newMACRoute(lowVTEP, getBenchmarkKey(index), testESI, bgp.NewMobility(0)).encodeAdvertisement())
		}
		reportWork(b, r, "load")
		f.runFor(time.Minute)
		b.ReportMetric((measureHeap()-before)/benchmarkAddressCount, "B/address")
		r.receive(lowVTEP, newSegmentRoute(lowVTEP, 0).encodeAdvertisement())
		reportWork(b, r, "attachment")
	}
}

// BenchmarkAudit has all addresses in one tenant segment, and as many prefixes at each of two gateways.
func BenchmarkAudit(b *testing.B) {
	for b.Loop() {
		f := newConnectedFixture(b, 2)
		r := f.reflectors[0]
		f.advertiseRoutes(listManyRoutes(benchmarkAddressCount)...)
		f.runFor(time.Minute)
		r.disconnect(highVTEP)
		f.runFor(time.Minute)
		r.connect(highVTEP, false)
		reportWork(b, r, "session")
		f.stopSecondGateway()
		reportWork(b, r, "gateway-loss")
	}
}

// newRescanningFixture returns a gateway that has exported addressCount addresses of one rack, whose next hop has just failed.
func newRescanningFixture(tb testing.TB, addressCount int) *testReflector {
	f := newFixture(tb, 1)
	r := f.reflectors[0]
	r.exported = nil
	for index := range addressCount {
		f.claimAddress(fabric.Key{VNI: testVNI, MAC: testMAC + fabric.MAC(index)}, 1, fabric.IPv4(1+index))
	}
	for r.gateway.exporter.hasWork() {
		r.gateway.Advance(r.now)
	}
	f.setLink(1, r.gateway.exporter.advertised[fabric.Key{VNI: testVNI, MAC: testMAC}].nextHop, fabric.LinkDown)
	return r
}

func TestRescanVisitsEveryAddressInBoundedSteps(t *testing.T) {
	r := newRescanningFixture(t, 20*workBudget)
	e := &r.gateway.exporter
	failed := e.advertised[fabric.Key{VNI: testVNI, MAC: testMAC}].nextHop
	for e.hasWork() {
		if r.gateway.Advance(r.now); e.addresses.getLength() > 2*workBudget {
			t.Fatalf("a step has queued %d addresses, expected at most %d", e.addresses.getLength(), 2*workBudget)
		}
	}
	for key, advertised := range e.advertised {
		if advertised.nextHop == failed {
			t.Fatalf("%v still has the failed next hop %v", key, failed)
		}
	}
}

// BenchmarkRescan has the largest tenant segment.
func BenchmarkRescan(b *testing.B) {
	for b.Loop() {
		reportWork(b, newRescanningFixture(b, 1_500_000), "failure")
	}
}
