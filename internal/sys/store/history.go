package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// historyFileName is a sidecar file with the commitHistory of the database.
	historyFileName = "HISTORY"
	maxGapCount     = 256
	gapSize         = 16
)

// commitGap is the open interval between the commit number that a process has restored and the first that it may write.
type commitGap struct{ restoredNumber, firstNumber uint64 }

// commitHistory has a gap for each start that has led to a database, in ascending order. A commit
// with a number in a gap is of another history: the database does not include its changes.
type commitHistory []commitGap

func (history commitHistory) isInGap(number uint64) bool {
	return slices.ContainsFunc(history, func(gap commitGap) bool { return gap.restoredNumber < number && number < gap.firstNumber })
}

// appendGap merges the oldest gaps beyond maxGapCount, so that no number leaves a gap.
func (history commitHistory) appendGap(gap commitGap) commitHistory {
	// A start that has committed nothing lies within gap.
	history = append(slices.DeleteFunc(history, func(earlier commitGap) bool { return earlier.firstNumber > gap.restoredNumber }), gap)
	excessCount := max(0, len(history)-maxGapCount)
	history[excessCount].restoredNumber = history[0].restoredNumber
	return history[excessCount:]
}

// readHistory returns no gaps if the file is damaged, or is missing as in a backup or a store of 0.4.
func readHistory(disk vfs.FS, databasePath string) (history commitHistory, err error) {
	data, err := readFile(disk, filepath.Join(databasePath, historyFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if payload, isValid := verifyChecksum(data); isValid && len(payload)%gapSize == 0 {
		for gap := range slices.Chunk(payload, gapSize) {
			history = append(history, commitGap{binary.BigEndian.Uint64(gap), binary.BigEndian.Uint64(gap[gapSize/2:])})
		}
	}
	return history, err
}

// writeFile must precede the first commit of a process to the database.
func (history commitHistory) writeFile(disk vfs.FS, databasePath string) error {
	var payload []byte
	for _, gap := range history {
		payload = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(payload, gap.restoredNumber), gap.firstNumber)
	}
	return replaceFile(disk, filepath.Join(databasePath, historyFileName), appendChecksum(payload))
}
