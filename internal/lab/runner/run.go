package runner

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/sys/driver"
)

const (
	// loadLead is the time in which every rack process learns when the load starts.
	loadLead       = 500 * time.Millisecond
	maxProfileTime = 30 * time.Second
)

// Run starts the fabric of source, runs its load and faults, stops it and checks its history.
// It returns an error only if the run could not be completed.
func Run(ctx context.Context, source *scenario.Scenario, options Options) (result *report.Report, err error) {
	if err := options.createOutputDirectories(); err != nil {
		return nil, err
	}
	instance, ctx, err := newLab(ctx, source, options, nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, instance.close()) }()
	if options.HistoryDirectory != "" {
		if err := instance.startExport(options.HistoryDirectory); err != nil {
			return nil, err
		}
	}
	schedule, run := instance.buildPlan(), &history.Run{}
	err = explainFailure(ctx, instance.executePlan(ctx, schedule, run))
	instance.stopNodes()
	if err == nil {
		err = errors.Join(context.Cause(ctx), history.WriteRun(instance.GetHistoryPath(), run))
	}
	if err != nil {
		run = nil
	}
	if options.HistoryDirectory != "" {
		err = errors.Join(err, instance.exportHistory(options.HistoryDirectory, run))
	}
	if err != nil {
		return nil, err
	}
	instance.printProgress("stopped; checking the history")
	return checkHistory(instance.GetHistoryPath(), schedule)
}

func (options *Options) createOutputDirectories() (err error) {
	for _, path := range []string{options.HistoryDirectory, options.ProfileDirectory} {
		if path != "" {
			err = errors.Join(err, os.MkdirAll(path, 0o750))
		}
	}
	return err
}

func (instance *lab) buildPlan() *plan.Plan {
	schedule := plan.Build(instance.Topology)
	for _, description := range schedule.SkippedFaults {
		instance.printProgress("skipping %s", description)
	}
	return schedule
}

// executePlan runs this machine's nodes from their start to their final checkpoints, and fills in run.
func (instance *lab) executePlan(ctx context.Context, schedule *plan.Plan, run *history.Run) (err error) {
	layout := instance.Topology
	run.StartedAt = driver.Now()
	run.Processes = history.ProcessCounts{Switch: len(layout.Switches), Reflector: len(layout.Reflectors), Rack: len(layout.RackHosts)}
	if err := instance.converge(ctx); err != nil {
		return err
	}
	run.ConvergedAt, run.Phases = driver.Now(), instance.phases
	if err := instance.snapshotStores(ctx, instance.filterLocal(listOldDisks(schedule))); err != nil {
		return err
	}
	if err := instance.writeCheckpoints(ctx); err != nil {
		return err
	}

	request := control.LoadRequest{At: driver.Now().Add(loadLead), WallClock: fabric.Timestamp(time.Now().Add(loadLead).UnixNano())}
	if instance.share != nil {
		if request, err = instance.agreeOnStart(ctx); err != nil {
			return err
		}
	}
	run.LoadStart, run.LoadEnd, run.SettledAt = request.At, request.At.Add(schedule.LoadEnd), request.At.Add(schedule.SettledAt)
	err = instance.callNodes(ctx, instance.listLocalIDs(layout.RackHosts), func(client control.NodeClient, ctx context.Context) error {
		return client.StartLoad(ctx, request)
	})
	if err == nil && instance.share != nil {
		err = instance.share.saveState()
	}
	if err != nil {
		return err
	}
	return instance.executeLoad(ctx, schedule, run)
}

func (instance *lab) writeCheckpoints(ctx context.Context) error {
	return instance.callNodes(ctx, instance.listLocalIDs(instance.Topology.Reflectors, instance.Topology.Switches), control.NodeClient.WriteCheckpoint)
}

