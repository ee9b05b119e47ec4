package operator

import (
	"cmp"
	"context"
	"fmt"
	"net/http/httptrace"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/client"
)

const (
	maxConcurrentQueries = 64
	// slotTime is how long a request counts towards maxConcurrentQueries, unless this process is short of CPU time. So
	// nodes that are distant or unreachable delay the others by at most that time per maxConcurrentQueries of them.
	slotTime = 20 * time.Millisecond
)

// Timeouts limits the requests to nodes.
type Timeouts struct {
	// Timeout limits each request.
	Timeout time.Duration
	// StragglerTimeout, unless it is zero, ends a request of AskNodes once it has not advanced and no node has answered
	// for that long, if its own node has accepted no connection or most nodes have answered.
	StragglerTimeout time.Duration
}

// Query is one request to a node.
type Query[Result any] = func(*client.Client, context.Context) (Result, error)

// Answer is one node's result or error.
type Answer[Result any] struct {
	Node   string `json:"node"`
	Result Result `json:"result,omitzero"`
	Error  string `json:"error,omitempty"`
}

// AskNode runs query on target within the fabric's timeout.
func AskNode[Result any](ctx context.Context, f *Fabric, target *Node, query Query[Result]) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	result, err := query(target.Client, ctx)
	if err != nil {
		err = fmt.Errorf("%s: %w", target.Name, err)
	}
	return result, err
}

// AskNodes returns one answer per target, in order, and the first error.
func AskNodes[Result any](ctx context.Context, f *Fabric, targets []*Node, query Query[Result]) ([]Answer[Result], error) {
	return askEach(ctx, f, targets, func(int) Query[Result] { return query })
}

// askEach is AskNodes with one query per index of targets.
func askEach[Result any](ctx context.Context, f *Fabric, targets []*Node, getQuery func(index int) Query[Result]) ([]Answer[Result], error) {
	answers, slots := make([]Answer[Result], len(targets)), make(chan struct{}, maxConcurrentQueries)
	progress := queryProgress{targetCount: len(targets), stragglerTimeout: f.StragglerTimeout}
	var group errgroup.Group
	for index, target := range targets {
		slots <- struct{}{}
		group.Go(func() (err error) {
			releaseSlot := sync.OnceFunc(func() { <-slots })
			defer releaseSlot()
			ctx, cancel := progress.watchRequest(ctx)
			defer cancel(nil)
			go func() {
				for sleepFor(ctx, slotTime) == nil && isShortOfCPU() {
				}
				releaseSlot()
			}()
			answers[index].Node = target.Name
			if answers[index].Result, err = AskNode(ctx, f, target, getQuery(index)); err != nil {
				answers[index].Error = err.Error()
			} else {
				progress.recordAnswer()
			}
			return err
		})
	}
	return answers, group.Wait()
}

// isShortOfCPU reports whether goroutines wait for a thread. Further requests would then only make those in progress time out.
func isShortOfCPU() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() > maxConcurrentQueries/4
}

// queryProgress tells a node that does not answer from a client that is slow with all of them.
type queryProgress struct {
	targetCount      int
	stragglerTimeout time.Duration

	mutex        sync.Mutex
	answerCount  int
	lastAnswerAt time.Time
}

func (progress *queryProgress) recordAnswer() {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	progress.answerCount, progress.lastAnswerAt = progress.answerCount+1, time.Now()
}

func (progress *queryProgress) isStraggler(isConnected bool) bool {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	return time.Since(progress.lastAnswerAt) >= progress.stragglerTimeout && (!isConnected || progress.answerCount > progress.targetCount/2)
}

// watchRequest returns the context of one request, which ends as Timeouts.StragglerTimeout describes.
func (progress *queryProgress) watchRequest(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	if progress.stragglerTimeout == 0 {
		return ctx, cancel
	}
	// A first request takes three round trips. Each gets the timeout, so that a distant node is no straggler.
	var isConnected, hasResponse atomic.Bool
	var advancedAt atomic.Pointer[time.Time]
	recordStep := func() { advancedAt.Store(new(time.Now())) }
	recordStep()
	go func() {
		for delay := progress.stragglerTimeout; sleepFor(ctx, delay) == nil && !hasResponse.Load(); delay = slotTime {
			if time.Since(*advancedAt.Load()) >= progress.stragglerTimeout && progress.isStraggler(isConnected.Load()) {
				cancel(fmt.Errorf("no answer within %v; --timeout waits longer", progress.stragglerTimeout))
			}
		}
	}()
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectDone: func(string, string, error) { recordStep() },
		GotConn: func(info httptrace.GotConnInfo) {
			// A connection from an earlier request does not show that the node is still reachable.
			isConnected.Store(!info.Reused)
			recordStep()
		},
		GotFirstResponseByte: func() { hasResponse.Store(true) },
	}), cancel
}

// maxListedNames keeps a message short, and still names each node of a few machines.
const maxListedNames = 12

// JoinNames lists the first of names, and counts the others.
func JoinNames(names []string) string {
	if len(names) <= maxListedNames {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d others", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
}

// DescribeUnanswered returns an error that names the nodes whose answer is an error, with the first of
// those errors, or nil if there is none.
func DescribeUnanswered[Result any](answers []Answer[Result]) error {
	var names []string
	var firstError string
	for _, answer := range answers {
		if answer.Error != "" {
			names, firstError = append(names, answer.Node), cmp.Or(firstError, answer.Error)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("no answer from %s (%s)", JoinNames(names), firstError)
}

// RequireAnyAnswer is DescribeUnanswered if no node answered, and otherwise nil.
func RequireAnyAnswer[Result any](answers []Answer[Result]) error {
	if slices.ContainsFunc(answers, func(answer Answer[Result]) bool { return answer.Error == "" }) {
		return nil
	}
	return DescribeUnanswered(answers)
}
