package multihost

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/archive"
	"bilvane.example/evpn/internal/lab/check"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/rendezvous"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// mergedLoadStart is the start of the load on the merged clock. Every earlier instant stays positive.
const mergedLoadStart = fabric.Instant(1000 * time.Hour)

// merger converts the hosts' records to the first host's clock and joins them.
type merger struct {
	schedule  *plan.Plan
	file      *File
	placement Placement
	// records is indexed by host, and is nil for one whose history is missing.
	records []*Record
	start   rendezvous.Start
	run     history.Run
	// clockError is the largest of any host's converted times.
	clockError time.Duration
}

// Check merges the records of one run and checks them. externalFaultsPath may be empty.
func Check(records []*Record, externalFaultsPath string) (*report.Report, error) {
	return checkRecords(records, externalFaultsPath, check.Check)
}

// checkRecords calls checkInput with the logs of those records that have their data.
func checkRecords(records []*Record, externalFaultsPath string, checkInput func(*check.Input) (*report.Report, error)) (*report.Report, error) {
	m, err := newMerger(records)
	if err != nil {
		return nil, err
	}
	hosts := m.summarizeHosts()
	m.mergeRuns()
	if externalFaultsPath != "" {
		data, err := config.ReadInputFile(externalFaultsPath)
		if err == nil {
			err = m.addExternalFaults(externalFaultsPath, data)
		}
		if err != nil {
			return nil, err
		}
	}
	input := &check.Input{Oracle: check.NewOracle(m.schedule), Run: &m.run, Missing: m.listMissing()}
	measuredRTT := time.Duration(hosts.RoundTrip.Max * float64(time.Millisecond))
	input.Oracle.SiteRTT += measuredRTT
	input.Oracle.RegionRTT += measuredRTT
	if input.Logs, err = m.decodeLogs(); err != nil {
		return nil, err
	}
	result, err := checkInput(input)
	if result == nil {
		return nil, err
	}
	result.Hosts = hosts
	return result, nil
}

func newMerger(records []*Record) (*merger, error) {
	index := slices.IndexFunc(records, func(record *Record) bool { return record.HostsFile != "" })
	if index < 0 {
		return nil, fmt.Errorf("the history of one of the first %d hosts is required, because it contains the hosts file", HostsFileCopyCount)
	}
	first := records[index]
	source, err := scenario.Parse("the scenario of host "+first.Host, []byte(first.Scenario))
	if err != nil {
		return nil, err
	}
	m := &merger{schedule: plan.Build(topology.Build(source, topology.DefaultBasePort)), start: first.Start}
	if m.file, err = Parse("the hosts file of host "+first.Host, []byte(first.HostsFile), source.Topology.Sites); err != nil {
		return nil, err
	}
	m.records = make([]*Record, len(m.file.Hosts))
	for _, record := range records {
		switch host := m.file.FindHost(record.Host); {
		case host < 0 || record.Start != first.Start || len(record.Run.Faults) != len(m.schedule.Faults):
			return nil, fmt.Errorf("the histories of hosts %s and %s are from different runs", record.Host, first.Host)
		case m.records[host] != nil:
			return nil, fmt.Errorf("the history of host %s is given twice", record.Host)
		default:
			m.records[host] = record
		}
	}
	m.placement, err = m.file.PlaceNodes(m.schedule.Topology)
	return m, err
}

// convertElapsed maps a time since the host's start of the load to the merged clock, interpolating
// between the two estimates of its offset.
func convertElapsed(record *Record, elapsed time.Duration) fabric.Instant {
	drift, interval := record.getDrift()
	sinceEstimate := elapsed + record.Run.LoadStart.Sub(record.ClockBefore.At)
	return mergedLoadStart.Add(elapsed + time.Duration(float64(drift)*float64(sinceEstimate)/float64(interval)))
}

func (m *merger) convertInstant(record *Record, at fabric.Instant) fabric.Instant {
	return convertElapsed(record, at.Sub(record.Run.LoadStart))
}

func convertToMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

func (m *merger) summarizeHosts() *report.Hosts {
	hosts := &report.Hosts{
		Count: len(m.records), Missing: []string{}, WithoutDrift: []string{}, BeyondHandoverMargin: []string{},
		HandoverDelay: convertToMilliseconds(2 * plan.GetClockMargin(m.start.ClockError, m.schedule.LoadEnd)),
	}
	var clockErrors, roundTrips, drifts []float64
	for index, record := range m.records {
		if record == nil {
			hosts.Missing = append(hosts.Missing, m.file.Hosts[index].Name)
			continue
		}
		clockError := m.file.GetClockError(record.ClockBefore.RoundTrip)
		if record.ClockAfter == nil {
			hosts.WithoutDrift = append(hosts.WithoutDrift, record.Host)
			clockError = plan.GetClockMargin(clockError, m.schedule.End)
		} else {
			drift, interval := record.getDrift()
			drifts = append(drifts, math.Abs(float64(drift)/float64(interval))*1e6)
			clockError = max(clockError, m.file.GetClockError(record.ClockAfter.RoundTrip))
			// Only a drift beyond the errors of the two estimates is certain.
			if drift.Abs()-2*clockError > plan.GetClockMargin(0, interval) {
				hosts.BeyondHandoverMargin = append(hosts.BeyondHandoverMargin, record.Host)
			}
		}
		m.clockError = max(m.clockError, clockError)
		clockErrors, roundTrips = append(clockErrors, convertToMilliseconds(clockError)), append(roundTrips, convertToMilliseconds(record.ClockBefore.RoundTrip))
		for _, log := range record.Logs {
			hosts.ReducedBytes += log.Size
		}
	}
	hosts.ClockError, hosts.RoundTrip, hosts.Drift = report.NewDistribution(clockErrors), report.NewDistribution(roundTrips), report.NewDistribution(drifts)
	return hosts
}

