package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	markerFileName = "COMMIT"
	// Commits alternate between two slots in different sectors, so a torn write leaves the other one.
	markerSlotCount, markerSlotSize = 2, 4096
	markerRecordSize                = 8 + crc32.Size
)

// commitMarker keeps the number of the last reported commit outside Pebble's files. Pebble takes damage
// near the end of its log for a write that a crash interrupted, and drops the commits from there on.
type commitMarker struct{ file vfs.File }

func encodeMarkerRecord(commitNumber uint64) []byte {
	return appendChecksum(binary.BigEndian.AppendUint64(nil, commitNumber))
}

// readCommitMarker returns a commit that the database must hold. It is 0 if the marker is missing, as
// in a store of the first release, or if both slots are damaged.
func readCommitMarker(disk vfs.FS, databasePath string) (commitNumber uint64, err error) {
	data, err := readFile(disk, filepath.Join(databasePath, markerFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	for slot := range slices.Chunk(data, markerSlotSize) {
		if payload, isValid := verifyChecksum(slot[:min(len(slot), markerRecordSize)]); isValid && len(payload) == 8 {
			commitNumber = max(commitNumber, binary.BigEndian.Uint64(payload))
		}
	}
	return commitNumber, err
}

// writeCommitMarker allocates both slots, so that recordCommit changes no file system metadata.
func writeCommitMarker(disk vfs.FS, databasePath string, commitNumber uint64) error {
	slot := make([]byte, markerSlotSize)
	copy(slot, encodeMarkerRecord(commitNumber))
	return replaceFile(disk, filepath.Join(databasePath, markerFileName), slices.Repeat(slot, markerSlotCount))
}

func openCommitMarker(disk vfs.FS, databasePath string, commitNumber uint64) (marker commitMarker, err error) {
	if err := writeCommitMarker(disk, databasePath, commitNumber); err != nil {
		return marker, err
	}
	marker.file, err = disk.OpenReadWrite(filepath.Join(databasePath, markerFileName), vfs.WriteCategoryUnspecified)
	return marker, err
}

// recordCommit must follow the fsync of the commit itself.
func (marker commitMarker) recordCommit(commitNumber uint64) error {
	_, err := marker.file.WriteAt(encodeMarkerRecord(commitNumber), int64(commitNumber%markerSlotCount)*markerSlotSize)
	return errors.Join(err, marker.file.SyncData())
}
