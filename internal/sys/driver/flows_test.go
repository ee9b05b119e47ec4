package driver

import (
	"math/rand/v2"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

func TestMixedSizesShareMessagesAndKeepTheOrderOfEachFlow(t *testing.T) {
	const datagramCount = sendBatchSize - 1
	type sent struct {
		port uint16
		flow uint64
	}
	driver, random := &Driver{}, rand.New(rand.NewPCG(1, 2))
	batch := &driver.sender
	for round := range 50 {
		// The last round has many flows, and no datagram without one.
		flowCount, firstFlow := uint64(2+round*round), uint64(round/49)
		datagrams := make([]sent, datagramCount)
		for index := range datagrams {
			datagrams[index] = sent{uint16(random.IntN(4)), firstFlow + random.Uint64N(flowCount)}
			driver.SendInFlow(node.DataChannel, fabric.Endpoint{Port: datagrams[index].port}, make([]byte, 10*(1+random.IntN(3))), datagrams[index].flow)
		}
		var order []uint16
		for _, current := range batch.runs {
			for index, count := current.first, uint16(1); count <= current.count; index, count = batch.datagrams[index].next, count+1 {
				size := batch.datagrams[index].end - batch.datagrams[index].start
				if order = append(order, index); datagrams[index].port != current.destination.Port || size > current.size || size < current.size && count < current.count {
					t.Fatalf("round %d: datagram %d does not fit its run", round, index)
				}
			}
		}
		for position, index := range order {
			for _, later := range order[position:] {
				left, right := datagrams[index], datagrams[later]
				if later < index && left.port == right.port && (left.flow == right.flow || left.flow == 0 || right.flow == 0) {
					t.Fatalf("round %d: datagram %d has overtaken %d", round, index, later)
				}
			}
		}
		if len(order) != datagramCount || firstFlow > 0 && len(batch.runs) > datagramCount/6 {
			t.Errorf("round %d: %d of %d datagrams are in %d runs", round, len(order), datagramCount, len(batch.runs))
		}
		batch.reset()
	}
}
