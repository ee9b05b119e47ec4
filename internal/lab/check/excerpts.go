package check

import (
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
)

// This file selects the records that other hosts need. A summary is what scanLog and the rules of a dropped packet read.
// An excerpt is what parseTable and a timeline read about some VMs.

// isLocalKind reports whether only the check of a router itself, or an excerpt, needs its records of kind.
func isLocalKind(kind history.Kind) bool {
	switch kind {
	case history.KindAddress, history.KindSegment, history.KindAcceptance, history.KindLoad, history.KindNextHop,
		history.KindSegmentDigest, history.KindUnicast, history.KindDrop, history.KindLoop:
		return true
	}
	return false
}

func summarizeLog(log *history.Log) (history.Log, error) {
	// The last record bounds the time of a kill.
	remainingCount := 0
	_ = log.Visit(func(*history.Record) { remainingCount++ }) // Filter returns the same error.
	return log.Filter(func(record *history.Record) bool {
		remainingCount--
		isBroadcastReceipt := record.Kind == history.KindReceived && record.Key.MAC.IsMulticast()
		return !isLocalKind(record.Kind) && !isBroadcastReceipt || remainingCount == 0
	})
}

func convertLogs(logs []history.Log, convert func(*history.Log) (history.Log, error)) ([]history.Log, error) {
	converted := make([]history.Log, len(logs))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range logs {
		group.Go(func() (err error) {
			converted[index], err = convert(&logs[index])
			return err
		})
	}
	return converted, group.Wait()
}

// selection is the subject of excerpts.
type selection struct {
	VMs []int32
	// Switches, if IsForExamples, lists the only switches whose logs are needed, with their next hops.
	Switches      []fabric.RouterID
	IsForExamples bool
}

// selectSubjects returns what the timelines of the examples in results show.
func (reader *logReader) selectSubjects(results *findings) selection {
	selected := selection{IsForExamples: true}
	for _, subjects := range slices.Concat(slices.Collect(maps.Values(results.examples)), slices.Collect(maps.Values(results.slowest))) {
		for _, subject := range subjects {
			if subject.vm != noVM {
				selected.VMs = append(selected.VMs, subject.vm)
			}
			if subject.router != nil {
				selected.Switches = append(selected.Switches, subject.router.ID)
			}
		}
	}
	return selected
}

// recordFilter is a selection, indexed.
type recordFilter struct {
	*checker
	vms         bitSet
	vnis        map[fabric.VNI]bool
	hasNextHops bool
}

func (filter *recordFilter) isSelected(record *history.Record) bool {
	switch record.Kind {
	case history.KindServing, history.KindCheckpoint:
		return true
	case history.KindNextHop:
		return filter.hasNextHops
	case history.KindUnicast, history.KindDrop, history.KindLoop, history.KindConfirmation, history.KindAdvertisement, history.KindAcknowledgement:
		return false
	}
	if record.Key.MAC == 0 {
		return filter.vnis[record.Key.VNI]
	}
	index, isKnown := filter.findVM(record.Key)
	return isKnown && filter.vms.contains(index)
}

// buildExcerpts returns the excerpts of the logs of this host's routers.
func (reader *logReader) buildExcerpts(selected selection) ([]history.Log, error) {
	c := reader.checker
	if len(selected.VMs)+len(selected.Switches) == 0 {
		return nil, nil
	}
	filter := &recordFilter{checker: c, vms: make(bitSet, (len(c.vms)+63)/64), vnis: map[fabric.VNI]bool{}, hasNextHops: selected.IsForExamples}
	for _, index := range selected.VMs {
		filter.vms.add(index)
		filter.vnis[c.summaries[index].vni] = true
	}
	excerpts, failures := make([][]history.Log, len(c.routers)), make([]error, len(c.routers))
	c.runParallel(len(c.routers), func(_ *worker, index int) {
		r := c.routers[index]
		if r.requests == nil && !r.isMissing && (r.isReflector || !selected.IsForExamples || slices.Contains(selected.Switches, r.ID)) {
			excerpts[index], failures[index] = filter.filterLogs(r)
		}
	})
	return slices.Concat(excerpts...), errors.Join(failures...)
}

// periodState is what the change of one VM can tell about the others of its tenant segment.
type periodState struct {
	period                 *importPeriod
	loadedAt, loadLoggedAt fabric.Instant
	hasStaticChange        bool
}

func (t *table) getPeriodState(s *segment) periodState {
	period := t.findOpenPeriod(s)
	if period == nil {
		return periodState{}
	}
	return periodState{period, period.loadedAt, period.loadLoggedAt, period.hasStaticChange}
}

// listPeriodChanges returns, by incarnation, the indexes of the records of r that change a periodState of a selected tenant segment.
func (filter *recordFilter) listPeriodChanges(r *router) [][]int {
	indexes, counts := make([][]int, len(r.incarnations)), make([]int, len(r.incarnations))
	filter.reader.replayTable(r, func(p *tableParser, record *history.Record) {
		counts[p.incarnation]++
		if record.Kind != history.KindAddress || !filter.vnis[record.Key.VNI] {
			if filter.isSelected(record) {
				p.parseRecord(record)
			}
			return
		}
		current := filter.segmentsByVNI[record.Key.VNI]
		previous := p.table.getPeriodState(current)
		p.parseRecord(record)
		if p.table.getPeriodState(current) != previous {
			indexes[p.incarnation] = append(indexes[p.incarnation], counts[p.incarnation]-1)
		}
	})
	return indexes
}

func (filter *recordFilter) filterLogs(r *router) (excerpts []history.Log, err error) {
	for incarnation, changes := range filter.listPeriodChanges(r) {
		index := -1
		excerpt, err := r.incarnations[incarnation].log.Filter(func(record *history.Record) bool {
			index++
			if len(changes) > 0 && changes[0] == index {
				changes = changes[1:]
				return true
			}
			return filter.isSelected(record)
		})
		if err != nil {
			return nil, err
		}
		excerpts = append(excerpts, excerpt)
	}
	return excerpts, nil
}

// useExcerpts replaces the logs of the other hosts' routers. One without an excerpt becomes empty.
func (reader *logReader) useExcerpts(excerpts []history.Log) {
	for _, r := range reader.checker.routers {
		if r.requests == nil {
			continue
		}
		r.loadTable = sync.OnceValue(func() *table { return reader.parseTable(r) })
		for _, process := range r.incarnations {
			process.log = new(history.NewMemoryRecorder(process.log.Header).GetLog())
		}
	}
	for index := range excerpts {
		log := &excerpts[index]
		reader.checker.routersByID[log.Node].incarnations[log.Incarnation].log = log
	}
}
