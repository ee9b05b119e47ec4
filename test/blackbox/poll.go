package main

import (
	"errors"
	"fmt"
	"net"
	"time"
)

// A serving reflector is read at every third poll, which keeps the harness within about 3 cores.
const pollInterval = 100 * time.Millisecond

type nodeStatus struct {
	PID              int
	Serving, Settled bool
}

type addressRow struct {
	MAC         string
	Rack        int
	Sequence    uint64
	WithdrawnAt uint32 `json:"withdrawn_at"`
}

func (options Options) getLastPolledVNI() int {
	if options.HasRouting {
		return sharedVNI
	}
	return lastVNI
}

// pollTables records the tables of a switch or reflector until record.End.
func (run *harness) pollTables(node int) {
	run.tables[node] = make([]Entry, len(run.record.VMs))
	for servedCount, ticker := 0, time.NewTicker(pollInterval); getElapsed() < run.record.End; {
		// Counting scans the node's table, so it runs when serving starts, and then at intervals of one poll per 5,000 static addresses.
		isServing := run.recordTables(node, servedCount%max(1, run.record.Options.StaticCount/5000) == 0)
		if servedCount++; !isServing {
			servedCount = 0
		}
		if <-ticker.C; node < firstSwitch && isServing {
			<-ticker.C
			<-ticker.C
		}
	}
}

// recordTables records one Sample of node. It discards a read that a restart interrupts.
func (run *harness) recordTables(node int, shouldCountStatic bool) (isServing bool) {
	sample, table, err := run.readTables(node, shouldCountStatic)
	if err != nil {
		return sample.IsServing
	}
	for index, entry := range table {
		if entry != run.tables[node][index] {
			entry.VM = index
			sample.Changes = append(sample.Changes, entry)
		}
	}
	run.tables[node] = table
	appendLocked(run, &run.record.Samples, sample)
	return sample.IsServing
}

func (run *harness) readTables(node int, shouldCountStatic bool) (sample Sample, table []Entry, err error) {
	callAdmin := func(path string, request object, response any) {
		err = errors.Join(err, run.processes[node].callAdmin(path, request, response))
	}
	var before, after nodeStatus
	sample, table = Sample{Node: node, Start: getElapsed(), StaticCount: -1}, make([]Entry, len(run.record.VMs))
	callAdmin("status", object{}, &before)
	for vni := firstVNI; vni <= run.record.Options.getLastPolledVNI(); vni++ {
		var rows []addressRow
		callAdmin("addresses", object{"vni": vni, "limit": 100000}, &rows)
		for _, row := range rows {
			index, isKnown := run.vmIndexes[[2]int{vni, decodeUint24(requireValue(net.ParseMAC(row.MAC))[3:])}]
			if !isKnown {
				requireSuccess(fmt.Errorf("node %d has MAC %s in VNI %d, which no client created", node, row.MAC, vni))
			}
			if table[index] = (Entry{0, row.Rack, row.Sequence, row.WithdrawnAt}); row.WithdrawnAt != 0 {
				table[index].Rack = 0
			}
		}
	}
	var racks []struct {
		Rack    int
		Members []struct {
			Switch    net.IP
			IsNextHop bool `json:"next_hop"`
		}
	}
	if node >= firstSwitch {
		callAdmin("ethernet-segments", object{}, &racks)
	}
	for _, rack := range racks {
		for _, member := range rack.Members {
			if member.IsNextHop {
				sample.NextHops[rack.Rack] |= makeSet(int(member.Switch.To4()[3]) - 1)
			}
		}
	}
	if shouldCountStatic && (before.Serving || node >= firstSwitch && !importsAll(node)) {
		var tenants []struct{ VNI, MACs int }
		callAdmin("tenant-segments", object{}, &tenants)
		sample.StaticCount = 0
		for _, tenant := range tenants {
			if tenant.VNI == staticVNI || tenant.VNI > staticVNI && importsAll(node) {
				sample.StaticCount += tenant.MACs
			}
		}
	}
	if options := run.record.Options; options.hasAging() && sample.StaticCount >= 0 && sample.StaticCount < options.getLargeRackSize()+staticGuestCount {
		var rows []addressRow
		callAdmin("addresses", object{"vni": staticVNI, "limit": 100000}, &rows)
		for _, row := range rows {
			sample.HasStaticTimeout = sample.HasStaticTimeout || isTimeout(row.WithdrawnAt)
		}
	}
	if callAdmin("status", object{}, &after); after.PID != before.PID {
		err = fmt.Errorf("PID changed from %d to %d", before.PID, after.PID)
	}
	sample.PID, sample.IsServing, sample.End = before.PID, before.Serving && after.Serving, getElapsed()
	return sample, table, err
}
