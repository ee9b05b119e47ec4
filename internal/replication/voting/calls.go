package voting

import "slices"

// maxBatchCalls bounds the calls of a Batch.
const maxBatchCalls = 128

// Call is one request. It takes effect at most once.
type Call struct {
	// Request is not empty. Only the Host reads it.
	Request []byte
	// IsDone means that the call has taken effect with Result, and that the table has its records.
	IsDone bool
	Result []byte

	isCanceled bool
}

// Cancel ends the attempts. A call that was offered may still take effect.
func (call *Call) Cancel() { call.isCanceled = true }

// callQueue holds the calls whose origin is this member.
type callQueue struct {
	// offered holds the calls of the batch batchID, and waiting the later ones.
	offered, waiting []*Call
	batchID          Ballot
}

// Submit queues a call with request.
func (member *Member) Submit(request []byte) *Call {
	call := &Call{Request: request}
	member.waiting = append(member.waiting, call)
	return call
}

// hasCalls also drops the canceled calls at the head of the queue.
func (queue *callQueue) hasCalls() bool {
	if !slices.ContainsFunc(queue.offered, func(call *Call) bool { return !call.isCanceled }) {
		queue.offered = nil
	}
	for len(queue.waiting) > 0 && queue.waiting[0].isCanceled {
		queue.waiting = queue.waiting[1:]
	}
	return len(queue.offered)+len(queue.waiting) > 0
}

// offerBatch returns the batch for the promise of ballot.
func (queue *callQueue) offerBatch(ballot Ballot) Batch {
	if !queue.hasCalls() {
		return Batch{}
	}
	if len(queue.offered) == 0 {
		count := min(len(queue.waiting), maxBatchCalls)
		queue.offered, queue.waiting, queue.batchID = queue.waiting[:count], queue.waiting[count:], ballot
	}
	batch := Batch{ID: queue.batchID, Requests: make([][]byte, len(queue.offered))}
	for index, call := range queue.offered {
		if !call.isCanceled {
			batch.Requests[index] = call.Request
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
		call.Result, call.IsDone = receipt.Results[index], !call.isCanceled
	}
	queue.offered = nil
}
