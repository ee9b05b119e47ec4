package check

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// The limits of the promises.
const (
	failoverDeadline     = 500 * time.Millisecond
	moveDeadline         = time.Second
	broadcastDeadline    = moveDeadline
	unmanagedOrderWindow = 2 * time.Millisecond
	// restartDeadline is how long a restarted switch may catch up. A restarted reflector must relay withdrawals and
	// moves within imported tenant segments after relayDeadline, and answer joins after joinDeadline.
	restartDeadline, relayDeadline, joinDeadline = 10 * time.Second, 2 * time.Second, 5 * time.Second
	// detectionGracePeriod is how long a node may take to notice a silent failure.
	detectionGracePeriod = 500 * time.Millisecond
)

// bytesPerWorker keeps a small history on the calling goroutine.
const bytesPerWorker = 8 << 20

// checker holds what is read-only while workers run.
type checker struct {
	*model
	timelines
	run                      *history.Run
	missing                  Missing
	faults                   []*fault
	failures                 []*failure
	processes, rackProcesses []*incarnation
	packets                  []packet
	// deliveries holds, by packet, the first delivery of a unicast packet to its VM, or 0.
	deliveries   []atomic.Int64
	unicastFlows []*flow
	// end is the time of the last final checkpoint.
	end     fabric.Instant
	workers []*worker
	// loadSwitchTables parses and keeps the table of every switch. Only a search for a copy needs that.
	loadSwitchTables func()
	// keepsSwitchTables is set once loadSwitchTables has been called.
	keepsSwitchTables atomic.Bool
	reader            logReader
	paths             pathFinder
	delivery          deliveryReporter
}

// worker is the state of one goroutine.
type worker struct {
	*checker
	*findings
	// arrivals is a buffer for checkGaps.
	arrivals []fabric.Instant
}

// Check returns the report of one run, or an error if its history is incomplete or inconsistent.
func Check(input *Input) (*report.Report, error) {
	c, err := newChecker(input)
	if err != nil {
		return nil, err
	}
	results, err := c.indexHistory()
	if err != nil {
		return nil, err
	}
	c.checkRacks()
	c.checkRouters()
	c.collectFindings(results)
	output := c.buildReport(results)
	c.reportExamples(results, output)
	return output, nil
}

// indexHistory reads what the checks of all racks and routers share, and returns the findings that need no worker.
func (c *checker) indexHistory() (*findings, error) {
	results := c.newFindings()
	if err := c.reader.scanLogs(); err != nil {
		return nil, err
	}
	if err := c.indexPackets(&results.packetCounts); err != nil {
		return nil, err
	}
	c.indexIPQueries()
	c.matchDetections(results)
	c.buildTimelines(results)
	failures := make([]error, len(c.rackProcesses))
	c.runParallel(len(c.rackProcesses), func(w *worker, index int) { failures[index] = w.collectReceipts(c.rackProcesses[index]) })
	c.runParallel(len(c.racks), func(_ *worker, index int) { c.racks[index].sortReceipts() })
	return results, errors.Join(failures...)
}

func (c *checker) checkRacks() {
	c.runParallel(len(c.racks), func(w *worker, index int) { w.checkRack(fabric.RackID(index)) })
	c.runParallel(len(c.unicastFlows), func(w *worker, index int) { w.checkUnicastFlow(c.unicastFlows[index]) })
}

func (c *checker) checkRouters() {
	c.runParallel(len(c.routers), func(w *worker, index int) { w.checkRouter(c.routers[index]) })
}

// collectFindings moves the workers' findings to results.
func (c *checker) collectFindings(results *findings) {
	for _, w := range c.workers {
		results.merge(w.findings)
	}
	c.resetWorkers()
}

func (c *checker) resetWorkers() {
	for _, w := range c.workers {
		w.findings = c.newFindings()
	}
}

// buildReport returns the report without its examples.
func (c *checker) buildReport(results *findings) *report.Report {
	output := report.New()
	c.reportRun(results, output)
	c.reportMoves(results, output)
	c.reportFailures(results, output)
	c.reportGaps(results, output)
	c.reportFindings(results, output)
	c.reportRecovery(results, output)
	c.reportForwarding(output)
	c.delivery.reportDeliveries(results, output)
	c.reportMissing(output)
	return output
}

func (c *checker) reportExamples(results *findings, output *report.Report) {
	for violation, subjects := range results.examples {
		output.Examples[violation] = c.buildExamples(subjects)
	}
	for key, samples := range results.slowest {
		output.Slowest[key] = c.buildExamples(samples)
	}
}

