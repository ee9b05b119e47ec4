package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
)

// incarnation is one process, with what the first pass over its log found.
type incarnation struct {
	// interval runs from the restart to the kill.
	interval
	log *history.Log
	// servingStarts lists each time at which the node began to serve.
	servingStarts []fabric.Instant
	// checkpointCount includes the initial and the final checkpoint.
	checkpointCount                 int
	firstCheckpoint, lastCheckpoint fabric.Instant
	lastRecordAt                    fabric.Instant
	// steerings holds only those of the final broadcasts.
	steerings            []history.Record
	detections, expiries []history.Record
	// routes holds the confirmations, advertisements and acknowledgements.
	routes []routeRecord
	sent   []packet
	// ipRecords holds the queries for reused IPs, and their results.
	ipRecords []history.Record
}

// routeRecord is a history.Record of a confirmation, an advertisement or an acknowledgement, in a third of the space.
type routeRecord struct {
	Time fabric.Instant
	// vm is an index into Truth.VMs.
	vm   int32
	id   history.RouteID
	Rack fabric.RackID
	Kind history.Kind
	Flag uint8
}

func (process *incarnation) getServingStart() fabric.Instant {
	if len(process.servingStarts) == 0 {
		return fabric.Never
	}
	return process.servingStarts[0]
}

// logReader reads the logs of the routers into the checker's indexes.
type logReader struct {
	checker *checker
}

// assignLogs verifies that no log is missing, and orders each router's incarnations.
func (reader *logReader) assignLogs(logs []history.Log) error {
	c := reader.checker
	for index := range logs {
		log := &logs[index]
		process := &incarnation{interval: interval{log.StartedAt, fabric.Never}, log: log}
		c.processes = append(c.processes, process)
		owner := c.routersByID[log.Node]
		switch {
		case log.Role == history.RoleRack:
			c.rackProcesses = append(c.rackProcesses, process)
		case owner == nil || owner.isReflector != (log.Role == history.RoleReflector):
			return fmt.Errorf("history log %s belongs to unknown node %v", log.Name, log.Node)
		default:
			owner.incarnations = append(owner.incarnations, process)
		}
	}
	if len(c.rackProcesses)+c.missing.RackProcessCount != c.run.Processes.Rack {
		return fmt.Errorf("history has %d rack process logs, expected %d", len(c.rackProcesses), c.run.Processes.Rack)
	}
	for _, current := range c.routers {
		slices.SortFunc(current.incarnations, func(a, b *incarnation) int { return cmp.Compare(a.log.Incarnation, b.log.Incarnation) })
		for index := range max(1, len(current.incarnations)) {
			if index == len(current.incarnations) || int(current.incarnations[index].log.Incarnation) != index {
				return fmt.Errorf("history log of %s, incarnation %d, is missing", current.Name, index)
			}
		}
	}
	return nil
}

// scanLogs is the first pass. It validates every log and collects all but table changes and receipts.
func (reader *logReader) scanLogs() error {
	c := reader.checker
	failures := make([]error, len(c.processes))
	c.runParallel(len(c.processes), func(_ *worker, index int) { failures[index] = reader.scanLog(c.processes[index]) })
	if err := errors.Join(failures...); err != nil {
		return err
	}
	c.end = c.run.SettledAt
	for _, current := range c.routers {
		if first := current.incarnations[0]; !current.isMissing && (first.checkpointCount == 0 || first.firstCheckpoint > c.run.LoadStart) {
			return fmt.Errorf("history log %s has no checkpoint before the load", first.log.Name)
		}
		if err := reader.matchKills(current); err != nil {
			return err
		}
		for _, process := range current.incarnations {
			c.end = max(c.end, process.lastCheckpoint)
			reader.indexRoutes(current, process)
		}
	}
	return nil
}

