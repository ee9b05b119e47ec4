package runner

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/sys/driver"
)

const (
	// finalStage does not depend on the earlier barriers, which a resumed host skips.
	finalStage = math.MaxUint32 - 1
	// After the load a host waits this long for hosts that may be lost.
	finalClockTimeout, finalBarrierTimeout = 10 * time.Second, 20 * time.Second
)

// RunHost runs this machine's share of a lab, and saves its reduced history in options.HistoryDirectory.
func RunHost(ctx context.Context, source *scenario.Scenario, options Options, hostOptions HostOptions) (err error) {
	if err := options.createOutputDirectories(); err != nil {
		return err
	}
	host, err := loadShare(ctx, source, hostOptions)
	if err != nil {
		return err
	}
	instance, ctx, err := newLab(ctx, source, options, host)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, instance.close()) }()
	schedule := instance.buildPlan()
	if host.isResumed {
		err = instance.resumePlan(ctx, schedule)
	} else if err = instance.waitForJoin(ctx); err == nil {
		err = instance.executePlan(ctx, schedule, &host.record.Run)
	}
	if err == nil {
		err = instance.finishRendezvous(ctx)
	}
	err = explainFailure(ctx, err)
	instance.stopNodes()
	if err != nil {
		return errors.Join(err, instance.exportTextLogs())
	}
	return instance.saveRecord(schedule)
}

func (instance *lab) waitForJoin(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, instance.share.JoinTimeout)
	defer cancel()
	return instance.waitForHosts(ctx, nil)
}

// agreeOnStart returns the start of the load on this host's clock.
func (instance *lab) agreeOnStart(ctx context.Context) (request control.LoadRequest, err error) {
	host := instance.share
	// The estimate must be recent, and the checkpoints of other hosts may take long.
	if err := instance.waitForHosts(ctx, nil); err != nil {
		return request, err
	}
	clock, err := host.member.MeasureClock(ctx)
	if err != nil {
		return request, err
	}
	clockError := host.file.GetClockError(clock.RoundTrip)
	if host.self != 0 {
		// Even an exact clock drifts, and zero would turn the margin for that off.
		clockError = max(clockError, time.Microsecond)
	}
	start, err := host.member.WaitForStart(ctx, host.stage+1, clockError)
	if err != nil {
		return request, err
	}
	host.record.Start, host.record.ClockBefore = start, clock
	request = control.LoadRequest{At: start.At.Add(-clock.Offset), WallClock: start.WallClock, ClockError: start.ClockError}
	if delay := driver.Now().Sub(request.At); delay > 0 {
		return request, fmt.Errorf("learned of the start of the load %v after it", delay)
	}
	instance.printProgress("the load starts at Unix time %.3f; clock error up to %v here, and %v on any host",
		float64(start.WallClock)/1e9, clockError, start.ClockError)
	return request, nil
}

// finishRendezvous keeps this host's nodes running until the others have their final checkpoints.
func (instance *lab) finishRendezvous(ctx context.Context) error {
	host := instance.share
	clockContext, cancelClock := context.WithTimeout(ctx, finalClockTimeout)
	defer cancelClock()
	clock, err := host.member.MeasureClock(clockContext)
	if err == nil {
		err = host.record.SetClockAfter(clock)
	}
	if err != nil {
		instance.printProgress("the drift of the clock is unknown: %v", err)
	}
	barrierContext, cancelBarrier := context.WithTimeout(ctx, finalBarrierTimeout)
	defer cancelBarrier()
	if err := host.member.WaitForStage(barrierContext, finalStage, nil); err != nil {
		<-barrierContext.Done()
		instance.printProgress("stopping without the other hosts: %v", err)
	}
	return context.Cause(ctx)
}

func (instance *lab) saveRecord(schedule *plan.Plan) error {
	record := &instance.share.record
	record.Run.Resources = nil
	for index, fault := range record.Run.Faults {
		// The plan has the targets.
		record.Run.Faults[index] = history.Fault{StartedAt: fault.StartedAt, AppliedAt: fault.AppliedAt, UndoneAt: fault.UndoneAt, RestoredAt: fault.RestoredAt}
	}
	if err := record.Reduce(schedule, instance.GetHistoryPath()); err != nil {
		return err
	}
	path, size, err := record.WriteFile(instance.options.HistoryDirectory)
	if err != nil {
		return err
	}
	instance.printProgress("wrote %s (%d bytes); give the files of all hosts to 'evpn lab check'", path, size)
	return nil
}

// exportTextLogs saves the logs of this host's nodes after a failure.
func (instance *lab) exportTextLogs() (err error) {
	for _, id := range instance.listLocalIDs(instance.Topology.Nodes) {
		path := instance.GetNodePath(id, ".log")
		if copyErr := copyFile(path, filepath.Join(instance.options.HistoryDirectory, filepath.Base(path))); !errors.Is(copyErr, os.ErrNotExist) {
			err = errors.Join(err, copyErr)
		}
	}
	return err
}
