package store

import (
	"math/rand/v2"
	"testing"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

const (
	referenceAddressCount = 1_800_000
	referenceBatchLength  = 32_768
)

// writeReferenceTable commits the addresses of the reference fabric in random key order.
func writeReferenceTable(b *testing.B, directory string) {
	store, _ := openStore(b, directory, Options{})
	random := rand.New(rand.NewPCG(1, 0))
	var batch node.StoreBatch
	for index := range referenceAddressCount {
		batch.Addresses = append(batch.Addresses, fabric.Address{
			Key:      fabric.Key{VNI: fabric.VNI(random.IntN(9000) + 1), MAC: 0x0200_0000_0000 + fabric.MAC(index)},
			Sequence: fabric.Sequence(1<<60 + random.Int64N(1e10)), Rack: fabric.RackID(random.IntN(3000) + 1), IP: fabric.IPv4(10<<24 + index),
		})
		if len(batch.Addresses) == referenceBatchLength || index == referenceAddressCount-1 {
			batch.LiveCount = index + 1
			requireNoError(b, store.commitAndWait(&batch))
			batch.Addresses = batch.Addresses[:0]
		}
	}
	requireNoError(b, store.Close())
}

func BenchmarkCommitReferenceTable(b *testing.B) {
	for b.Loop() {
		writeReferenceTable(b, b.TempDir())
	}
}

func BenchmarkOpenReferenceTable(b *testing.B) {
	directory := b.TempDir()
	writeReferenceTable(b, directory)
	for b.Loop() {
		store, contents := openStore(b, directory, Options{})
		requireNoError(b, store.Close())
		count := 0
		for _, loaded := range contents.Tables {
			count += loaded.CountLive()
		}
		if count != referenceAddressCount {
			b.Fatalf("restored %d addresses, expected %d", count, referenceAddressCount)
		}
	}
}
