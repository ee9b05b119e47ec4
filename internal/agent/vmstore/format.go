package vmstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
)

// A file is a sequence of frames with one generation, followed by unused bytes. The first frame is a snapshot of all
// records, and each other has the changes of one batch.
//
//	frame:   CRC-32C of the rest (4 bytes), payload length (4), generation (8), payload
//	payload: lines of a key, a space and a value. An empty value deletes the record.
const frameHeaderSize = 16

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ErrDamaged means that the files have content, of which nothing can be read.
var ErrDamaged = errors.New("neither file of the VM store has a valid snapshot")

func getRecordSize(key string, value []byte) int {
	if value == nil {
		return 0
	}
	return len(key) + len(value) + len(" \n")
}

func appendRecord(payload []byte, key string, value []byte) []byte {
	return append(append(append(append(payload, key...), ' '), value...), '\n')
}

func encodeFrame(generation uint64, payload []byte) []byte {
	frame := binary.BigEndian.AppendUint32(make([]byte, 4, frameHeaderSize+len(payload)), uint32(len(payload)))
	frame = append(binary.BigEndian.AppendUint64(frame, generation), payload...)
	binary.BigEndian.PutUint32(frame, crc32.Checksum(frame[4:], checksumTable))
	return frame
}

// decodedFile has generation 0 and no payloads unless the file has a valid snapshot.
type decodedFile struct {
	generation uint64
	payloads   [][]byte
}

func decodeFile(content []byte) (file decodedFile) {
	for len(content) >= frameHeaderSize {
		size, generation := frameHeaderSize+int64(binary.BigEndian.Uint32(content[4:])), binary.BigEndian.Uint64(content[8:])
		if size > int64(len(content)) || generation == 0 || file.generation != 0 && generation != file.generation ||
			crc32.Checksum(content[4:size], checksumTable) != binary.BigEndian.Uint32(content) {
			break
		}
		file.generation, file.payloads, content = generation, append(file.payloads, content[frameHeaderSize:size]), content[size:]
	}
	return file
}

// selectFile returns the file with the committed frames. A frame is appended to firstFile, and committed by appending it
// to secondFile. If that lacks more than one, it is damaged.
func selectFile(contents [fileCount][]byte) (FileIndex, decodedFile, error) {
	first, second := decodeFile(contents[firstFile]), decodeFile(contents[secondFile])
	switch {
	case first.generation > second.generation, first.generation == second.generation && len(first.payloads) > len(second.payloads)+1:
		return firstFile, first, nil
	// The first snapshot of a store may be torn in firstFile, while secondFile is still unused.
	case second.generation == 0 && slices.ContainsFunc(contents[secondFile], func(value byte) bool { return value != 0 }):
		return secondFile, second, ErrDamaged
	}
	return secondFile, second, nil
}

func (file decodedFile) decodeRecords() map[string][]byte {
	records := map[string][]byte{}
	for _, payload := range file.payloads {
		for line := range bytes.Lines(payload) {
			if key, value, _ := bytes.Cut(bytes.TrimSuffix(line, []byte{'\n'}), []byte{' '}); len(value) > 0 {
				records[string(key)] = bytes.Clone(value)
			} else {
				delete(records, string(key))
			}
		}
	}
	return records
}
