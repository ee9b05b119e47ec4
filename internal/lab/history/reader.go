package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
)

// Log is the log of one process incarnation.
type Log struct {
	Header
	// Name identifies the log in error messages.
	Name    string
	records []byte
}

// ParseLog validates the header of data, which the Log keeps.
func ParseLog(name string, data []byte) (Log, error) {
	if len(data) < headerSize || string(data[:len(formatMagic)]) != formatMagic {
		return Log{}, fmt.Errorf("history log %s: missing header", name)
	}
	if data[8] != formatVersion {
		return Log{}, fmt.Errorf("history log %s: format version %d, expected %d", name, data[8], formatVersion)
	}
	header := Header{
		Role:        Role(data[9]),
		Node:        fabric.RouterID(binary.LittleEndian.Uint32(data[16:])),
		Incarnation: binary.LittleEndian.Uint32(data[20:]),
		StartedAt:   fabric.Instant(binary.LittleEndian.Uint64(data[24:])),
	}
	if header.Role < RoleSwitch || header.Role > RoleRack {
		return Log{}, fmt.Errorf("history log %s: unknown role %d", name, header.Role)
	}
	return Log{Header: header, Name: name, records: data[headerSize:]}, nil
}

// GetSize returns the size of the log in bytes, including unused space.
func (log *Log) GetSize() int { return headerSize + len(log.records) }

// Visit calls visit for each record in order, reusing one Record. It returns an error if the log
// is corrupt or truncated, or if its writer ran out of space.
func (log *Log) Visit(visit func(record *Record)) error {
	var record Record
	coder := deltaCoder{time: log.StartedAt}
	for data := log.records; len(data) > 0; data = data[1:] {
		switch record.Kind = Kind(data[0]); {
		case record.Kind.IsValid():
			size := coder.decodeBody(data[1:], &record)
			if size == 0 {
				return log.newCorruptionError(data)
			}
			visit(&record)
			data = data[size:]
		case record.Kind == 0:
			return log.verifyTail(data)
		case record.Kind == kindClose:
			return log.verifyTail(data[1:])
		case record.Kind == kindOverflow:
			return fmt.Errorf("history log %s is incomplete: its writer could not extend the file", log.Name)
		case record.Kind != kindPadding:
			return log.newCorruptionError(data)
		}
	}
	return fmt.Errorf("history log %s is truncated after %d bytes", log.Name, log.GetSize())
}

// verifyTail accepts one partly written record followed by zeros.
func (log *Log) verifyTail(tail []byte) error {
	if slices.ContainsFunc(tail[min(len(tail), maxRecordSize):], func(octet byte) bool { return octet != 0 }) {
		return log.newCorruptionError(tail)
	}
	return nil
}

func (log *Log) newCorruptionError(remainder []byte) error {
	return fmt.Errorf("history log %s is corrupt at offset %d", log.Name, log.GetSize()-len(remainder))
}

// Directory holds read-only mappings of the logs of one run.
type Directory struct {
	Logs     []Log
	mappings [][]byte
}

// OpenDirectory maps every log in path. Their writers must have exited.
func OpenDirectory(path string) (*Directory, error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, fmt.Errorf("read history directory: %w", err)
	}
	directory := &Directory{}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), logExtension) {
			continue
		}
		if err := directory.mapLog(filepath.Join(path, entry.Name())); err != nil {
			return nil, errors.Join(err, directory.Close())
		}
	}
	return directory, nil
}

// mapLog skips a file whose writer was killed before it wrote the header. If that hides a log that
// is needed, the checker finds the incarnation missing.
func (directory *Directory) mapLog(path string) (err error) {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("open history log: %w", err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	data, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map history log %s: %w", path, err)
	}
	directory.mappings = append(directory.mappings, data)
	if data[0] == 0 {
		return nil
	}
	log, err := ParseLog(filepath.Base(path), data)
	directory.Logs = append(directory.Logs, log)
	return err
}

// Close unmaps the logs, which must not be used afterwards.
func (directory *Directory) Close() (err error) {
	for _, mapping := range directory.mappings {
		err = errors.Join(err, unix.Munmap(mapping))
	}
	directory.Logs, directory.mappings = nil, nil
	return err
}