func newChecker(input *Input) (*checker, error) {
	for index, source := range input.Oracle.VMs {
		if expected := input.Oracle.VMs[0].Key.MAC + fabric.MAC(index); source.Key.MAC != expected {
			return nil, fmt.Errorf("VM %d of the ground truth has MAC %v, expected %v", index, source.Key.MAC, expected)
		}
	}
	c := &checker{model: newModel(input.Oracle, input.Run.LoadStart), run: input.Run, missing: input.Missing}
	c.reader, c.paths, c.delivery = logReader{checker: c}, pathFinder{checker: c}, deliveryReporter{checker: c}
	for index := range input.Run.Faults {
		resolved, err := c.resolveFault(index, &input.Run.Faults[index])
		if err != nil {
			return nil, err
		}
		c.faults = append(c.faults, resolved)
	}
	c.listFailures()
	for _, current := range c.routers {
		current.loadTable = sync.OnceValue(func() *table { return c.reader.parseTable(current) })
	}
	size := 0
	for index := range input.Logs {
		size += input.Logs[index].GetSize()
	}
	for range min(runtime.GOMAXPROCS(0), 1+size/bytesPerWorker) {
		c.workers = append(c.workers, &worker{checker: c, findings: c.newFindings()})
	}
	c.loadSwitchTables = sync.OnceFunc(func() {
		c.keepsSwitchTables.Store(true)
		c.runParallel(len(c.switches), func(_ *worker, index int) { c.switches[index].loadTable() })
	})
	c.markMissing()
	return c, c.reader.assignLogs(input.Logs)
}

// runParallel calls process for each index below count.
func (c *checker) runParallel(count int, process func(w *worker, index int)) {
	var next atomic.Int64
	runWorker := func(w *worker) {
		for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
			process(w, index)
		}
	}
	var group sync.WaitGroup
	for _, w := range c.workers[1:] {
		group.Go(func() { runWorker(w) })
	}
	runWorker(c.workers[0])
	group.Wait()
}

// reportRun fills in the lab's own measurements, the faults and the restart times.
func (c *checker) reportRun(results *findings, output *report.Report) {
	output.Processes, output.CPUCores, output.Resources = c.run.Processes, c.run.CPUCores, c.run.Resources
	output.ResourceTrends = report.NewTrends(c.run.Resources)
	output.StartupSeconds = convertToMilliseconds(c.run.ConvergedAt.Sub(c.run.StartedAt)) / 1000
	output.SwitchRSS, output.ReflectorRSS = report.NewDistribution(c.run.SwitchRSS), report.NewDistribution(c.run.ReflectorRSS)
	output.Phases = report.NewPhases(c.run.Phases)
	var resyncs []float64
	for _, current := range c.faults {
		entry := report.Fault{Action: current.Action, Targets: c.formatTargets(current), Seconds: c.convertToSeconds(current.StartedAt)}
		if current.UndoneAt != 0 {
			raiseFigure(&entry.UndoneSeconds, c.convertToSeconds(current.UndoneAt))
		}
		firstResync := len(resyncs)
		for _, target := range current.routers {
			for _, process := range target.incarnations[1:] {
				if current.Action != history.ActionKill || process.start != current.UndoneAt {
					continue
				}
				if servingAt := process.getServingStart(); servingAt == fabric.Never {
					results.exempted[exemptResyncUnfinished]++
				} else {
					resyncs = append(resyncs, servingAt.Sub(process.start).Seconds())
					raiseFigure(&entry.Resync, resyncs[len(resyncs)-1])
					if *entry.Resync == resyncs[len(resyncs)-1] {
						entry.LastResynced = target.Name
					}
				}
			}
		}
		entry.NodeResyncs = report.NewCompletion(resyncs[firstResync:])
		output.Faults = append(output.Faults, entry)
	}
	output.Resync = report.NewDistribution(resyncs)
}

func (c *checker) reportFindings(results *findings, output *report.Report) {
	output.Exempted, output.ExemptedDeadlines, output.Packets = results.exempted, results.exempt, results.packetCounts
	if len(results.addressCounts) > 0 {
		output.Addresses = slices.Min(results.addressCounts)
	}
	for violation, count := range results.counts {
		if violation == report.FalseDetection {
			output.FalseDetections = count
		} else {
			output.Violations[violation] = count
		}
	}
}

func (c *checker) buildExamples(subjects []finding) []report.Example {
	examples := make([]report.Example, len(subjects))
	c.runParallel(len(subjects), func(_ *worker, index int) { examples[index] = c.buildExample(subjects[index]) })
	return examples
}
