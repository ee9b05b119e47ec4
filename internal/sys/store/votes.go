package store

import "bytes"

// readVotes returns nil for a restored backup, whose votes are outdated, and may be another reflector's.
func (db *database) readVotes() (votes []byte, err error) {
	if db.metadata.IsBackup {
		return nil, nil
	}
	_, err = db.visitKeys([]byte{votesPrefix}, []byte{votesPrefix + 1}, func(_, value []byte) error {
		votes = bytes.Clone(value)
		return nil
	})
	return votes, err
}