func (reader *logReader) scanLog(process *incarnation) error {
	isServing := false
	defer func() { process.routes = slices.Clone(process.routes) }()
	return process.log.Visit(func(record *history.Record) {
		process.lastRecordAt = record.Time
		switch record.Kind {
		case history.KindServing:
			if record.Flag != 0 && !isServing {
				process.servingStarts = append(process.servingStarts, record.Time)
			}
			isServing = record.Flag != 0
		case history.KindCheckpoint:
			process.checkpointCount++
			process.firstCheckpoint, process.lastCheckpoint = cmp.Or(process.firstCheckpoint, record.Time), record.Time
		case history.KindDetection:
			process.detections = append(process.detections, *record)
		case history.KindSteering:
			if record.Time >= reader.checker.run.SettledAt {
				process.steerings = append(process.steerings, *record)
			}
		case history.KindExpiry:
			process.expiries = append(process.expiries, *record)
		case history.KindConfirmation, history.KindAdvertisement, history.KindAcknowledgement:
			if index, isKnown := reader.checker.findVM(record.Key); isKnown {
				process.routes = append(process.routes, routeRecord{record.Time, index, record.RouteID, record.Rack, record.Kind, record.Flag})
			}
		case history.KindIPQuery, history.KindIPOwner:
			process.ipRecords = append(process.ipRecords, *record)
		case history.KindSent:
			process.sent = append(process.sent, newPacket(record))
		}
	})
}

// hasFinalCheckpoint reports whether the last checkpoint of process is the final one of its router.
func (reader *logReader) hasFinalCheckpoint(process *incarnation) bool {
	return process.end == fabric.Never && process.checkpointCount > 0 && process.lastCheckpoint >= reader.checker.run.SettledAt
}

// visitCheckedRecords calls visit for each record of process up to the final checkpoint, and for each later loop.
func (reader *logReader) visitCheckedRecords(process *incarnation, visit func(record *history.Record)) {
	hasFinal, remainingCount := reader.hasFinalCheckpoint(process), process.checkpointCount
	_ = process.log.Visit(func(record *history.Record) { // scanLogs has validated the log.
		if !hasFinal || remainingCount > 0 || record.Kind == history.KindLoop {
			visit(record)
		}
		if record.Kind == history.KindCheckpoint {
			remainingCount--
		}
	})
}

// matchKills bounds each incarnation of r by the kill faults.
func (reader *logReader) matchKills(r *router) error {
	for index, process := range r.incarnations {
		restartedAt := fabric.Instant(0)
		for _, current := range reader.checker.faults {
			if current.Action != history.ActionKill || !current.isTarget[r.index] {
				continue
			}
			if current.UndoneAt != 0 && current.UndoneAt <= process.log.StartedAt {
				restartedAt = max(restartedAt, current.UndoneAt)
			} else {
				process.end = min(process.end, max(current.StartedAt, process.lastRecordAt))
			}
		}
		if index > 0 && restartedAt < r.incarnations[index-1].end {
			return fmt.Errorf("history log %s: %s restarted without a kill fault", process.log.Name, r.Name)
		}
		process.start = restartedAt
	}
	return nil
}

// indexRoutes files the advertisements and acknowledgements of one process of r by VM.
func (reader *logReader) indexRoutes(r *router, process *incarnation) {
	c := reader.checker
	for position := range process.routes {
		record := &process.routes[position]
		if record.Kind == history.KindConfirmation || record.Rack == fabric.NoRack {
			continue
		}
		switch index := record.vm; {
		case record.Kind == history.KindAcknowledgement:
			c.vms[index].applyAcknowledgement(record)
			if record.Time >= c.run.LoadStart {
				c.vms[index].acknowledgements = append(c.vms[index].acknowledgements, routeMessage{record, r})
			}
		case r.hasRack(record.Rack):
			c.vms[index].advertisements = append(c.vms[index].advertisements, routeMessage{record, r})
		}
	}
}

// applyAcknowledgement attributes record to the VM's latest location epoch in that rack.
func (v *vm) applyAcknowledgement(record *routeRecord) {
	for position := v.findLocationEpoch(record.Time); position > 0; position-- {
		if current := &v.locationEpochs[position]; current.rack == record.Rack {
			current.acknowledgedAt = min(current.acknowledgedAt, record.Time)
			return
		}
	}
}
