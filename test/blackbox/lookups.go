package main

import (
	"math/rand"
	"time"
)

const (
	// lookupVNI is large and only in three racks, so that its migrants make switches join it. Its table is not polled.
	lookupVNI, lookupMigrantCount     = 90, 2
	lookupStaticRack, lookupGuestRack = firstRack + 1, firstRack + 2
	// lookupThreshold also makes the tenant segments with most of the mobile VMs large.
	lookupThreshold, queryInterval = 64, 50 * time.Millisecond
	unusedNumber                   = 1 << 20
)

// AddressQuery is one answer of a switch to /v1/address. Rack is 0 if the address was absent or withdrawn.
type AddressQuery struct {
	Node, VNI, Number, Rack int
	Start, End              time.Duration
}

func (options Options) getLookupStaticCount() int { return min(options.StaticCount, 10000) }
func (options Options) importsOnDemand(node int) bool {
	return options.HasLookups && node >= firstSwitch && node%2 == 1
}

// isPartial reports whether node holds only the addresses in use of vni, because that can exceed lookupThreshold.
func (options Options) isPartial(node, vni int) bool {
	return options.importsOnDemand(node) && (vni <= firstVNI+1 || vni >= staticVNI)
}

// planLookups adds the guests of lookupVNI. Each migrant exchanges packets with both stationary guests.
func planLookups(record *Record, random *rand.Rand) {
	firstGuest := len(record.VMs)
	for index, rack := range []int{lookupStaticRack, lookupGuestRack} {
		record.VMs = append(record.VMs, VM{lookupVNI, index + 1, roleGuest, index == 0, []Location{{Rack: rack}}})
	}
	for index := range lookupMigrantCount {
		record.VMs = append(record.VMs, VM{lookupVNI, 900 + index, roleMigrant, index == 0, []Location{{Rack: drawNode(random, allRacks)}}})
		for guest := range 2 {
			record.PacketFlows = append(record.PacketFlows, PacketFlow{len(record.VMs) - 1, guest + 1, packetBridged}, PacketFlow{firstGuest + guest, 900 + index, packetBridged})
		}
	}
}

// queryAddresses asks a switch for static, unused and mobile addresses until record.End. It discards a failed call.
func (run *harness) queryAddresses(node int, random *rand.Rand) {
	record := run.record
	for ticker := time.NewTicker(queryInterval); getElapsed() < record.End; <-ticker.C {
		query := AddressQuery{Node: node, VNI: lookupVNI, Number: firstStaticNumber + random.Intn(record.Options.getLookupStaticCount()), Start: getElapsed()}
		if vm := &record.VMs[random.Intn(len(record.VMs))]; vm.VNI == lookupVNI || vm.Role == roleMobile && random.Intn(2) == 0 {
			query.VNI, query.Number = vm.VNI, vm.Number
		} else if random.Intn(8) == 0 {
			query.Number += unusedNumber
		}
		var row struct {
			Rack        int
			WithdrawnAt uint32 `json:"withdrawn_at"`
		}
		if run.processes[node].callAdmin("address", object{"vni": query.VNI, "mac": makeMAC(query.Number).String()}, &row) != nil {
			continue
		}
		if query.End = getElapsed(); row.WithdrawnAt == 0 {
			query.Rack = row.Rack
		}
		appendLocked(run, &record.AddressQueries, query)
	}
}