func (m *merger) mergeRuns() {
	layout, run := m.schedule.Topology, &m.run
	*run = history.Run{
		StartedAt: fabric.Never, LoadStart: mergedLoadStart,
		LoadEnd: mergedLoadStart.Add(m.schedule.LoadEnd), SettledAt: mergedLoadStart.Add(m.schedule.SettledAt),
		Processes: history.ProcessCounts{Switch: len(layout.Switches), Reflector: len(layout.Reflectors), Rack: len(layout.RackHosts)},
	}
	for _, record := range m.records {
		if record == nil {
			continue
		}
		run.StartedAt = min(run.StartedAt, m.convertInstant(record, record.Run.StartedAt))
		run.ConvergedAt = max(run.ConvergedAt, m.convertInstant(record, record.Run.ConvergedAt))
		run.SwitchRSS, run.ReflectorRSS = append(run.SwitchRSS, record.Run.SwitchRSS...), append(run.ReflectorRSS, record.Run.ReflectorRSS...)
		for _, phase := range record.Run.Phases {
			phase.Host = record.Host
			run.Phases = append(run.Phases, phase)
		}
		run.CPUCores = math.Round((run.CPUCores+record.Run.CPUCores)*100) / 100
	}
	for index := range m.schedule.Faults {
		run.Faults = append(run.Faults, m.mergeFault(&m.schedule.Faults[index]))
	}
}

// mergeFault spans the instants at which the hosts of the fault's targets applied it, and the error
// between two hosts' clocks. Without any such record, the planned times apply.
func (m *merger) mergeFault(fault *plan.Fault) history.Fault {
	layout := m.schedule.Topology
	targets := slices.Concat(fault.Nodes, fault.FromNodes)
	for _, link := range fault.Links {
		targets = append(targets, link.Switch, layout.GetRack(link.Rack).Host)
	}
	var starts, ends []fabric.Instant
	for _, id := range targets {
		if record := m.records[m.placement[id]]; record != nil && record.Run.Faults[fault.ID].StartedAt != 0 {
			local := &record.Run.Faults[fault.ID]
			starts = append(starts, m.convertInstant(record, local.StartedAt), m.convertInstant(record, local.AppliedAt))
			ends = append(ends, m.convertInstant(record, local.UndoneAt), m.convertInstant(record, local.RestoredAt))
		}
	}
	if len(starts) == 0 {
		starts, ends = []fabric.Instant{mergedLoadStart.Add(fault.Start)}, []fabric.Instant{mergedLoadStart.Add(fault.End)}
	}
	merged, margin := fault.ConvertToRecord(layout), 2*m.clockError
	merged.StartedAt, merged.RestoredAt = slices.Min(starts).Add(-margin), slices.Max(ends).Add(margin+archive.Resolution)
	merged.UndoneAt, merged.UndoMargin = slices.Min(ends), margin
	merged.AppliedAt = min(slices.Max(starts).Add(margin+archive.Resolution), merged.UndoneAt)
	return merged
}

func (m *merger) listMissing() (missing check.Missing) {
	for _, node := range m.schedule.Topology.Nodes {
		switch {
		case m.records[m.placement[node.ID]] != nil:
		case node.Role == scenario.RoleRack:
			missing.Racks, missing.RackProcessCount = append(missing.Racks, node.Racks...), missing.RackProcessCount+1
		default:
			missing.Routers = append(missing.Routers, node.RouterID)
		}
	}
	return missing
}

func (m *merger) decodeLogs() ([]history.Log, error) {
	codec, logs := archive.NewCodec(m.schedule), make([][]history.Log, len(m.records))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for host, record := range m.records {
		for index, log := range cmp.Or(record, &Record{}).Logs {
			if log.Data == nil {
				break
			}
			if index == 0 {
				logs[host] = make([]history.Log, len(record.Logs))
			}
			group.Go(func() (err error) {
				logs[host][index], err = codec.Decode(log.Name, log.Data, func(elapsed time.Duration) fabric.Instant { return convertElapsed(record, elapsed) })
				return err
			})
		}
	}
	err := group.Wait()
	return slices.Concat(logs...), err
}

// Reduce fills in record.Logs from the logs in a history directory.
func (record *Record) Reduce(schedule *plan.Plan, path string) error {
	directory, err := history.OpenDirectory(path)
	if err != nil {
		return err
	}
	codec := archive.NewCodec(schedule)
	record.Logs = make([]ReducedLog, len(directory.Logs))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range directory.Logs {
		group.Go(func() error {
			data, err := codec.Encode(&directory.Logs[index], record.Run.LoadStart)
			record.Logs[index] = ReducedLog{Name: directory.Logs[index].Name, Size: len(data), Data: data}
			return err
		})
	}
	return errors.Join(group.Wait(), directory.Close())
}
