package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

const (
	referenceAddressCount = 1_800_000
	referenceBatchLength  = 32_768
)

// benchmarkReferenceTable runs benchmark with the addresses of the reference fabric, in both orders
// in which a reflector receives them. The sizes of the tenant segments follow Zipf's law.
func benchmarkReferenceTable(b *testing.B, benchmark func(*testing.B, []fabric.Address)) {
	random, addresses := rand.New(rand.NewPCG(1, 0)), make([]fabric.Address, referenceAddressCount)
	scale := math.Pow(9001, 0.2) - 1
	for index := range addresses {
		addresses[index] = fabric.Address{
			Key:      fabric.Key{VNI: fabric.VNI(math.Pow(1+scale*random.Float64(), 5)), MAC: 0x0200_0000_0000 + fabric.MAC(index)},
			Sequence: fabric.Sequence(1<<60 + random.Int64N(1e10)), Rack: fabric.RackID(random.IntN(3000) + 1), IP: fabric.IPv4(10<<24 + index),
		}
	}
	random.Shuffle(len(addresses), func(left, right int) { addresses[left], addresses[right] = addresses[right], addresses[left] })
	b.Run("random", func(b *testing.B) { benchmark(b, addresses) })
	slices.SortFunc(addresses, func(left, right fabric.Address) int { return int(left.VNI) - int(right.VNI) })
	b.Run("by_segment", func(b *testing.B) { benchmark(b, addresses) })
}

func writeReferenceTable(b *testing.B, directory string, addresses []fabric.Address) {
	store, _ := openStore(b, directory, Options{})
	var batch node.StoreBatch
	for batch.Addresses = range slices.Chunk(addresses, referenceBatchLength) {
		batch.LiveCount += len(batch.Addresses)
		requireNoError(b, store.commitAndWait(&batch))
	}
	requireNoError(b, store.Close())
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureTable repeats transferTable, and reports its rate and CPU time.
func measureTable(b *testing.B, transferTable func()) {
	before := getCPUTime(b)
	for b.Loop() {
		transferTable()
	}
	b.ReportMetric(float64(b.N)*referenceAddressCount/b.Elapsed().Seconds(), "records/s")
	b.ReportMetric((getCPUTime(b)-before).Seconds()/float64(b.N), "cpu-s/op")
}

func BenchmarkCommitReferenceTable(b *testing.B) {
	benchmarkReferenceTable(b, func(b *testing.B, addresses []fabric.Address) {
		measureTable(b, func() { writeReferenceTable(b, b.TempDir(), addresses) })
	})
}

func BenchmarkOpenReferenceTable(b *testing.B) {
	benchmarkReferenceTable(b, func(b *testing.B, addresses []fabric.Address) {
		directory := b.TempDir()
		writeReferenceTable(b, directory, addresses)
		measureTable(b, func() {
			store, contents := openStore(b, directory, Options{})
			requireNoError(b, store.Close())
			count := 0
			for _, loaded := range contents.Tables {
				count += loaded.CountLive()
			}
			if count != referenceAddressCount {
				b.Fatalf("restored %d addresses, expected %d", count, referenceAddressCount)
			}
		})
	})
}

func BenchmarkCommitOneAddress(b *testing.B) {
	store, _ := openStore(b, b.TempDir(), Options{})
	batch := node.StoreBatch{Addresses: []fabric.Address{{Key: fabric.Key{VNI: 1, MAC: 2}, Rack: 1}}, LiveCount: 1}
	for b.Loop() {
		requireNoError(b, store.commitAndWait(&batch))
	}
	requireNoError(b, store.Close())
}
