package check

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"bilvane.example/evpn/internal/lab/exchange"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// This file spreads one check over the hosts of a run. Each applies the rules to its own routers' logs, and the first
// also to the racks' logs, because the rules of a packet concern two racks.

// The topics, in order.
const (
	topicSummaries       = "summaries"
	topicRackLogs        = "rack-logs"
	topicRequests        = "requests"
	topicExcerpts        = "excerpts"
	topicFindings        = "findings"
	topicSubjects        = "subjects"
	topicSubjectExcerpts = "subject-excerpts"
)

// tableRequests is indexed by VM. It tells for which a rule has asked a router of another host.
type tableRequests []atomic.Bool

// getTable returns the table history of r, of which the caller may read only what concerns the given VM.
func (r *router) getTable(vm int32) *table {
	if r.requests != nil {
		r.requests[vm].Store(true)
	}
	return r.loadTable()
}

func (requests tableRequests) listVMs() (vms []int32) {
	for index := range requests {
		if requests[index].Load() {
			vms = append(vms, int32(index))
		}
	}
	return vms
}

// sharedChecker is one host's part of a check.
type sharedChecker struct {
	*checker
	peers    *exchange.Exchange
	requests tableRequests
}

// RunShare is Check on one of several hosts, whose inputs differ only in Logs. It returns the report on the first host, and nil on the others.
func RunShare(input *Input, peers *exchange.Exchange) (*report.Report, error) {
	c, err := newSharedChecker(input, peers)
	if err != nil {
		return nil, err
	}
	results, err := c.indexHistory()
	if err != nil {
		return nil, err
	}
	if peers.Self == 0 {
		c.checkRacks()
		c.collectFindings(results)
	} else {
		// The first host counts what all of them have found so far.
		c.collectFindings(results)
		results = c.newFindings()
	}
	if err := c.checkLocalRouters(); err != nil {
		return nil, err
	}
	c.collectFindings(results)
	if peers.Self != 0 {
		return nil, c.serveFirstHost(results)
	}
	return c.mergeReport(results)
}

func newSharedChecker(input *Input, peers *exchange.Exchange) (*sharedChecker, error) {
	logs, err := exchangeSummaries(input.Logs, peers)
	if err != nil {
		return nil, err
	}
	whole := *input
	whole.Logs = logs
	base, err := newChecker(&whole)
	if err != nil {
		return nil, err
	}
	c := &sharedChecker{checker: base, peers: peers, requests: make(tableRequests, len(base.vms))}
	for _, log := range logs[len(input.Logs):] {
		if log.Role != history.RoleRack {
			c.routersByID[log.Node].requests = c.requests
		}
	}
	return c, nil
}

// exchangeSummaries returns own, and then the summaries of the other hosts' logs. The first host gets the racks' logs whole.
func exchangeSummaries(own []history.Log, peers *exchange.Exchange) ([]history.Log, error) {
	isRackLog := func(log history.Log) bool { return log.Role == history.RoleRack }
	summaries, err := convertLogs(own, summarizeLog)
	if err != nil {
		return nil, err
	}
	rackLogs := slices.DeleteFunc(slices.Clone(own), func(log history.Log) bool { return !isRackLog(log) })
	if err := errors.Join(peers.Publish(topicSummaries, summaries), peers.Publish(topicRackLogs, rackLogs)); err != nil {
		return nil, err
	}
	logs := slices.Clone(own)
	err = exchange.Gather(peers, topicSummaries, func(_ int, others []history.Log) error {
		logs = append(logs, slices.DeleteFunc(others, func(log history.Log) bool { return peers.Self == 0 && isRackLog(log) })...)
		return nil
	})
	if err == nil && peers.Self == 0 {
		err = exchange.Gather(peers, topicRackLogs, func(_ int, others []history.Log) error {
			logs = append(logs, others...)
			return nil
		})
	}
	return logs, err
}

// checkLocalRouters first runs without the other hosts' tables, to learn for which VMs the rules ask them. If there is any,
// it runs again with those. The rules of one VM do not depend on another, so the second run asks for no further one.
func (c *sharedChecker) checkLocalRouters() error {
	c.reader.useExcerpts(nil)
	c.checkRouters()
	requested := c.requests.listVMs()
	if err := c.peers.Publish(topicRequests, requested); err != nil {
		return err
	}
	selected := selection{}
	err := exchange.Gather(c.peers, topicRequests, func(_ int, vms []int32) error {
		selected.VMs = append(selected.VMs, vms...)
		return nil
	})
	if err == nil {
		err = c.publishExcerpts(topicExcerpts, selected)
	}
	if err != nil || len(requested) == 0 {
		return err
	}
	if err := c.fetchExcerpts(topicExcerpts); err != nil {
		return err
	}
	c.resetWorkers()
	c.checkRouters()
	if count := len(c.requests.listVMs()); count != len(requested) {
		return fmt.Errorf("the rules asked other hosts for %d VMs, but with their answers for %d", len(requested), count)
	}
	return nil
}

func (c *sharedChecker) publishExcerpts(topic string, selected selection) error {
	excerpts, err := c.reader.buildExcerpts(selected)
	if err != nil {
		return err
	}
	return c.peers.Publish(topic, excerpts)
}

func (c *sharedChecker) fetchExcerpts(topic string) error {
	var excerpts []history.Log
	err := exchange.Gather(c.peers, topic, func(_ int, logs []history.Log) error {
		excerpts = append(excerpts, logs...)
		return nil
	})
	c.reader.useExcerpts(excerpts)
	return err
}

// serveFirstHost sends results, and then what the timelines of the report's examples show of this host's logs.
func (c *sharedChecker) serveFirstHost(results *findings) error {
	if err := c.peers.Publish(topicFindings, encodeFindings(results)); err != nil {
		return err
	}
	var subjects selection
	if err := c.peers.Fetch(0, topicSubjects, &subjects); err != nil {
		return err
	}
	return c.publishExcerpts(topicSubjectExcerpts, subjects)
}

func (c *sharedChecker) mergeReport(results *findings) (*report.Report, error) {
	err := exchange.Gather(c.peers, topicFindings, func(_ int, encoded encodedFindings) error {
		results.merge(c.reader.decodeFindings(&encoded))
		return nil
	})
	if err != nil {
		return nil, err
	}
	output := c.buildReport(results)
	if err := c.peers.Publish(topicSubjects, c.reader.selectSubjects(results)); err != nil {
		return nil, err
	}
	if err := c.fetchExcerpts(topicSubjectExcerpts); err != nil {
		return nil, err
	}
	c.reportExamples(results, output)
	return output, nil
}
