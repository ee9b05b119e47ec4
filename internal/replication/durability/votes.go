package durability

// voteLog holds the encoded voting.State. It shares its positions with networkLog, so it is never stored ahead of a record.
type voteLog struct {
	data    []byte
	isDirty bool
}

// RestoreVotes records what the disk holds at the start.
func (w *Writer) RestoreVotes(data []byte) { w.votes.data = data }

// RecordVotes makes a commit of data due at once, and returns its position for AreNetworksStored.
func (w *Writer) RecordVotes(data []byte) Position {
	w.votes = voteLog{data: data, isDirty: true}
	w.networks.enqueued++
	return w.networks.enqueued
}

// takeBatch returns nil unless the disk lacks the state, or isCleared.
func (log *voteLog) takeBatch(isCleared bool) []byte {
	if !log.isDirty && !isCleared {
		return nil
	}
	log.isDirty = false
	return log.data
}
