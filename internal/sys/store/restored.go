package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"bilvane.example/evpn/api/fabric"
)

// restoredFileName is a sidecar file with the node.StoreMetadata.SavedAt of a restored backup. The next commit of a recovered table makes it void.
const restoredFileName = "RESTORED"

func encodeRestoredFile(savedAt fabric.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(savedAt))
}

// MarkBackup sets node.StoreMetadata.IsBackup for each later Load that finds savedAt.
func (store *Store) MarkBackup(savedAt fabric.Timestamp) error {
	return replaceFile(store.options.FS, filepath.Join(store.databasePath, restoredFileName), encodeRestoredFile(savedAt))
}

func isMarkedBackup(disk vfs.FS, databasePath string, savedAt fabric.Timestamp) (bool, error) {
	data, err := readFile(disk, filepath.Join(databasePath, restoredFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return bytes.Equal(data, encodeRestoredFile(savedAt)), err
}