// executeLoad injects the faults of schedule, samples the resources, and ends with the final checkpoints.
func (instance *lab) executeLoad(ctx context.Context, schedule *plan.Plan, run *history.Run) error {
	instance.printProgress("load: %v, %d VM events, %d faults, %d probe flows", schedule.LoadEnd, len(schedule.Events), len(schedule.Faults), len(schedule.Flows))
	meter := newSampler(instance)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return instance.executeFaults(groupContext, schedule, run) })
	group.Go(func() error {
		timer := instance.startPhase("load")
		if err := meter.sampleLoad(groupContext, run); err != nil {
			return err
		}
		timer.finishHost()
		run.Phases = append(run.Phases, timer.Phase)
		instance.printProgress("load ended; the final checkpoint is in %.0f s", (schedule.End - schedule.LoadEnd).Seconds())
		return sleepUntil(groupContext, run.LoadStart.Add(schedule.End))
	})
	if instance.options.ProfileDirectory != "" {
		for _, id := range instance.filterLocal(listProfiledNodes(instance.Topology)) {
			group.Go(func() error { return instance.writeProfile(groupContext, id, run) })
		}
	}
	var manualFaults []history.Fault
	if instance.options.LoadCommand != nil {
		group.Go(func() (err error) {
			manualFaults, err = instance.runLoadCommand(groupContext, schedule, run.LoadStart)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	run.Faults = slices.Concat(run.Faults, manualFaults, instance.crashes.stop())
	meter.recordPeakRSS(run)
	return instance.writeCheckpoints(ctx)
}

// listOldDisks returns the reflectors that restart with disk: old.
func listOldDisks(schedule *plan.Plan) []topology.NodeID {
	return slices.DeleteFunc(listIDs(schedule.Topology.Reflectors), func(id topology.NodeID) bool {
		return !slices.ContainsFunc(schedule.Faults, func(fault plan.Fault) bool {
			return fault.Disk == scenario.DiskOld && slices.Contains(fault.Nodes, id)
		})
	})
}

// executeFaults runs the steps of schedule and records their actual instants in run.Faults.
func (instance *lab) executeFaults(ctx context.Context, schedule *plan.Plan, run *history.Run) error {
	injections := make([]*injection, len(schedule.Faults))
	for _, step := range schedule.Steps {
		err := sleepUntil(ctx, run.LoadStart.Add(step.At))
		switch {
		case err != nil:
		case step.IsUndo:
			err = instance.undoFault(ctx, injections[step.Fault])
		default:
			injections[step.Fault], err = instance.injectFault(&schedule.Faults[step.Fault])
		}
		if err != nil {
			return err
		}
	}
	run.Faults = make([]history.Fault, len(injections))
	for index, applied := range injections {
		// A resumed host has no steps for the faults that have ended.
		if applied != nil {
			run.Faults[index] = applied.record
		}
	}
	return nil
}

// listProfiledNodes returns the last node of each role, which scenarios rarely fault, and a switch
// of rack 0, which is large if any rack is.
func listProfiledNodes(layout *topology.Topology) []topology.NodeID {
	nodes := []topology.NodeID{layout.Racks[0].Switches[0]}
	for _, group := range [][]topology.Node{layout.Reflectors, layout.Switches, layout.RackHosts} {
		nodes = append(nodes, group[len(group)-1].ID)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// writeProfile only reports a profile that the node does not return, because a fault may kill it.
func (instance *lab) writeProfile(ctx context.Context, id topology.NodeID, run *history.Run) error {
	if err := sleepUntil(ctx, run.LoadStart); err != nil {
		return err
	}
	name := instance.Topology.Nodes[id].Name
	ctx, cancel := context.WithTimeout(ctx, run.SettledAt.Sub(run.LoadStart))
	defer cancel()
	profile, err := instance.members[id].client.GetCPUProfile(ctx, min(run.LoadEnd.Sub(run.LoadStart), maxProfileTime))
	if err != nil {
		instance.printProgress("no CPU profile of %s: %v", name, err)
		return nil
	}
	return os.WriteFile(filepath.Join(instance.options.ProfileDirectory, name+".pprof"), profile, 0o644)
}
