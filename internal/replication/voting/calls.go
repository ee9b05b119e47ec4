package voting

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// maxBatchCalls bounds the calls of a Batch.
const maxBatchCalls = 256

// Call is one request. It takes effect at most once.
type Call struct {
	// Request is not empty. Only the Host reads it.
	Request []byte
	// IsDone means that the call has taken effect with Result, and that the table has its records.
	IsDone bool
	Result []byte

	// expiresAt ends the offers. A member that was paused would otherwise offer a call whose caller has long gone on.
	expiresAt fabric.Instant
}

// Cancel ends the attempts. A call that was offered may still take effect.
func (call *Call) Cancel() { call.expiresAt = 0 }

// callQueue holds the calls whose origin is this member.
type callQueue struct {
	// offered holds the calls of the batch batchID, and waiting the later ones.
	offered, waiting []*Call
	batchID          Ballot
}

// Submit queues a call with request, which is offered until expiresAt.
func (member *Member) Submit(request []byte, expiresAt fabric.Instant) *Call {
	call := &Call{Request: request, expiresAt: expiresAt}
	member.waiting = append(member.waiting, call)
	return call
}

// hasCalls also drops the expired calls at the head of the queue.
func (queue *callQueue) hasCalls(now fabric.Instant) bool {
	if !slices.ContainsFunc(queue.offered, func(call *Call) bool { return now < call.expiresAt }) {
		queue.offered = nil
	}
	for len(queue.waiting) > 0 && now >= queue.waiting[0].expiresAt {
		queue.waiting = queue.waiting[1:]
	}
	return len(queue.offered)+len(queue.waiting) > 0
}

// offerBatch returns the batch for the promise of ballot.
func (queue *callQueue) offerBatch(now fabric.Instant, ballot Ballot) Batch {
	if !queue.hasCalls(now) {
		return Batch{}
	}
	if len(queue.offered) == 0 {
		count := min(len(queue.waiting), maxBatchCalls)
		queue.offered, queue.waiting, queue.batchID = queue.waiting[:count], queue.waiting[count:], ballot
	}
	batch := Batch{ID: queue.batchID, Requests: make([][]byte, len(queue.offered))}
	for index, call := range queue.offered {
		if now < call.expiresAt {
			batch.Requests[index] = call.Request
		} else {
			call.Cancel()
		}
	}
	return batch
}

// finishBatch takes this member's receipt from a chosen proposal.
func (queue *callQueue) finishBatch(receipt Receipt) {
	if receipt.BatchID != queue.batchID || len(receipt.Results) != len(queue.offered) {
		return
	}
	for index, call := range queue.offered {
		call.Result, call.IsDone = receipt.Results[index], call.expiresAt != 0
	}
	queue.offered = nil
}
