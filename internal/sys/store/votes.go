package store

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// votesFileName is a sidecar file with the last node.StoreBatch.Votes. A snapshot omits it, so a restored reflector has not voted.
const votesFileName = "VOTES"

// writeVotes must follow the fsync of the batch's records. An error is left in db.disk.
func (db *database) writeVotes(votes []byte) {
	if votes == nil || db.disk.getError() != nil {
		return
	}
	if err := replaceFile(db.disk, filepath.Join(db.path, votesFileName), appendChecksum(votes[:len(votes):len(votes)])); err != nil {
		db.disk.recordError(err)
	}
}

// readVotes returns nil for a file that is missing or damaged. The reflector then gets the votes from the others.
func (db *database) readVotes() ([]byte, error) {
	data, err := readFile(db.disk.FS, filepath.Join(db.path, votesFileName))
	if votes, isValid := verifyChecksum(data); isValid && err == nil {
		return votes, nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return nil, err
}
