package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A sidecar file is one of this package's own files in Pebble's directory. Pebble ignores it, and so
// does a release without it.

func appendChecksum(payload []byte) []byte {
	return binary.BigEndian.AppendUint32(payload, crc32.ChecksumIEEE(payload))
}

// verifyChecksum is the inverse of appendChecksum.
func verifyChecksum(data []byte) (payload []byte, isValid bool) {
	if len(data) < crc32.Size {
		return nil, false
	}
	payload = data[:len(data)-crc32.Size]
	return payload, binary.BigEndian.Uint32(data[len(payload):]) == crc32.ChecksumIEEE(payload)
}

func readFile(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// replaceFile is atomic and durable.
func replaceFile(disk vfs.FS, path string, data []byte) error {
	temporaryPath := path + ".new"
	file, err := disk.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := disk.Rename(temporaryPath, path); err != nil {
		return err
	}
	return syncDirectory(disk, disk.PathDir(path))
}
